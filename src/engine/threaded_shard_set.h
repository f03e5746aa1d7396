#pragma once

#include "dealing/shard_set.h"
#include "engine/shards.h"

namespace taketurns {

/// The ShardSet of a real host.
class ThreadedShardSet final : public ShardSet {
 public:
  explicit ThreadedShardSet(Shards& shards, Rate fast = kRateWorthShards) : shards_(shards), fast_(fast) {}

  void post(int shard, Action action) override {
    SharedReactor& reactor = shards_.at(shard);
    reactor.post([&reactor, shard, action = std::move(action)] {
      if (shard != kHome) reactor.stay_awake(kPollTime);
      reactor.change(Access::read, [&](Access& access) { action(access.transport()); });
    });
  }
  int count() const override { return shards_.count(); }
  std::optional<uint16_t> start(int shard) override {
    const SharedReactor& reactor = shards_.at(shard);
    return &reactor != &shards_.home() ? std::optional(reactor.address().port) : std::nullopt;
  }
  void call(int shard, const std::function<void()>& action) override {
    shards_.at(shard).change(Access::change, [&](Access&) { action(); });
  }
  bool is_fast() const override { return shards_.shared().bursts.best_rate() >= fast_; }

 private:
  using Access = SharedReactor::Access;
  /// In a fast flow, a shard is given its next message within this time.
  static constexpr Duration kPollTime = std::chrono::microseconds(500);

  Shards& shards_;
  const Rate fast_;
};

}  // namespace taketurns
