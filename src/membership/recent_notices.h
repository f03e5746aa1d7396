#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "taketurns/units.h"

namespace taketurns::collective {

/// Ends the flood of a notice that may be made again later. Each making has the next round number, so a copy is known
/// for one however late it comes.
class RecentNotices {
 public:
  using Key = std::tuple<uint16_t, int, uint64_t>;  // The kind, and the rank and number that it is about.
  struct Seen {
    uint16_t round;
    Time time;
  };

  /// A notice is made again no sooner than this.
  static constexpr Duration kMinInterval = std::chrono::seconds(1);

  /// `round` is zero for a notice that this rank makes. Returns the round to flood it with, unless it is no news.
  std::optional<uint16_t> admit(const Key& key, uint16_t round, Time now) {
    if (now >= next_sweep_) {
      std::erase_if(seen_, [&](const auto& entry) { return now - entry.second.time > kMemory; });
      next_sweep_ = now + kMinInterval;
    }
    const auto [entry, is_new] = seen_.try_emplace(key, Seen{0, now});
    Seen& last = entry->second;
    const bool is_news = round == 0 ? now - last.time >= kMinInterval : static_cast<int16_t>(round - last.round) > 0;
    if (!is_new && !is_news) return std::nullopt;
    last = {round != 0 ? round : static_cast<uint16_t>(last.round % UINT16_MAX + 1), now};
    return last.round;
  }

  const std::map<Key, Seen>& all() const { return seen_; }

 private:
  static constexpr Duration kMemory = std::chrono::seconds(30);

  std::map<Key, Seen> seen_;
  Time next_sweep_ = Time::min();
};

}  // namespace taketurns::collective
