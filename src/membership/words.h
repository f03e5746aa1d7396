#pragma once

#include "membership/roster.h"
#include "peers/peer_monitor.h"

namespace taketurns::collective {

/// One group's use of the witness's lines. A rank that has left a word for another need not wait until the message
/// which says the same is acknowledged, since the word arrives even if its process is killed.
class Words {
 public:
  using Topic = uint8_t;
  /// How many closing barriers the rank has passed.
  static constexpr Topic kPassed = 0;
  /// The topics from this one on are for sends and receives.
  static constexpr Topic kFirstOfMessages = 1;

  /// `on_change` is called when the words of a rank that has gone are no longer waited for.
  Words(const Roster& roster, PeerMonitor& monitor, Subscription& subscription, std::function<void()> on_change);

  /// Returns false if there is no line to the rank yet. One that shares memory with this rank never gets one, since
  /// its acknowledgement costs no more than a word.
  bool leave(int rank, Topic topic, uint64_t value, bool is_urgent = false);
  std::optional<uint64_t> of(int rank, Topic topic) const;

  /// The rank has left or died.
  void on_gone(int rank) { gone_.try_emplace(rank, roster_.transport.awake()); }
  /// Whether words of such a rank may still be on their way, as during a cut. That lasts for the silence at most.
  bool may_come(int rank);

 private:
  static uint64_t topic_of(const Seat& writer, Topic topic) { return writer.serial << 8 | topic; }

  const Roster& roster_;
  PeerMonitor& monitor_;
  Subscription& subscription_;
  DeadlineTimer timer_;
  std::map<int, Time> gone_;
};

}  // namespace taketurns::collective
