// How an endpoint's cores are divided among shards.
#pragma once

#include "lanes/lane_count.h"

namespace taketurns {

/// One shard carries at least this much each way, so more gain nothing below it.
inline constexpr Rate kRateOfOneShard = Rate::bits_per_second(25e9);

/// An endpoint that has delivered at this rate may be held back by its serving thread.
inline constexpr Rate kRateWorthShards = Rate::bits_per_second(15e9);

enum class HomeRole : uint8_t {
  carries_its_part,
  /// The home carries everything until that is too fast for it, and then only deals the data among the others. So it
  /// has the lanes that it would have alone.
  deals,
};

struct ShardLayout {
  int shards = 1;  ///< The home is included.
  int home_lanes = 1;
  int other_lanes = 1;

  bool operator==(const ShardLayout&) const = default;
};

/// `wanted` shards carry data at once. Zero chooses by the process's part of the cores, by the ports that it may use,
/// and by the NIC's rate if the settings state it. Throws Error(invalid_argument).
ShardLayout choose_shards(const EndpointOptions& options, int wanted, HomeRole role,
                          const CoreBudget& cores = CoreBudget::of_this_process());

}  // namespace taketurns
