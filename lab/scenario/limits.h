// The largest scenario that is read. Past these a file is refused, before anything of that size is built.
#pragma once

#include <cstddef>

#include "taketurns/units.h"

namespace taketurns::scenario_limits {

inline constexpr size_t kFileBytes = 16'000'000;
inline constexpr size_t kNameBytes = 64;
inline constexpr size_t kSwitches = 4'096;
inline constexpr size_t kCables = 65'536;  ///< Between switches.
inline constexpr size_t kWorkers = 200'000;
inline constexpr size_t kFlows = 1'000'000;
inline constexpr size_t kHops = 20'000'000;  ///< Over all the flows' routes.
inline constexpr size_t kSteps = 1'000'000;  ///< Over all the jobs.
inline constexpr size_t kEvents = 10'000;
inline constexpr size_t kEventTargets = 2'000'000;  ///< Workers, over all the events.
inline constexpr Duration kTime = std::chrono::hours(24 * 7);

/// After scaling.
inline constexpr Rate kMinRate = Rate::bits_per_second(1e3);
inline constexpr Rate kMaxRate = Rate::bits_per_second(1e15);
inline constexpr Bytes kBurst{1'000'000'000'000};

inline constexpr int64_t kMinMtu = 576;
inline constexpr int64_t kMaxMtu = 65'535;

}  // namespace taketurns::scenario_limits
