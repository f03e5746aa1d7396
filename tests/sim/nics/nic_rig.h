// Simulated hosts with several NICs each. NICs on one subnet share a switch, and subnets do not connect.
#pragma once

#include <map>

#include "base/nic_rate.h"
#include "protocol/testbed.h"

namespace taketurns {

class NicRig {
 public:
  struct Nic {
    double gigabits = 1;
    int subnet = 0;
    Duration delay = 20us;
    Bytes mtu{1500};
  };
  using Nics = std::vector<Nic>;

  enum class Fault : uint8_t { none, down, no_address, drops_all, drops_sent, drops_received };

  struct Node {
    Node(sim::Fabric& fabric, Crypto& crypto, Random random)
        : host(fabric, crypto, {.timer_lateness = 5us, .interface_rate = kUnknownNicRate}, random) {}

    Statistics statistics() const { return core->statistics(); }
    std::vector<std::string> nic_events() const {
      std::vector<std::string> messages;
      for (const LogEvent& event : core->events(0)) {
        if (event.kind == EventKind::nic) messages.push_back(event.message);
      }
      return messages;
    }

    sim::Host host;
    std::vector<sim::HostId> nics;
    Core* core = nullptr;
    std::vector<std::shared_ptr<Stream>>* streams = nullptr;
  };

  /// A stream whose sender always has more, or has one small message in each interval.
  struct Transfer {
    Bytes received;
    Time last_arrival;
    Duration longest_gap{};
    SendStream* sender = nullptr;
    ReceiveStream* receiver = nullptr;
  };

  static Nics rails(size_t count) {
    Nics nics(count);
    for (size_t index = 0; index < count; ++index) nics[index].subnet = static_cast<int>(index);
    return nics;
  }

  /// Rates are `scale` times those that the NICs are given.
  explicit NicRig(uint64_t seed = 1, double scale = 1) : random_(seed), scale_(scale) {}

  Node& add_node(const Nics& nics, bool states_rates = true) {
    Node& node = nodes_.emplace_back(fabric_, *crypto_, random_.branch("node", nodes_.size()));
    for (const Nic& nic : nics) {
      const auto has_route = [this, nic](sim::HostId to) { return cables_.at(to).nic.subnet == nic.subnet; };
      const Rate rate = rate_of(nic.gigabits);
      node.nics.push_back(node.host.add_nic({states_rates ? rate : Rate(), nic.mtu, has_route}));
      cables_[node.nics.back()] = {nic, add_port(rate, nic.delay), add_port(rate, nic.delay)};
    }
    restart(node);
    return node;
  }

  void restart(Node& node) {
    node.host.start({.key = {{std::byte{1}}}, .settings = settings, .make_application = [&node](Transport& transport) {
                       node.core = &dynamic_cast<Core&>(transport);
                       node.core->start_events({});
                       auto streams = std::make_shared<std::vector<std::shared_ptr<Stream>>>();
                       node.streams = streams.get();
                       return streams;
                     }});
  }

  /// All that these NICs send also crosses one more link. Call it before they send.
  void add_bottleneck(double gigabits, const std::vector<sim::HostId>& nics) {
    const sim::PortId port = add_port(rate_of(gigabits), 10us);
    for (const sim::HostId nic : nics) cables_.at(nic).bottleneck = port;
  }

  Transfer& transfer(Node& from, Node& to, const std::optional<Peer>& peer = {}, Duration interval = {}) {
    Transfer& made = transfers_.emplace_back(Transfer{.last_arrival = now()});
    const std::string name = std::to_string(transfers_.size());
    to.host.run([&] {
      ReceiverOptions options;
      options.on_change = [this, &made] {
        while (!made.receiver->status().error) {
          const std::optional<Message> message = made.receiver->receive();
          if (!message) break;
          made.received += Bytes(message->payload.bytes.size());
          made.longest_gap = std::max(made.longest_gap, now() - std::exchange(made.last_arrival, now()));
          made.receiver->commit(message->end);
        }
      };
      std::shared_ptr<ReceiveStream> receiver = to.core->open_receiver(name, options);
      made.receiver = receiver.get();
      to.streams->push_back(std::move(receiver));
    });
    from.host.run([&] {
      std::shared_ptr<SendStream> sender =
          from.core->open_sender(peer.value_or(to.host.address()), name, sender_options);
      made.sender = sender.get();
      from.streams->push_back(sender);
      feed_later(from, sender, interval);
    });
    return made;
  }

