#pragma once

#include <algorithm>
#include <utility>

#include "taketurns/units.h"

namespace taketurns {

/// Notices that a thread keeps waiting for a processor. It then reads replies late, and its retries would only add to
/// the load. One pause does not count.
class Overload {
 public:
  /// The thread has been absent for `length`, until `now`.
  void on_absence(Duration length, Time now) {
    if (length < kLongAbsence) return;
    const Duration shorter = std::min(length, std::exchange(last_length_, length));
    if (std::max(std::exchange(last_ended_, now), until_) + kMaxGap < now - length) return;
    time_ = std::max(patience(now) * 3 / 4, std::min(kAbsencesPerReply * shorter, kMax));
    until_ = now + time_;
  }

  /// How much longer than usual to wait before anything is sent again. It is nearly always zero.
  Duration patience(Time now) const { return now < until_ ? time_ : Duration{}; }

 private:
  static constexpr Duration kLongAbsence = std::chrono::milliseconds(15);
  /// Two absences are in a row if no more than this lies between them, besides the patience itself.
  static constexpr Duration kMaxGap = std::chrono::milliseconds(100);
  /// A request and its reply each meet one, whose length varies widely.
  static constexpr int kAbsencesPerReply = 4;
  static constexpr Duration kMax = std::chrono::milliseconds(400);

  Duration last_length_{};
  Time last_ended_ = Time::min();
  Duration time_{};
  Time until_ = Time::min();
};

}  // namespace taketurns
