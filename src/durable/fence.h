#pragma once

#include "durable/lease.h"
#include "durable/saved_holder.h"

namespace taketurns {

/// Two hosts' clocks may run at rates that differ by up to one part in this.
inline constexpr int kClockDriftDivisor = 1000;

inline Duration with_drift(Duration time) { return time + time / kClockDriftDivisor; }
inline Duration less_drift(Duration time) { return time - time / kClockDriftDivisor; }

/// Decides which incarnation (one opening of a stream's end) of the peer may use the stream. Each end issues the
/// other's epochs, so they survive a wiped disk. Both ends follow the same rules, in docs/internals/protocol.md.
class Fence {
 public:
  enum class Verdict : uint8_t {
    admitted,
    not_now,             // The peer has yet to quote the latest epoch, or must wait.
    peer_is_superseded,  // The peer was opened before an incarnation that has held the stream.
    peer_has_lapsed,     // The peer was frozen, and nobody can tell whether it has a successor.
    superseded,          // These two say the same of this end.
    lapsed,
    successor_has_lapsed,  // The peer has lapsed, but it had replaced the holder, which must not go on either.
  };

  /// `disk` is null for an ephemeral stream, and `timeout` is the stream's.
  Fence(const Credentials& own, const SavedHolder& holder, const Clock& clock, const Disk* disk, Duration timeout);

  const Credentials& credentials() const { return own_; }
  /// The credentials with this incarnation's present age and freezes, for the peer.
  Credentials present() const;
  Duration age() const { return clock_.now() - opened_; }
  SavedHolder holder() const;
  Freezes& freezes() { return freezes_; }
  const Freezes& freezes() const { return freezes_; }

  /// Checks the peer's credentials, which it made no earlier than `made_after`. A new incarnation is issued an epoch
  /// above `floor`. No holder has been served for the time `unserved`.
  Verdict admit(const Credentials& peer, std::optional<Time> made_after, uint64_t floor, Duration unserved);
  /// Whether a peer that has not been served for this long may have a successor that this end has forgotten, and that
  /// has not yet had time to find this end.
  bool awaits_forgotten_successor(const Credentials& peer, Duration unserved);
  /// Issues an epoch above the peer's and the holder's to nobody, which fences both.
  void revoke(const Credentials& peer);
  /// Whether the peer is known to have been opened before the holder.
  bool is_superseded(const Credentials& peer);
  /// Whether each end last dealt with another state than the other's, so that their epochs say nothing of each other.
  bool is_foreign(const Credentials& peer) const;
  /// Whether the admitted peer must not deliver anything yet, because its predecessor's lease may still run.
  bool awaits_expiry() const { return clock_.awake() < lease_expires_; }

  /// The admitted peer had this age when it got a frame that was first sent at `sent`.
  void note_holders_age(Time sent, Duration age);
  /// Notes in holder() that nobody has replaced it so far, at most once in `interval`. Returns whether it did.
  bool confirm_holder(Duration interval);
  /// The state is empty, but the stream has been under way, so it has had a holder that this end has forgotten.
  void presume_holder() { is_holder_presumed_ = true; }
  /// The next peer is no successor of the saved holder.
  void disregard_holder();
  /// The stream has finished, so this end can deliver nothing more, and needs no lease.
  void retire() { is_retired_ = true; }

  /// Takes the epoch that the peer has issued to this incarnation.
  void adopt_epoch(uint64_t epoch);
  /// Records an epoch that was issued for this end, and returns whether it belongs to a later incarnation.
  bool observe_epoch(uint64_t epoch);

 private:
  struct Sighting {
    uint64_t incarnation = 0;
    Time time;
  };

  Duration patience() const;
  bool may_be_older_than_holder(const Credentials& peer) const;
  Verdict judge_frozen_peer(const Credentials& peer, std::optional<Time> made_after);
  Verdict judge_lapsed_peer(const Credentials& peer, std::optional<Time> made_after) const;
  Verdict judge_awake_peer(const Credentials& peer, Duration unserved);
  Verdict judge_own_lease(const Credentials& peer);
  Verdict exchange_epochs(const Credentials& peer, uint64_t floor);
  void make_holder(const Credentials& peer);
  bool can_vouch_for_recalled_holder() const { return is_holder_recalled_ && own_.downtime < kForever; }
  void date_holder();

  const Clock& clock_;
  const Disk* const disk_;
  const Duration timeout_;
  const Time opened_;
  const Time opened_awake_;
  Credentials own_;
  Freezes freezes_;
  SavedHolder holder_;
  std::optional<Time> holder_opened_;  // An incarnation that has held the stream was opened no earlier than this.
  Time holder_opened_by_ = opened_;    // The holder was opened no later than this.
  bool is_holder_recalled_;            // Only the state file tells of it, and may be out of date.
  Duration first_downtime_{};          // See SavedHolder.
  bool is_holder_presumed_ = false;
  bool is_retired_ = false;
  Time lease_expires_ = Time::min();  // This is measured by Clock::awake().
  Sighting dated_;                    // The holder that this incarnation has last dated, and when.
  Sighting elder_;                    // The last peer that was older than the holder, and its latest possible opening.
  Sighting youngest_;  // Of the peers that have been kept waiting for a forgotten successor, with its opening.
  Sighting doubted_;   // The last peer whose order with the holder was unclear, and since when.
  std::optional<Time> lapsed_since_;  // This too is measured by Clock::awake().
};

}  // namespace taketurns
