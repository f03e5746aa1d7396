// The way from one host to another, as plans see it.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace taketurns::collective {

/// Plans are chosen in whole numbers alone, since ranks may round differently.
struct PathModel {
  /// What a hop costs in the two hosts.
  static constexpr std::chrono::microseconds kTimeToPassOn{10};

  constexpr uint64_t two_hops_us() const { return (round_trip + 2 * kTimeToPassOn).count(); }
  /// What a NIC sends in the time that a message takes to reach the next rank and be passed on.
  constexpr uint64_t bytes_per_hop() const { return megabits_per_second * two_hops_us() / 16; }
  /// Whether a hop takes longer than sending several small messages does.
  bool is_long() const { return round_trip >= std::chrono::microseconds(500); }
  /// Windows are sized for up to 10 ms, and are this many times larger here. A loss holds data up for several trips.
  size_t window_factor() const { return std::clamp<size_t>(round_trip / std::chrono::milliseconds(10), 1, 8); }

  std::chrono::microseconds round_trip{};
  uint32_t megabits_per_second = 0;
};

/// The order of a reduction must not depend on a measurement, so it is chosen for this path. The faster fabrics have
/// shorter round trips, and so hold about as many bytes.
inline constexpr PathModel kNominalPath{std::chrono::microseconds(100), 25'000};

}  // namespace taketurns::collective
