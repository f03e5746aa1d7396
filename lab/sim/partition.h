// How a scenario's simulation is split into shards. It depends on the scenario alone, so every machine plays alike.
#pragma once

#include <vector>

#include "scenario/scenario.h"
#include "sim/fabric.h"

namespace taketurns::sim {

struct Partition {
  size_t shards = 1;
  Duration slot{};               ///< For each shard's EventQueue.
  std::vector<ShardId> workers;  ///< By WorkerId.
  std::vector<ShardId> links;    ///< By LinkId.
};

Partition partition(const Scenario& scenario);

}  // namespace taketurns::sim
