// A receiver that was replaced may hold messages, and hears of no successor while it is frozen or cut off. So it hands
// them over only under a lease, which its sender waits out. A lease only ever holds a process back.
#pragma once

#include <algorithm>
#include <utility>

#include "platform/platform.h"
#include "platform/timer.h"

namespace taketurns {

/// No successor is sent anything for this long after a receiver has taken a stamp that its sender echoes.
inline constexpr Duration kLease = std::chrono::seconds(3);
/// A receiver whose predecessor may be alive is sent nothing for this long. The margin is for clocks that drift.
inline constexpr Duration kSuccessorsWait = kLease + std::chrono::milliseconds(250);

/// Why a receiver fails if its predecessor has handed over messages beyond its cursor, and was still running.
inline constexpr std::string_view kPredecessorTookMore =
    "its predecessor was still running, and may have acted on messages beyond `resume_from`. Read the saved cursor "
    "again, and open the stream again";

/// A receiver's lease runs from its last stamp that came back, and a sender's from when its receiver last heard it.
class Lease {
 public:
  Lease(const Disk& disk, const Clock& clock) : disk_(disk), clock_(clock), opened_(disk.uptime()) {}

  /// The time since the opening. Unlike the core's time, this is read afresh, and goes on while the host is suspended.
  Duration stamp() const { return disk_.uptime() - opened_; }
  bool holds(Duration grace = {}) const { return stamp() - grace < ends_; }
  void renew(Duration since) {
    if (since <= stamp()) ends_ = std::max(ends_, since + kLease);
  }

  /// This grows while the process is frozen or its host is suspended. The core's time must be up to date.
  Duration time_away() const { return disk_.uptime() - clock_.awake().time_since_epoch(); }
  /// How much that has grown since the last call.
  Duration take_absence() {
    const Duration before = std::exchange(last_away_, time_away());
    return last_away_ - before;
  }

 private:
  const Disk& disk_;
  const Clock& clock_;
  Duration opened_;
  Duration ends_ = Duration::min();
  Duration last_away_ = time_away();
};

/// When a sender's receiver last handed a message over.
class LastHandOver {
 public:
  /// A Status can wait in a queue, so it is dated by its stamp. The margin is for clocks that drift.
  /// News that comes after a gap of `longest_gap` is not dated at all.
  void on_status(uint64_t incarnation, Duration stamp, uint64_t handed_over, Duration now, Duration longest_gap) {
    if (std::exchange(incarnation_, incarnation) != incarnation) {
      alive_at_ = now;
    } else if (stamp >= stamp_) {
      alive_at_ = std::min(now, alive_at_ + (stamp - stamp_) + (stamp - stamp_) / 1000);
    } else {
      return;
    }
    const bool follows_gap = stamp - std::exchange(stamp_, stamp) >= longest_gap;
    if (std::exchange(handed_over_, handed_over) != handed_over && !follows_gap) took_at_ = alive_at_;
  }
  /// Whether another receiver was still at work after this one's opening, beyond the `messages` that it began with.
  bool shows_rival_of(uint64_t incarnation, Duration opened, uint64_t messages, uint64_t acknowledged) const {
    return incarnation != incarnation_ && handed_over_ > messages &&
           (acknowledged > messages ? alive_at_ : took_at_) > opened;
  }

 private:
  uint64_t incarnation_ = 0;
  Duration stamp_{};
  Duration alive_at_{};
  Duration took_at_{};
  uint64_t handed_over_ = 0;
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
