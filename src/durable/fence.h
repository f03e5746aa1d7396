#pragma once

#include "durable/dated_holder.h"
#include "platform/timer.h"
#include "wire/frames.h"

namespace taketurns {

/// Decides which incarnation (one opening of a stream's end) of the peer may use the stream. Each end issues the
/// other's epochs, so they survive a wiped disk. Both ends follow the same rules.
class Fence {
 public:
  enum class Verdict : uint8_t {
    admitted,
    peer_is_stale,       // The peer has a lower epoch than the latest, or has yet to quote it.
    peer_is_superseded,  // The peer was opened before an incarnation that has held the stream.
    superseded,          // A later incarnation of this end has taken over.
  };

  /// `timeout` is the stream's.
  Fence(const Credentials& own, const Clock& clock, Duration timeout);

  const Credentials& credentials() const { return own_; }
  /// The credentials with this incarnation's present age, for the peer.
  Credentials present() const;
  Duration age() const { return clock_.now() - opened_; }

  /// Checks the peer's credentials. A new incarnation is issued an epoch above `floor`.
  Verdict admit(const Credentials& peer, uint64_t floor = 0);
  /// Whether admit() would give Verdict::peer_is_superseded.
  bool is_superseded(const Credentials& peer);
  /// Whether each end last dealt with another state than the other's, so that their epochs say nothing of each other.
  bool is_foreign(const Credentials& peer) const;
  /// The admitted peer had this age when it got a frame that was first sent at `sent`.
  /// Returns the most that its age can be now.
  Duration note_holders_age(Time sent, Duration age);
  /// An earlier incarnation of this end served that one.
  void recall_holder(const DatedHolder& holder, const HostTime& now);
  void forget_holders_age() { holder_opened_.reset(); }

  /// Takes the epoch that the peer has issued to this incarnation.
  void adopt_epoch(uint64_t epoch);
  /// Records an epoch that was issued for this end, and returns whether it belongs to a later incarnation.
  bool observe_epoch(uint64_t epoch);

 private:
  bool would_replace_holder(const Credentials& peer) const;
  bool is_heir(const Credentials& peer) const;
  bool must_wait_for_holder(const Credentials& peer) const;

  const Clock& clock_;
  const Duration timeout_;
  const Time opened_;
  const Time opened_awake_;
  Credentials own_;
  std::optional<Time> holder_opened_;  // An incarnation that has held the stream was opened no earlier than this.
  uint64_t recalled_holder_ = 0;       // This is set until a holder has been dated afresh.
  struct {
    uint64_t incarnation = 0;
    Time opened;  // It was opened no later than this.
  } elder_;       // The last peer that was found older than the holder.
};

}  // namespace taketurns
