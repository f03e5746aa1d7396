#include "collective/lookout.h"

#include <algorithm>
#include <utility>

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

/// In a larger group, a connection with every rank would take too many descriptors.
constexpr int kMaxRanksToWatchAll = 64;
/// A rank that has said goodbye and exited is known to have left by then.
constexpr Duration kTimeForNews = 250ms;

}  // namespace

Lookout::Lookout(const Roster& roster, Witness* witness, std::function<void(int rank)> on_suspect)
    : roster_(roster),
      witness_(witness),
      on_suspect_(std::move(on_suspect)),
      cards_(roster.members.size()),
      forgotten_{roster.rank},
      timer_(roster.transport, [this] { check(); }) {
  if (witness_ != nullptr) cards_.front() = witness_->card();
}

// Only the lower rank of a pair dials at first, so that the two share one connection.
bool Lookout::is_ready() {
  const auto size = static_cast<int>(cards_.size());
  if (!std::exchange(has_begun_, true) && witness_ != nullptr && size <= kMaxRanksToWatchAll) {
    for (int rank = 0; rank < size; ++rank) {
      if (forgotten_.contains(rank) || roster_.members[rank].host == roster_.members[roster_.rank].host) continue;
      rank > roster_.rank ? watch(rank) : void(watched_.emplace(rank, std::nullopt));
    }
  }
  return std::ranges::none_of(watched_, [this](const auto& entry) {
    return witness_->sight_of(card_of(entry.first)) == Witness::Sight::connecting;
  });
}

void Lookout::watch(int rank) {
  if (witness_ == nullptr || forgotten_.contains(rank) || !watched_.emplace(rank, std::nullopt).second) return;
  witness_->watch_if_room(card_of(rank), roster_.members[rank]);
  on_witness_change();
}

void Lookout::forget(int rank) {
  forgotten_.insert(rank);
  watched_.erase(rank);
}

void Lookout::check() {
  if (!roster_.attempt) return;
  const Time now = roster_.transport.awake();
  std::vector<int> suspects;
  for (auto& [rank, ended_since] : watched_) {
    const Witness::Sight sight = witness_->sight_of(card_of(rank));
    if (sight == Witness::Sight::none && card_of(rank).id != 0) {
      witness_->watch_if_room(card_of(rank), roster_.members[rank]);
      timer_.fire_by(now + Witness::kRedialInterval);
    }
    ended_since = sight == Witness::Sight::ended ? std::optional(ended_since.value_or(now)) : std::nullopt;
    if (!ended_since) continue;
    now < *ended_since + kTimeForNews ? timer_.fire_by(*ended_since + kTimeForNews) : suspects.push_back(rank);
  }
  for (const int rank : suspects) {
    if (watched_.contains(rank)) on_suspect_(rank);
  }
}

}  // namespace taketurns::collective
