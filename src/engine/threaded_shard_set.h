#pragma once

#include <set>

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
  /// It lists the peer's other NICs too, since that of `peers_home` may be dead.
  Peer address_of(const Address& peers_home, uint16_t port) const override {
    const std::vector<NamedRail> rails = shards_.home().change(Access::change, [&](Access& access) {
      Core& home = access.transport();
      return home.has_several_nics(peers_home) ? home.rails_toward(peers_home) : std::vector<NamedRail>();
    });
    std::set<Address> listed{peers_home};
    std::string list = to_string(peers_home.with_port(port));
    for (const NamedRail& rail : rails) {
      if (listed.size() < kMaxNics && listed.insert(rail.peer).second)
        list += "," + to_string(rail.peer.with_port(port));
    }
    return listed.size() > 1 ? Peer(list) : peers_home.with_port(port);
  }

 private:
  using Access = SharedReactor::Access;
  /// In a fast flow, a shard is given its next message within this time.
  static constexpr Duration kPollTime = std::chrono::microseconds(500);

  Shards& shards_;
  const Rate fast_;
};

}  // namespace taketurns
