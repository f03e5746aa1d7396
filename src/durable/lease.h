// A peer that restarts may have forgotten a successor, so an end must be able to rule one out by itself.
// journal/fencing.md has the argument.
#pragma once

#include "platform/platform.h"
#include "platform/timer.h"
#include "wire/frames.h"

namespace taketurns {

/// No successor delivers anything for this long after an end has sent a heartbeat that its peer echoes.
inline constexpr Duration kLease = std::chrono::seconds(3);
/// A successor whose predecessor may be alive delivers nothing for this long. The margin is for clocks that drift.
inline constexpr Duration kSuccessorsWait = kLease + std::chrono::milliseconds(250);
/// No successor waits for an end that its peer does not know, so any freeze of this length, which shows as a stall,
/// must have been watched from its start.
inline constexpr Duration kMaxFreezeWithoutLease = std::chrono::milliseconds(800);

/// Whether a successor of which `peer` knows nothing may have taken over while `end` was frozen. A packet's delay can
/// only hide a lapse from the peer, and can only make one up at the end itself.
bool has_lapsed(const Credentials& end, const Credentials& peer);

/// When the peer last showed that this end holds the stream, and how this process has been frozen since.
class Lease {
 public:
  /// `disk` is null for an ephemeral stream, which can have no successor.
  Lease(const Clock& clock, const Disk* disk);

  /// Unlike the core's time, this is read afresh, and goes on while the host is suspended.
  Time now() const { return disk_ != nullptr ? Time(disk_->uptime().time) : clock_.now(); }
  Time opened() const { return opened_; }
  Duration age() const { return now() - opened_; }
  bool was_granted() const { return renewed_at_.has_value(); }
  bool holds() const { return disk_ == nullptr || (renewed_at_ && age() < *renewed_at_ + kLease); }
  /// Whether freezes and this much silence have ended the lease, and not just a rest.
  bool was_lost(Duration silence);

  /// Call this soon after a long freeze, or it counts as one with those that follow it.
  void note_freezes();
  /// Fills in the age and the fields about freezes.
  void describe(Credentials& own) const;

  /// For a heartbeat that is sent now.
  Stamps take_stamps();
  /// Whether the peer's lease may run out before the next regular heartbeat.
  bool owes_echo() const { return peers_stamp_ - echoed_ >= kLease / 3; }
  void on_new_peer(Duration its_age) { peers_stamp_ = echoed_ = its_age; }
  void on_heartbeat(const Stamps& peer);
  void renew(Duration stamp);

 private:
  void add_freeze(Duration length, Time began);

  const Clock& clock_;
  const Disk* disk_;
  Time opened_ = now();
  std::optional<Duration> renewed_at_;  // This and the next are ages.
  Duration woke_at_{};
  Duration peers_stamp_{};
  Duration echoed_{};
  Time noted_at_ = opened_;
  Duration frozen_;  // These two are the clocks' totals at that time.
  Duration suspended_;
  Duration longest_freeze_{};
  std::optional<Time> first_freeze_began_;  // This leaves out freezes that are too short to end any lease.
};

}  // namespace taketurns
