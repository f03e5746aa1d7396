#pragma once

#include <vector>

#include "dealing/shard_set.h"
#include "peers/deadline_timer.h"

namespace taketurns {

/// Gathers what the home posts to each shard within one pass. A call posts an action for each of its chunks, and
/// passing those between cores one by one would keep the shards waiting for milliseconds.
class PostBatches {
 public:
  PostBatches(Core& home, ShardSet& shards);
  PostBatches(const PostBatches&) = delete;

  ShardSet& shards() const { return shards_; }
  /// As ShardSet::post(), for the home.
  void post(int shard, ShardSet::Action action);

 private:
  void flush(int shard);

  Core& home_;
  ShardSet& shards_;
  std::vector<std::vector<ShardSet::Action>> gathered_;  // By shard.
  DeadlineTimer end_of_pass_;
};

}  // namespace taketurns
