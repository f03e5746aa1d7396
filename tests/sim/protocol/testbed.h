// A few simulated endpoints with real payloads, for tests that drive streams by hand.
#pragma once

#include <deque>

#include "base/nic_rate.h"
#include "sim/host.h"

namespace taketurns {

using namespace std::chrono_literals;

inline std::vector<std::byte> random_bytes(size_t size, uint64_t seed = 0) {
  Random random(seed);
  std::vector<std::byte> bytes(size);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random.next());
  return bytes;
}

inline std::optional<ErrorCode> failure_of(const Stream& stream) {
  const std::optional<Error> error = stream.status().error;
  return error ? std::optional(error->code()) : std::nullopt;
}

/// Receives and commits all that comes.
struct Sink {
  std::unique_ptr<ReceiveStream> stream;
  std::vector<std::vector<std::byte>> messages;
};

/// A host and its process. Streams die with the process.
class Machine {
 public:
  static constexpr Rate kRate = Rate::bits_per_second(1e9);

  /// With several lanes, each of their tasks is milliseconds late.
  Machine(sim::Fabric& fabric, Crypto& crypto, Duration timer_lateness = {}, int lanes = 1)
      : host(
            fabric, crypto,
            {.timer_lateness = timer_lateness, .interface_rate = kUnknownNicRate, .lanes = lanes, .lane_lateness = 2ms},
            Random(1)) {
    restart();
  }

  void restart(const Key& key = {{std::byte{1}}}) {
    host.start({.key = key,
                .settings = {.policy = policy, .nic_rate = stated_rate, .mtu = mtu, .paths = paths},
                .make_application = [this](Transport& started) {
                  transport = &started;
                  auto holdings = std::make_shared<Holdings>();
                  holdings_ = holdings.get();
                  return holdings;
                }});
  }

  SendStream& open_sender(const Machine& peer, const StreamOptions& options = {}, const std::string& name = "s") {
    return open_sender(peer.host.address(), options, name);
  }
  SendStream& open_sender(const Peer& peer, const StreamOptions& options, const std::string& name = "s") {
    return *holdings_->senders.emplace_back(transport->open_sender(peer, name, with_version(options)));
  }
  SenderOptions with_version(const StreamOptions& common) const {
    SenderOptions options{common};
    add_statements(options);
    options.source_version = source_version;
    options.checks_source = checks_source;
    return options;
  }
  ReceiveStream& open_receiver(ReceiverOptions options = {}, const std::string& name = "s") {
    options.at_least_once = true;
    add_statements(options);
    return *holdings_->sinks.emplace_back(Sink{transport->open_receiver(name, options)}).stream;
  }
  Sink& open_sink(const StreamOptions& options = {}, const std::string& name = "s") {
    Sink& sink = holdings_->sinks.emplace_back();
    ReceiverOptions draining{options};
    draining.at_least_once = true;
    add_statements(draining);
    draining.max_message = Bytes(64 << 20);
    draining.on_change = [&sink] {
      while (const std::optional<Message> message = sink.stream->receive()) {
        const ByteSpan bytes = message->payload.bytes;
        if (!message->end.ended) sink.messages.emplace_back(bytes.begin(), bytes.end());
        sink.stream->commit(message->end);
      }
    };
    sink.stream = transport->open_receiver(name, draining);
    return sink;
  }

  std::string source_version = "1";  ///< These two are of the senders that open_sender() opens.
  bool checks_source = false;
  bool accepts_new_peer = false;      ///< These two set that option for each stream.
  bool no_rivals = true;              ///< It changes no verdict, so a test may have rivals all the same.
  Policy policy = Policy::taketurns;  ///< These are of the next process.
  Rate stated_rate = kRate;
  Bytes mtu{1500};
  int paths = 0;
  sim::Host host;
  Transport* transport = nullptr;

 private:
  void add_statements(StreamOptions& options) const {
    options.accepts_new_peer |= accepts_new_peer;
    options.no_rivals |= no_rivals;
  }

  struct Holdings {
    std::deque<std::unique_ptr<SendStream>> senders;
    std::deque<Sink> sinks;
  };
  Holdings* holdings_ = nullptr;
};

/// All that goes to one machine shares one link.
class Testbed {
 public:
  explicit Testbed(std::unique_ptr<Crypto> crypto = sim::make_seeded_crypto(Random(1))) : crypto_(std::move(crypto)) {}

  Machine& add_machine(Duration timer_lateness = {}, int lanes = 1) {
    routes_.push_back({add_port()});
    Machine& machine = machines_.emplace_back(fabric_, *crypto_, timer_lateness, lanes);
    machine.host.disk().shared_view().mount(shared_files);
    return machine;
  }

  /// Gives the machine's next process this many NICs.
  void add_nics(Machine& machine, int count) {
    for (int nic = 0; nic < count; ++nic) {
      if (machine.host.add_nic({}) == routes_.size()) routes_.push_back({add_port()});
    }
  }

  Time now() const { return queue_.now(); }
  void run_for(Duration time) {
    serve();
    queue_.after(time, [] {});  // Keeps the queue from looking far ahead, which costs it memory.
    queue_.run_until(now() + time);
    serve();
  }
  /// Returns how long it took, or kForever if `limit` passed first.
  Duration run_until(const std::function<bool()>& done, Duration limit = 10s) {
    const Time start = now();
    while (!done()) {
      if (now() - start >= limit) return kForever;
      run_for(1ms);
    }
    return now() - start;
  }

  /// Sends a packet that `filter` does not see.
  void inject(sim::Datagram datagram, ByteSpan bytes) {
    datagram.bytes = bytes;
    injecting_ = true;
    fabric_.send(datagram);
    injecting_ = false;
  }

  /// Puts switches on the way to a machine. Call it before anything is sent there.
  void add_switches_before(const Machine& machine, int count) {
    std::vector<sim::PortId>& route = routes_[machine.host.id()];
    while (count-- > 0) route.insert(route.begin(), add_port());
  }

  const std::shared_ptr<sim::SharedStore> shared_files = std::make_shared<sim::SharedStore>();
  /// Sees each packet that a machine sends, and drops it by returning false.
  std::function<bool(const sim::Datagram&)> filter;

 private:
  sim::PortId add_port() { return fabric_.add_port(Port(Machine::kRate, 10ms, 50us, Random(1))); }
  void serve() {
    for (Machine& machine : machines_) {
      if (!machine.host.is_paused()) machine.host.run([] {});
    }
  }

  std::unique_ptr<Crypto> crypto_;
  bool injecting_ = false;
  std::vector<std::vector<sim::PortId>> routes_;  // By destination.
  sim::EventQueue queue_{256us};
  sim::Fabric fabric_{
      queue_,
      {.route = [this](sim::HostId, sim::HostId to) { return routes_[to]; },
       .filter = [this](const sim::Datagram& packet) { return injecting_ || !filter || filter(packet); }}};
  std::deque<Machine> machines_;
};

}  // namespace taketurns