  void set(Node& node, NicIndex nic, Fault fault) {
    node.host.set_nic_state(nic, fault == Fault::down         ? NicState::down
                                 : fault == Fault::no_address ? NicState::no_address
                                                              : NicState::up);
    impair(node, nic, {.cut = fault == Fault::drops_all || fault == Fault::drops_sent},
           {.cut = fault == Fault::drops_all || fault == Fault::drops_received});
  }
  void impair(Node& node, NicIndex nic, const Impairment& out, const Impairment& in) {
    fabric_.port(cables_.at(node.nics[nic]).up).impair(out);
    fabric_.port(cables_.at(node.nics[nic]).down).impair(in);
  }

  void redirect(sim::Datagram packet, sim::HostId to) {
    packet.to = to;
    fabric_.send(packet);
  }

  Time now() const { return queue_.now(); }
  void run_for(Duration time) { queue_.run_until(now() + time); }
  /// Runs, and returns the transfer's payload in the NICs' unit.
  double gigabits_of(const Transfer& transfer, Duration time) {
    const Bytes before = transfer.received;
    run_for(time);
    return (transfer.received - before) / time / rate_of(1);
  }
  /// Runs, and returns the longest time in which nothing arrived.
  Duration stall_of(Transfer& transfer, Duration time) {
    transfer.longest_gap = {};
    run_for(time);
    return std::max(transfer.longest_gap, now() - transfer.last_arrival);
  }

  Settings settings;  ///< Of the processes that start later.
  SenderOptions sender_options;
  size_t small_size = 100;
  /// Sees each packet, and drops it by returning false.
  std::function<bool(const sim::Datagram&)> filter;

 private:
  struct Cable {
    Nic nic;
    sim::PortId up = 0;
    sim::PortId down = 0;
    std::optional<sim::PortId> bottleneck{};
  };

  Rate rate_of(double gigabits) const { return Rate::bits_per_second(gigabits * 1e9 * scale_); }
  sim::PortId add_port(Rate rate, Duration delay) {
    return fabric_.add_port(Port(rate, settings.queue_budget, delay, Random(random_.next())));
  }

  void feed_later(Node& node, const std::weak_ptr<SendStream>& stream, Duration interval) {
    queue_.after(std::max<Duration>(interval, 1ms), [this, &node, stream, interval] {
      const std::shared_ptr<SendStream> sender = stream.lock();
      if (!sender || sender->status().error) return;
      if (!node.host.is_paused()) {
        node.host.run([&] {
          if (interval > 0s) return void(sender->send({std::span(message_).first(small_size)}));
          while (sender->queued().messages < sender->acknowledged().messages + 128) sender->send({message_});
        });
      }
      feed_later(node, stream, interval);
    });
  }

  Random random_;
  double scale_;
  std::vector<std::byte> message_ = std::vector<std::byte>(static_cast<size_t>(200'000 * scale_));
  std::unique_ptr<Crypto> crypto_ = sim::make_hollow_crypto(random_.branch("keys"));
  std::map<sim::HostId, Cable> cables_;
  sim::EventQueue queue_{16us};
  sim::Fabric fabric_{queue_,
                      {.route =
                           [this](sim::HostId from, sim::HostId to) {
                             std::vector route{cables_.at(from).up, cables_.at(to).down};
                             if (const auto port = cables_.at(from).bottleneck) route.insert(route.begin() + 1, *port);
                             return route;
                           },
                       .hollow = true,
                       .filter =
                           [this](const sim::Datagram& packet) {
                             const Bytes size(packet.bytes.size() + kIpUdpHeaderSize);
                             return size <= cables_.at(packet.to).nic.mtu && (!filter || filter(packet));
                           }}};
  std::deque<Transfer> transfers_;
  std::deque<Node> nodes_;
};

}  // namespace taketurns
