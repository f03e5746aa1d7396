// Senders and receivers on either side of several spines, which a hash of the addresses and ports chooses among.
#pragma once

#include <gmock/gmock.h>

#include "protocol/testbed.h"

namespace taketurns {

struct Spine {
  Rate rate = Rate::bits_per_second(1e9);
  Duration delay = 10us;
};

/// Payloads are hollow, so that it can carry gigabytes.
class SpineRig {
 public:
  struct Process {
    Process(sim::Fabric& fabric, Crypto& crypto, const sim::HostOptions& options)
        : host(fabric, crypto, options, Random(1)) {}
    FlowStatistics flow() const { return transport->statistics().flows.at(0); }

    sim::Host host;
    Transport* transport = nullptr;
    std::vector<std::unique_ptr<Stream>>* streams = nullptr;
  };
  struct Link {
    Process& from;
    SendStream& sender;
    const uint64_t& received;  ///< Messages.
  };

  explicit SpineRig(const std::vector<Spine>& spines, Rate nic_rate = Rate::bits_per_second(1e9), uint64_t seed = 1)
      : nic_rate_(nic_rate), hash_(seed) {
    for (const Spine& spine : spines) {
      spines_.push_back({add_port(spine.rate, spine.delay), add_port(spine.rate, spine.delay)});
    }
  }

  Process& add_process(int paths = 0, Bytes socket_buffer = Bytes(64 << 20), sim::HostOptions options = {}) {
    options.receive_capacity = socket_buffer;
    nics_.push_back({add_port(nic_rate_, 1us), add_port(nic_rate_, 1us)});
    Process& process = processes_.emplace_back(fabric_, *crypto_, options);
    process.host.start({.key = {{std::byte{1}}},
                        .settings = {.nic_rate = nic_rate_, .mtu = Bytes(1500), .paths = paths},
                        .make_application = [&process](Transport& transport) {
                          auto streams = std::make_shared<std::vector<std::unique_ptr<Stream>>>();
                          process.transport = &transport;
                          process.streams = streams.get();
                          return streams;
                        }});
    return process;
  }

  /// Opens a stream whose receiver commits all that comes.
  Link connect(Process& from, Process& to, bool urgent = false) {
    const std::string name = std::to_string(sinks_.size());
    Counter& sink = sinks_.emplace_back();
    ReceiverOptions draining;
    draining.on_change = [&sink] {
      for (; const std::optional<Message> message = sink.stream->receive(); ++sink.received) {
        sink.stream->commit(message->end);
      }
    };
    draining.window = Bytes(1 << 30);
    SenderOptions sending;
    sending.urgent = urgent;
    SendStream* sender = nullptr;
    to.host.run([&] { sink.stream = keep(to, to.transport->open_receiver(name, draining)); });
    from.host.run([&] { sender = keep(from, from.transport->open_sender(to.host.address(), name, sending)); });
    return {from, *sender, sink.received};
  }
  Link connect_new_pair(int paths = 0) {
    Process& from = add_process(paths);
    return connect(from, add_process());
  }

  static void queue(const Link& link, int messages, size_t size = kMegabyte) {
    static const std::vector<std::byte> payload(kMegabyte);
    link.from.host.run([&] {
      for (int count = 0; count < messages; ++count) link.sender.send({std::span(payload).first(size)});
    });
  }
  /// How long that many messages take to arrive, or kForever if it is over 10 s.
  Duration deliver(const Link& link, int messages, size_t size = kMegabyte) {
    const Time start = now();
    queue(link, messages, size);
    while (link.received < link.sender.queued().messages) {
      if (now() - start > 10s) return kForever;
      run_for(100us);
    }
    return now() - start;
  }

  Time now() const { return queue_.now(); }
  void run_for(Duration time) {
    queue_.after(time, [] {});
    queue_.run_until(now() + time);
  }
  size_t spine_of(const sim::Datagram& packet) const {
    const uint64_t flow = uint64_t{packet.from} << 48 | uint64_t{packet.to} << 32 | packet.from_port << 16U;
    return hash_.branch("", flow ^ packet.to_port).below(spines_.size());
  }

  /// Sees each packet, and drops it by returning false.
  std::function<bool(const sim::Datagram&)> filter;

 private:
  static constexpr size_t kMegabyte = 1'000'000;
  struct Counter {
    ReceiveStream* stream = nullptr;
    uint64_t received = 0;
  };

  template <class End>
  static End* keep(Process& process, std::unique_ptr<End> end) {
    return static_cast<End*>(process.streams->emplace_back(std::move(end)).get());
  }
  sim::PortId add_port(Rate rate, Duration delay) { return fabric_.add_port(Port(rate, 10ms, delay, Random(1))); }
  std::vector<sim::PortId> route(const sim::Datagram& packet) const {
    return {nics_[packet.from][0], spines_[spine_of(packet)][packet.from < packet.to], nics_[packet.to][1]};
  }

  const Rate nic_rate_;
  const Random hash_;
  std::unique_ptr<Crypto> crypto_ = sim::make_hollow_crypto(Random(1));
  std::vector<std::array<sim::PortId, 2>> spines_;  // One port each way.
  std::vector<std::array<sim::PortId, 2>> nics_;
  sim::EventQueue queue_;
  sim::Fabric fabric_{queue_,
                      {.hashed_route = [this](const sim::Datagram& packet) { return route(packet); },
                       .hollow = true,
                       .filter = [this](const sim::Datagram& packet) { return !filter || filter(packet); }}};
  std::deque<Counter> sinks_;
  std::deque<Process> processes_;
};

}  // namespace taketurns
