#include "membership/words.h"

namespace taketurns::collective {

Words::Words(const Roster& roster, PeerMonitor& monitor, Subscription& subscription, std::function<void()> on_change)
    : roster_(roster), monitor_(monitor), subscription_(subscription), timer_(roster.transport, std::move(on_change)) {}

bool Words::leave(int rank, Topic topic, uint64_t value, bool is_urgent) {
  return roster_.has_joined && !roster_.directory.shares_memory_with(rank) &&
         subscription_.leave_word(rank, {topic_of(roster_.seat_of(roster_.rank).value(), topic), value, is_urgent});
}

std::optional<uint64_t> Words::of(int rank, Topic topic) const {
  const std::optional<Seat> seat = roster_.seat_of(rank);
  if (!seat || monitor_.witness() == nullptr) return std::nullopt;
  return monitor_.witness()->word_of(seat->card.witness, topic_of(*seat, topic));
}

bool Words::may_come(int rank) {
  const std::optional<Seat> seat = roster_.seat_of(rank);
  const Time limit = gone_.at(rank) + roster_.silence;
  if (!seat || monitor_.witness() == nullptr || roster_.transport.awake() >= limit ||
      !monitor_.witness()->hears_words(seat->card.witness)) {
    return false;
  }
  timer_.fire_by(limit);
  return true;
}

}  // namespace taketurns::collective
