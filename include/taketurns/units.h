// Types for time, size and rate.
#pragma once

#include <chrono>
#include <compare>
#include <concepts>
#include <cstdint>
#include <string>
#include <string_view>

namespace taketurns {

using Duration = std::chrono::nanoseconds;
/// An instant on one endpoint's monotonic clock. Two endpoints' clocks are unrelated.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr Time kNever = Time::max();
/// A timeout that never passes, yet can be added to a Time.
inline constexpr Duration kForever = std::chrono::hours(24 * 365 * 100);

constexpr double to_seconds(Duration time) { return static_cast<double>(time.count()) * 1e-9; }
constexpr Duration from_seconds(double seconds) {
  return seconds < to_seconds(kForever) ? Duration(static_cast<int64_t>(seconds * 1e9 + (seconds < 0 ? -0.5 : 0.5)))
                                        : kForever;
}

class Bytes {
 public:
  constexpr Bytes() = default;
  template <std::integral T>
  constexpr explicit Bytes(T count) : count_(static_cast<int64_t>(count)) {}

  constexpr int64_t count() const { return count_; }
  constexpr auto operator<=>(const Bytes&) const = default;
  constexpr Bytes& operator+=(Bytes other) { return *this = *this + other; }
  constexpr Bytes& operator-=(Bytes other) { return *this = *this - other; }
  friend constexpr Bytes operator+(Bytes a, Bytes b) { return Bytes(a.count_ + b.count_); }
  friend constexpr Bytes operator-(Bytes a, Bytes b) { return Bytes(a.count_ - b.count_); }
  friend constexpr Bytes operator*(Bytes a, double factor) {
    return Bytes(static_cast<int64_t>(static_cast<double>(a.count_) * factor));
  }
  friend constexpr double operator/(Bytes a, Bytes b) {
    return static_cast<double>(a.count_) / static_cast<double>(b.count_);
  }

 private:
  int64_t count_ = 0;
};

class Rate {
 public:
  constexpr Rate() = default;
  static constexpr Rate bytes_per_second(double value) { return Rate(value); }
  static constexpr Rate bits_per_second(double value) { return Rate(value / 8); }

  constexpr double bytes_per_second() const { return bytes_per_second_; }
  constexpr double bits_per_second() const { return bytes_per_second_ * 8; }
  constexpr auto operator<=>(const Rate&) const = default;
  friend constexpr Rate operator+(Rate a, Rate b) { return Rate(a.bytes_per_second_ + b.bytes_per_second_); }
  friend constexpr Rate operator*(Rate a, double factor) { return Rate(a.bytes_per_second_ * factor); }
  friend constexpr Rate operator/(Rate a, double divisor) { return Rate(a.bytes_per_second_ / divisor); }
  friend constexpr double operator/(Rate a, Rate b) { return a.bytes_per_second_ / b.bytes_per_second_; }

 private:
  constexpr explicit Rate(double value) : bytes_per_second_(value) {}
  double bytes_per_second_ = 0;
};

constexpr Bytes operator*(Rate rate, Duration time) {
  return Bytes(static_cast<int64_t>(rate.bytes_per_second() * to_seconds(time)));
}
constexpr Duration operator/(Bytes size, Rate rate) {
  return from_seconds(static_cast<double>(size.count()) / rate.bytes_per_second());
}
constexpr Rate operator/(Bytes size, Duration time) {
  return Rate::bytes_per_second(static_cast<double>(size.count()) / to_seconds(time));
}

/// These read "200ms", "1.5GB" and "200Gbit", and throw Error(invalid_argument) with the cause. A rate may also be
/// "200Gbps", "200 Gb/s" or "25GB/s". Case matters only where it tells bits from bytes, so "12Gb" is no size.
Duration parse_duration(std::string_view text);
Bytes parse_bytes(std::string_view text);
Rate parse_rate(std::string_view text);

/// Three significant digits and a unit that the parsers accept.
std::string to_string(Duration time);
std::string to_string(Bytes size);
std::string to_string(Rate rate);

}  // namespace taketurns
