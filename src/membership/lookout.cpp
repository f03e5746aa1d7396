#include "membership/lookout.h"

#include <algorithm>
#include <utility>

#include "plan/ring.h"

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

/// In a larger group, a connection with every rank would take too many descriptors.
constexpr int kMaxRanksToWatchAll = 64;
/// The goodbye of a rank that has left and exited has come by then.
constexpr Duration kTimeForGoodbye = 250ms;
/// So has the notice of its death, if one of its neighbours lives.
constexpr Duration kTimeForNotice = 900ms;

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
      // On this host, a free port shows a death.
      const bool is_local = roster_.members[rank].host == roster_.members[roster_.rank].host;
      if (forgotten_.contains(rank) || (is_local && !roster_.directory.is_named(rank))) continue;
      rank > roster_.rank ? watch(rank) : void(watched_.emplace(rank, std::nullopt));
    }
  }
  return std::ranges::none_of(watched_, [this](const auto& entry) {
    return witness_->sight_of(card_of(entry.first)) == Witness::Sight::connecting;
  });
}

void Lookout::watch(int rank) {
  if (witness_ == nullptr || forgotten_.contains(rank) || !watched_.emplace(rank, std::nullopt).second) return;
  dial(rank);
  on_witness_change();
}

void Lookout::dial(int rank) {
  if (const std::optional<Address> host = roster_.directory.listed(rank)) witness_->watch_if_room(card_of(rank), *host);
}

void Lookout::forget(int rank) {
  forgotten_.insert(rank);
  watched_.erase(rank);
}

bool Lookout::seems_unwatched(int rank) const {
  const auto has_neighbour = [this](int of, Witness::Sight sight) {
    return std::ranges::any_of(first_neighbours(of, static_cast<int>(cards_.size())),
                               [&](int neighbour) { return witness_->sight_of(card_of(neighbour)) == sight; });
  };
  return !has_neighbour(rank, Witness::Sight::connected) &&
         (has_neighbour(rank, Witness::Sight::ended) || has_neighbour(roster_.rank, Witness::Sight::ended));
}

void Lookout::check() {
  if (!roster_.attempt) return;
  const Time now = roster_.transport.awake();
  std::vector<int> suspects;
  for (auto& [rank, ended_since] : watched_) {
    const Witness::Sight sight = witness_->sight_of(card_of(rank));
    if (sight == Witness::Sight::none && card_of(rank).id != 0) {
      dial(rank);
      timer_.fire_by(now + Witness::kRedialInterval);
    }
    ended_since = sight == Witness::Sight::ended ? std::optional(ended_since.value_or(now)) : std::nullopt;
    if (!ended_since) continue;
    const Time due = *ended_since + (seems_unwatched(rank) ? kTimeForGoodbye : kTimeForNotice);
    now < due ? timer_.fire_by(due) : suspects.push_back(rank);
  }
  for (const int rank : suspects) {
    if (watched_.contains(rank)) on_suspect_(rank);
  }
}

}  // namespace taketurns::collective
