#include "audit/replay.h"

#include <algorithm>
#include <map>

#include "scenario/max_min.h"

namespace taketurns {
namespace {

/// Events closer than this many seconds are taken together.
constexpr double kResolution = 1e-4;

/// Of links that carry the same parts of the same flows, only the slowest can limit them. This leaves one of a rack's
/// many uplinks under a spread, and one of the two NICs of a ring's flow.
void drop_redundant_links(Replay& replay, const std::vector<Link>& links) {
  using Users = std::vector<std::pair<size_t, double>>;
  std::vector<Users> users(links.size());
  for (size_t flow = 0; flow < replay.flows.size(); ++flow) {
    for (const auto [link, part] : replay.flows[flow]) users[link].emplace_back(flow, part);
  }
  std::vector<bool> is_needed(links.size());
  for (const Replay::RateChange& change : replay.rate_changes) is_needed[change.link] = true;
  std::map<Users, LinkId> slowest;
  for (LinkId link = 0; link < links.size(); ++link) {
    LinkId& kept = slowest.try_emplace(std::move(users[link]), link).first->second;
    if (links[link].rate < links[kept].rate) kept = link;
  }
  for (const auto& [same_users, link] : slowest) is_needed[link] = true;
  for (FlowLinks& flow : replay.flows)
    std::erase_if(flow, [&](const LinkFraction& crossing) { return !is_needed[crossing.link]; });
}

class Player {
 public:
  Player(const Replay& replay, const std::vector<Link>& links, size_t burst_count)
      : replay_(replay), max_min_(links), ends_(burst_count) {}

  std::vector<Duration> play() {
    while (next_transfer_ != replay_.transfers.end() || !active_.empty()) {
      admit();
      if (std::exchange(is_stale_, false)) reshare();
      advance(next_step());
    }
    std::vector<Duration> ends(ends_.size());
    std::ranges::transform(ends_, ends.begin(), from_seconds);
    return ends;
  }

 private:
  struct Active : Replay::Transfer {
    double rate = 0;
  };

  void admit() {
    for (; next_transfer_ != replay_.transfers.end() && next_transfer_->start <= now_; ++next_transfer_) {
      active_.push_back({*next_transfer_});
      is_stale_ = true;
    }
    for (; next_change_ != replay_.rate_changes.end() && to_seconds(next_change_->at) <= now_; ++next_change_) {
      max_min_.set_rate(next_change_->link, next_change_->rate);
      is_stale_ = true;
    }
  }

  void reshare() {
    sending_.clear();
    for (const Active& transfer : active_) sending_.push_back(&replay_.flows[transfer.flow]);
    const std::vector<Rate>& rates = max_min_.share(sending_);
    for (size_t index = 0; index < rates.size(); ++index) active_[index].rate = rates[index].bytes_per_second();
  }

  double next_step() const {
    double step = (next_transfer_ == replay_.transfers.end() ? to_seconds(kForever) : next_transfer_->start) - now_;
    if (next_change_ != replay_.rate_changes.end()) step = std::min(step, to_seconds(next_change_->at) - now_);
    for (const Active& transfer : active_) {
      step = std::min(step, transfer.bytes > 0 ? transfer.bytes / transfer.rate : transfer.recorded_end - now_);
    }
    return std::max(step, kResolution);
  }

  void advance(double step) {
    now_ += step;
    for (Active& transfer : active_) {
      if (transfer.bytes <= 0) continue;
      ends_[transfer.burst] = std::max(ends_[transfer.burst], std::min(now_, transfer.deadline));
      transfer.bytes -= transfer.rate * step;
    }
    is_stale_ |= 0 < std::erase_if(active_, [this](const Active& transfer) {
                   return (transfer.bytes <= 0 || now_ > transfer.deadline) && transfer.recorded_end <= now_;
                 });
  }

  const Replay& replay_;
  std::vector<Replay::Transfer>::const_iterator next_transfer_ = replay_.transfers.begin();
  std::vector<Replay::RateChange>::const_iterator next_change_ = replay_.rate_changes.begin();
  MaxMin max_min_;
  std::vector<Active> active_;
  std::vector<const FlowLinks*> sending_;
  std::vector<double> ends_;
  bool is_stale_ = false;
  double now_ = 0;
};

}  // namespace

std::vector<Duration> replayed_ends(Replay replay, const std::vector<Link>& links, size_t burst_count) {
  std::ranges::sort(replay.transfers, {}, &Replay::Transfer::start);
  std::ranges::sort(replay.rate_changes, {}, &Replay::RateChange::at);
  drop_redundant_links(replay, links);
  return Player(replay, links, burst_count).play();
}

}  // namespace taketurns
