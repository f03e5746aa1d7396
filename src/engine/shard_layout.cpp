#include "engine/shard_layout.h"

#include <fmt/format.h>

#include "context/shared_state.h"

namespace taketurns {
namespace {

constexpr int kMinCoresForShards = 6;
// More shards with fewer lanes are no faster, and each is a further session to every peer.
constexpr int kLanesPerShard = 3;
constexpr int kMaxAutomaticShards = 4;
constexpr int kMaxAutomaticThreads = 16;
// With fewer ports than this, a shard would have fewer paths than an endpoint has by default.
constexpr int kPortsPerShard = 32;

int ports_of(const PortRange& range) {
  return range.first == 0 ? UINT16_MAX : (range.last - range.first + 1) / std::max(range.endpoints, 1);
}

}  // namespace

ShardLayout choose_shards(const EndpointOptions& options, int wanted, HomeRole role, const CoreBudget& cores) {
  if (wanted < 0 || wanted >= SharedState::kMaxShards) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("shards is {}, but must be from 0 to {}", wanted, SharedState::kMaxShards - 1));
  }
  const int alone = choose_lanes(options, cores);
  const int threads = choose_lanes(options, cores, kMaxAutomaticThreads);
  const int dealers = role == HomeRole::deals ? 1 : 0;
  const Rate stated = options.settings.nic_rate;
  if (wanted == 0 && threads >= kMinCoresForShards && (stated == Rate() || stated > kRateOfOneShard))
    wanted = std::min(
        {kMaxAutomaticShards, threads / kLanesPerShard, ports_of(options.settings.ports) / kPortsPerShard - dealers});
  if (wanted <= 1) return {.home_lanes = alone};
  const int lanes = std::max(threads / wanted, 1);
  return {.shards = wanted + dealers, .home_lanes = dealers > 0 ? alone : lanes, .other_lanes = lanes};
}

}  // namespace taketurns
