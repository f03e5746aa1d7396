#include "scenario/max_min.h"

#include <algorithm>

namespace taketurns {

MaxMin::MaxMin(std::span<const Link> links) {
  for (const Link& link : links) links_.push_back({.rate = link.rate.bytes_per_second()});
}

const std::vector<Rate>& MaxMin::share(std::span<const Route* const> routes) {
  constexpr uint32_t kNone = UINT32_MAX;
  crossings_.clear();
  candidates_.clear();
  for (uint32_t route = 0; route < routes.size(); ++route) {
    for (const LinkId id : *routes[route]) {
      Sharing& link = links_[id];
      if (link.unsettled++ == 0) {
        link.spare = link.rate;
        link.last_crossing = kNone;
        candidates_.emplace_back(0, id);
      }
      crossings_.push_back({route, link.last_crossing});
      link.last_crossing = crossings_.size() - 1;
    }
  }
  for (auto& [share, id] : candidates_) share = links_[id].share();
  const auto is_looser = [](const auto& a, const auto& b) { return a.first > b.first; };
  std::make_heap(candidates_.begin(), candidates_.end(), is_looser);

  // The link with the least share settles its routes. Other links' shares only rise, so they are requeued lazily.
  rates_.assign(routes.size(), Rate());
  for (size_t unsettled = routes.size(); unsettled > 0;) {
    std::pop_heap(candidates_.begin(), candidates_.end(), is_looser);
    const auto [share, id] = candidates_.back();
    const Sharing& bottleneck = links_[id];
    if (bottleneck.unsettled > 0 && bottleneck.share() > share) {
      candidates_.back().first = bottleneck.share();
      std::push_heap(candidates_.begin(), candidates_.end(), is_looser);
      continue;
    }
    candidates_.pop_back();
    for (uint32_t at = bottleneck.last_crossing; bottleneck.unsettled > 0; at = crossings_[at].previous) {
      const uint32_t route = crossings_[at].route;
      if (rates_[route] != Rate()) continue;
      rates_[route] = Rate::bytes_per_second(share);
      --unsettled;
      for (const LinkId crossed : *routes[route]) {
        links_[crossed].spare -= share;
        --links_[crossed].unsettled;
      }
    }
  }
  return rates_;
}

}  // namespace taketurns
