#pragma once

#include "platform/platform.h"

namespace taketurns {

/// The last incarnation of the peer that held the stream. Its opening is dated by two clocks: the time since boot
/// cannot be stepped, and only the wall clock outlasts a reboot. Until its age is known, the dates are its
/// predecessor's.
struct DatedHolder {
  uint64_t incarnation = 0;
  uint64_t opened = 0;     // It was opened no earlier than this, in milliseconds of the wall clock.
  uint64_t boot_date = 0;  // When the host had started, by the same reading of that clock.
  uint32_t boot = 0;       // See HostTime.

  static DatedHolder of(uint64_t incarnation, Duration age, const HostTime& now) {
    using Unit = std::chrono::milliseconds;
    return {incarnation, static_cast<uint64_t>(std::max<int64_t>(floor<Unit>(now.calendar - age).count(), 0)),
            static_cast<uint64_t>(std::max<int64_t>(ceil<Unit>(now.calendar - now.uptime).count(), 0)), now.boot};
  }

  /// The most that its age can be. It is empty if a clock has evidently been set back.
  std::optional<Duration> age_at(const HostTime& now) const {
    const Duration date = is_of_boot(now) ? std::chrono::milliseconds(boot_date) + now.uptime : now.calendar;
    const Duration age = date - std::chrono::milliseconds(opened);
    return age >= Duration{} ? std::optional(age) : std::nullopt;
  }

  bool is_of_boot(const HostTime& now) const { return boot != 0 && boot == now.boot; }
  /// Larger dates would overflow a Duration.
  bool is_possible() const { return std::max(opened, boot_date) <= uint64_t{1} << 42; }
  bool operator==(const DatedHolder&) const = default;
};

}  // namespace taketurns
