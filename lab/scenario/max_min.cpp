#include "scenario/max_min.h"

#include <algorithm>

namespace taketurns {

MaxMin::MaxMin(std::span<const Link> links) {
  for (const Link& link : links) links_.push_back({.rate = link.rate.bytes_per_second()});
}

const std::vector<Rate>& MaxMin::share(std::span<const FlowLinks* const> flows) {
  constexpr uint32_t kNone = UINT32_MAX;
  constexpr double kSameShare = 1 + 1e-12;  // Rounding is no reason to requeue a link.
  users_.clear();
  candidates_.clear();
  for (uint32_t flow = 0; flow < flows.size(); ++flow) {
    for (const auto [id, part] : *flows[flow]) {
      Sharing& link = links_[id];
      if (link.unsettled++ == 0) {
        link.spare = link.rate;
        link.load = 0;
        link.last_user = kNone;
        candidates_.emplace_back(0, id);
      }
      link.load += part;
      users_.push_back({flow, link.last_user});
      link.last_user = users_.size() - 1;
    }
  }
  for (auto& [share, id] : candidates_) share = links_[id].share();
  const auto is_looser = [](const auto& a, const auto& b) { return a.first > b.first; };
  std::make_heap(candidates_.begin(), candidates_.end(), is_looser);

  // The link with the smallest share fixes its flows' rates. Other links' shares only rise, so they are requeued
  // lazily.
  rates_.assign(flows.size(), Rate());
  for (size_t unsettled = flows.size(); unsettled > 0;) {
    std::pop_heap(candidates_.begin(), candidates_.end(), is_looser);
    const auto [share, id] = candidates_.back();
    const Sharing& bottleneck = links_[id];
    if (bottleneck.unsettled > 0 && bottleneck.share() > share * kSameShare) {
      candidates_.back().first = bottleneck.share();
      std::push_heap(candidates_.begin(), candidates_.end(), is_looser);
      continue;
    }
    candidates_.pop_back();
    for (uint32_t at = bottleneck.last_user; bottleneck.unsettled > 0; at = users_[at].previous) {
      const uint32_t flow = users_[at].flow;
      if (rates_[flow] != Rate()) continue;
      rates_[flow] = Rate::bytes_per_second(share);
      --unsettled;
      for (const auto [crossed, part] : *flows[flow]) {
        links_[crossed].spare -= share * part;
        links_[crossed].load -= part;
        --links_[crossed].unsettled;
      }
    }
  }
  return rates_;
}

}  // namespace taketurns
