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
    not_now,               // The peer has yet to quote the latest epoch, or must wait.
    peer_is_superseded,    // The peer was opened before an incarnation that has held the stream.
    peer_has_lapsed,       // The peer was frozen, and nobody can tell whether it has a successor.
    peer_is_forgotten,     // The peer has attached, and this end's state does not name it.
    peer_is_past_attempt,  // The launcher has started a later attempt than the peer's.
    superseded,            // These four say the same of this end.
    lapsed,
    forgotten,
    past_attempt,
    peer_may_be_older,     // The peer cannot prove that it was opened after the holder.
    successor_has_lapsed,  // The peer cannot go on, but it had replaced the holder, which must not either.
  };

  /// `disk` is null for an ephemeral stream. The last two are the stream's options.
  Fence(const Credentials& own, const SavedHolder& holder, const Clock& clock, const Disk* disk, Duration timeout,
        bool accepts_new_peer);

  const Credentials& credentials() const { return own_; }
  /// The credentials with this incarnation's present age, freezes and tenure, for the peer.
  Credentials present() const;
  /// The fence's times are on this clock.
  Time now() const { return lease_.now(); }
  Duration age() const { return lease_.age(); }
  SavedHolder holder() const;
  Lease& lease() { return lease_; }
  const Lease& lease() const { return lease_; }

  /// Checks the peer's credentials, which it made no earlier than `made_after`. A new incarnation is issued an epoch
  /// above `floor`.
  Verdict admit(const Credentials& peer, std::optional<Time> made_after, uint64_t floor);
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
  /// The same of an incarnation that once held the stream, and cannot go on. No older one is admitted from now on.
  void note_former_holder(Time sent, Duration age);
  /// A heartbeat has come from the admitted peer.
  void on_heartbeat(const Stamps& peer);
  /// The admitted peer has saved that this end holds the stream, and has echoed this stamp.
  void renew_lease(Duration stamp);
  /// Notes in holder() that nobody has replaced it so far, at most once in `interval`. Returns whether it did.
  bool confirm_holder(Duration interval);
  /// The state is empty, but the stream has been under way, so it has had a holder that this end has forgotten.
  void presume_holder() { is_holder_presumed_ = true; }
  /// The next peer is no successor of the saved holder. If that one `may_have_messages`, its lease is still waited out.
  void disregard_holder(bool may_have_messages);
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
  bool can_date_holder() const { return disk_->uptime().since(holder_.admitted).has_value(); }
  bool needs_no_date(const Credentials& peer) const;
  Verdict judge_peer(const Credentials& peer, std::optional<Time> made_after);
  Verdict judge_order(const Credentials& peer, std::optional<Time> made_after, Time holder_opened);
  Verdict lets_holder_return(const Credentials& peer, Duration time) const;
  Verdict refuse(const Credentials& peer, std::optional<Time> made_after, Verdict refusal);
  Verdict judge_own_lease(const Credentials& peer);
  Verdict exchange_epochs(const Credentials& peer, uint64_t floor);
  void make_holder(const Credentials& peer);
  bool can_vouch_for_recalled_holder() const { return is_holder_recalled_ && own_.downtime < kForever; }
  void note_min_age(Duration age);
  void date_holder();

  const Clock& clock_;
  const Disk* const disk_;
  const Duration timeout_;
  const bool accepts_new_peer_;
  Lease lease_;
  const Time opened_ = lease_.opened();
  const Time opened_awake_;
  Credentials own_;
  SavedHolder holder_;
  std::optional<Time> holder_opened_;  // An incarnation that has held the stream was opened no earlier than this.
  Time holder_opened_by_ = opened_;    // The holder was opened no later than this.
  bool is_holder_recalled_;            // Only the state file tells of it, and may be out of date.
  Duration first_downtime_{};          // See SavedHolder.
  std::optional<Time> former_holder_opened_;
  uint64_t disregarded_lock_ = 0;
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
