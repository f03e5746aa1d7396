// Runs a fabric's shards on several threads.
#pragma once

#include <atomic>
#include <barrier>
#include <exception>
#include <thread>
#include <vector>

#include "sim/fabric.h"

namespace taketurns::sim {

/// No packet can reach another shard in less than a link's delay. So time passes in rounds of that length, within which
/// the shards are independent, and it makes no difference which thread runs which, or in what order.
class ShardRunner {
 public:
  /// `min_delay` is that of the fabric's ports, and must be positive if there are several shards.
  ShardRunner(Fabric& fabric, Duration min_delay, size_t threads);
  ~ShardRunner();

  /// Brings every shard to `end`. Passes on an exception from any of them.
  void run_until(Time end);

 private:
  struct alignas(64) Count {
    std::atomic<uint64_t> value = 0;
  };

  void work(size_t thread);
  /// Returns how many shards it ran.
  size_t run_unclaimed(uint64_t round, ShardId first, ShardId end);
  void run(uint64_t round, ShardId shard);

  Fabric& fabric_;
  const Duration round_length_;
  const size_t threads_;
  Time begin_;
  Time end_;
  uint64_t rounds_ = 0;  // From begin_ to end_.
  bool closing_ = false;
  std::vector<Count> claimed_;                // By shard: the rounds that some thread has begun.
  Count done_;                                // Rounds times shards.
  std::vector<std::exception_ptr> failures_;  // By shard.
  std::barrier<> barrier_;
  std::vector<std::jthread> helpers_;
};

}  // namespace taketurns::sim
