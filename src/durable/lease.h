// A receiver that was replaced may hold messages, and hears of no successor while it is frozen or cut off. So it hands
// them over only under a lease, which its sender waits out. A lease only ever holds a process back.
#pragma once

#include <algorithm>

#include "platform/platform.h"

namespace taketurns {

/// No successor is sent anything for this long after a receiver has taken a stamp that its sender echoes.
inline constexpr Duration kLease = std::chrono::seconds(3);
/// A receiver whose predecessor may be alive is sent nothing for this long. The margin is for clocks that drift.
inline constexpr Duration kSuccessorsWait = kLease + std::chrono::milliseconds(250);

/// The receiver's side of its lease.
class Lease {
 public:
  explicit Lease(const Disk& disk) : disk_(disk), opened_(disk.uptime()) {}

  /// The time since the opening. Unlike the core's time, this is read afresh, and goes on while the host is suspended.
  Duration stamp() const { return disk_.uptime() - opened_; }
  bool holds() const { return stamp() < ends_; }
  /// Whether a renewal is worth asking a disk.
  bool would_gain_by(Duration echoed) const { return echoed + kLease * 3 / 4 > ends_; }
  /// A sender that has saved this end as the holder has echoed this stamp.
  void renew(Duration echoed) {
    if (echoed <= stamp()) ends_ = std::max(ends_, echoed + kLease);
  }

 private:
  const Disk& disk_;
  Duration opened_;
  Duration ends_ = Duration::min();
};

/// The sender's side, for one attachment.
class LeaseEcho {
 public:
  explicit LeaseEcho(Duration stamp = {}) : stamp_(stamp), echoed_(stamp) {}

  void on_stamp(Duration stamp) { stamp_ = std::max(stamp_, stamp); }
  /// Whether the lease may run out before the next regular heartbeat.
  bool is_owed() const { return stamp_ - echoed_ >= kLease / 3; }
  Duration take() { return echoed_ = stamp_; }

 private:
  Duration stamp_;
  Duration echoed_;
};

}  // namespace taketurns
