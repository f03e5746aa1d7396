#pragma once

#include "durable/lease.h"
#include "durable/saved_state.h"
#include "platform/timer.h"

namespace taketurns {

/// Decides which incarnation (one opening of a stream's end) of the peer holds the stream. A new one must show that it
/// follows the last, by its folder or by what the application has stated. Each end also issues the other's epochs,
/// which end a former holder. See "Fencing" in docs/internals/protocol.md.
class Fence {
 public:
  enum class Verdict : uint8_t {
    admitted,
    not_now,               // The peer has yet to quote the latest epoch.
    peer_is_past_attempt,  // The launcher has started a later attempt than the peer's.
    peer_is_unproven,      // Another process has held the peer's end, and nothing shows that the peer follows it.
    past_attempt,          // These two say the same of this end.
    unproven,
    superseded,  // A later incarnation of this end has been admitted.
  };

  Fence(uint64_t incarnation, const StreamOptions& options, const Clock& clock);
  /// A durable end calls this next. Only a sender `grants_leases`.
  void resume(const SavedState& saved, const Disk& disk, const StreamOptions& options, bool grants_leases);

  const Credentials& credentials() const { return own_; }
  /// See Offer, for these two.
  Safeguard safeguard() const { return safeguard_; }
  uint64_t receiver_name() const { return receiver_name_; }
  SavedHolder holder() const;
  /// Call it before any peer is judged.
  void set_attempt(uint32_t number) { own_.origin.attempt = number; }

  /// At a receiver: whether the sender means another worker. `dialled` is how the last one reached this one.
  bool is_stranger(const Offer& offer, uint64_t dialled) const;
  /// At a receiver: whether the sender last dealt with another state here, and nothing says that this one replaces it.
  bool is_new_to(const Offer& offer, uint64_t committed_bytes) const;
  /// The part of admit() that is not about epochs. It changes nothing. With a shared folder, that has judged already.
  Verdict judge(const Credentials& peer) const;
  /// A new incarnation is issued an epoch above `floor`.
  Verdict admit(const Credentials& peer, uint64_t floor);
  /// The admitted peer has saved its own state, so any process that follows it in its folder has a higher opening.
  void confirm_holder();
  /// Whether the peer's epoch says nothing against it, so that it gets a new one.
  bool is_foreign(const Credentials& peer) const;

  /// At a sender: whether the admitted receiver must be sent nothing yet, since its predecessor's lease may still run.
  bool awaits_expiry() const { return clock_.awake() < lease_expires_; }
  /// The application has asked for another receiver than the saved holder, so that one has nothing to prove.
  void disregard_holder() { own_.peer_origin.folder = 0; }
  /// The saved holder has committed the stream's end, so its lease is of no use to it.
  void discharge_holder() { is_holder_discharged_ = true; }

  /// Takes the epoch that the peer has issued to this incarnation.
  void adopt_epoch(uint64_t epoch);
  /// Records an epoch that was issued for this end, and returns whether it belongs to a later incarnation.
  bool observe_epoch(uint64_t epoch);

 private:
  bool is_later_attempt(const Credentials& end, const Credentials& peer) const;
  bool has_void_epoch(const Credentials& end, const Credentials& peer) const;
  bool follows_holder(const Credentials& end, const Credentials& peer) const;
  Verdict exchange_epochs(const Credentials& peer, uint64_t floor);
  bool may_have_live_predecessor(const EndOrigin& peer) const;
  void make_holder(const Credentials& peer);

  const Clock& clock_;
  const uint64_t receiver_name_;
  Safeguard safeguard_ = Safeguard::none;
  bool has_folder_ = false;  // It may be given beside `no_rivals`.
  bool grants_leases_ = false;
  Credentials own_;
  EndOrigin holder_;
  bool is_holder_confirmed_ = true;
  bool is_holder_discharged_ = false;
  Time lease_expires_ = Time::min();  // This is measured by Clock::awake().
};

}  // namespace taketurns
