// Endpoints with shards, in virtual time. Each shard is a simulated host, and those of one node share its links.
#pragma once

#include <deque>

#include "base/nic_rate.h"
#include "context/shared_state.h"
#include "dealing/dealer.h"
#include "sim/host.h"

namespace taketurns {

using namespace std::chrono_literals;

class Node final : public ShardSet {
 public:
  Node(sim::Fabric& fabric, Crypto& crypto, int shards, const Settings& settings, Random random)
      : queue_(fabric.queue()), random_(random) {
    const auto shared = std::make_shared<SharedState>(settings, shards);
    for (int index = 0; index < shards; ++index) {
      Shard& shard = shards_.emplace_back(fabric, crypto, Random(random_.next()));
      sim::ProcessOptions process{.key = {{std::byte{1}}}, .settings = settings};
      process.shared = shared;
      process.make_application = [&shard](Transport& transport) { return shard.transport = &transport, nullptr; };
      shard.host.start(process);
    }
    dealer.emplace(home(), *this);
  }

  Core& home() { return dynamic_cast<Core&>(*shards_[kHome].transport); }
  sim::Host& host(int shard = kHome) { return shards_[shard].host; }

  void post(int index, Action action) override {
    Shard& shard = shards_[index];
    shard.posted.push_back(std::move(action));
    queue_.after(Duration(random_.next() % post_delay.count()), [&shard] {
      shard.host.run([&shard] {
        const Action next = std::move(shard.posted.front());
        shard.posted.pop_front();
        next(*shard.transport);
      });
    });
  }
  int count() const override { return static_cast<int>(shards_.size()); }
  // A simulated shard has an address of its own, so its port stands for its host.
  std::optional<uint16_t> start(int shard) override {
    return can_start ? std::optional<uint16_t>(host(shard).id()) : std::nullopt;
  }
  Peer address_of(const Address& home, uint16_t port) const override { return sim::address_of(port, home.port); }
  void call(int shard, const std::function<void()>& action) override {
    shard == kHome ? action() : host(shard).run(action);
  }
  bool is_fast() const override { return fast; }

  std::optional<Dealer> dealer;
  Duration post_delay = 20us;  ///< The most that an action takes to reach a shard.
  bool fast = true;
  bool can_start = true;

 private:
  struct Shard {
    Shard(sim::Fabric& fabric, Crypto& crypto, Random random)
        : host(fabric, crypto, {.timer_lateness = 10us, .interface_rate = kUnknownNicRate}, random) {}

    sim::Host host;
    Transport* transport = nullptr;
    std::deque<Action> posted;
  };

  sim::EventQueue& queue_;
  Random random_;
  std::deque<Shard> shards_;
};

/// Nodes at even places lie on one side of a trunk, and the others beyond it. Every link has one rate.
class Dumbbell {
 public:
  Dumbbell(Rate rate, Duration buffer, uint64_t seed, bool hollow)
      : rate_(rate),
        buffer_(buffer),
        random_(seed),
        crypto_(hollow ? sim::make_hollow_crypto(Random(seed)) : sim::make_seeded_crypto(Random(seed))),
        fabric_(queue, {.route = std::bind_front(&Dumbbell::route, this),
                        .hollow = hollow,
                        .filter = [this](const sim::Datagram& packet) { return !filter || filter(packet); }}),
        trunks_{add_port(), add_port()} {}

  Node& add_node(int shards, const Settings& settings) {
    places_.insert(places_.end(), shards, {add_port(), trunks_[nodes_.size() % 2]});
    return nodes_.emplace_back(fabric_, *crypto_, shards, settings, Random(random_.next()));
  }

  /// Returns whether `done` came true within the limit.
  bool run_until(const std::function<bool()>& done, Duration limit) {
    for (const Time end = queue.now() + limit; !done(); run_for(1ms)) {
      if (queue.now() >= end) return false;
    }
    return true;
  }
  void run_for(Duration time) {
    queue.after(time, [] {});
    queue.run_until(queue.now() + time);
  }
  Bytes waiting_at_nic(Node& node) const { return fabric_.waiting_at_nic(node.host().id()); }

  sim::EventQueue queue{256us};
  /// Sees each packet that is sent, and drops it by returning false.
  std::function<bool(const sim::Datagram&)> filter;

 private:
  sim::PortId add_port() { return fabric_.add_port(Port(rate_, buffer_, 10us, Random(1))); }
  std::vector<sim::PortId> route(sim::HostId from, sim::HostId /*to*/) const { return places_[from]; }

  Rate rate_;
  Duration buffer_;
  Random random_;
  std::unique_ptr<Crypto> crypto_;
  sim::Fabric fabric_;
  std::array<sim::PortId, 2> trunks_;
  std::vector<std::vector<sim::PortId>> places_;  // By host: its node's NIC, and the trunk away from its side.
  std::deque<Node> nodes_;
};

}  // namespace taketurns
