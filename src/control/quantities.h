// Real-valued arithmetic on times, sizes and rates, for the control law.
#pragma once

#include <chrono>

#include "taketurns/units.h"

namespace taketurns {

/// A time that can be scaled and divided without rounding.
using Seconds = std::chrono::duration<double>;

constexpr Duration to_duration(Seconds time) { return from_seconds(time.count()); }

// These two are templates so that whole-numbered times keep to the operators of units.h.
template <class Period>
constexpr Bytes operator*(Rate rate, std::chrono::duration<double, Period> time) {
  return Bytes(1) * (rate.bytes_per_second() * Seconds(time).count());
}
template <class Period>
constexpr Rate operator/(Bytes size, std::chrono::duration<double, Period> time) {
  return Rate::bytes_per_second(static_cast<double>(size.count()) / Seconds(time).count());
}

}  // namespace taketurns
