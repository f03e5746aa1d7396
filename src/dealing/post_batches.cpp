#include "dealing/post_batches.h"

#include <utility>

namespace taketurns {
namespace {

// A shard starts on this many while the home prepares the rest.
constexpr size_t kMaxGathered = 32;

}  // namespace

PostBatches::PostBatches(Core& home, ShardSet& shards)
    : home_(home), shards_(shards), gathered_(shards.count()), end_of_pass_(home, [this] {
        for (int shard = 0; shard < shards_.count(); ++shard) flush(shard);
      }) {}

void PostBatches::post(int shard, ShardSet::Action action) {
  gathered_[shard].push_back(std::move(action));
  gathered_[shard].size() < kMaxGathered ? end_of_pass_.fire_by(home_.awake()) : flush(shard);
}

void PostBatches::flush(int shard) {
  if (gathered_[shard].empty()) return;
  shards_.post(shard, [actions = std::exchange(gathered_[shard], {})](Transport& transport) {
    for (const ShardSet::Action& action : actions) action(transport);
  });
}

}  // namespace taketurns
