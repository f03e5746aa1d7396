// Groups of many ranks on a simulated fabric of racks. They move real data, and computing takes no time.
#pragma once

#include <deque>

#include "base/nic_rate.h"
#include "collective/communicator.h"
#include "plan/planner.h"
#include "sim/shared_memory.h"

namespace taketurns::collective {

using namespace std::chrono_literals;

struct ClusterOptions {
  Rate nic_rate = Rate::bits_per_second(25e9);
  bool states_rate = true;
  double overstatement = 1;  // The stated rate over the true one.
  Duration round_trip = 100us;
  Duration buffer = 10ms;  // Of each port of a switch.
  Duration jitter = 2us;
  const ReplayedNoise* replayed = nullptr;
  Duration timer_lateness = 5us;
  Bytes mtu{9000};
  double loss = 0;
  Rate uplink_rate = Rate::bits_per_second(25e9);  // Between each rack and the spine.
  Duration crossing{};                             // What a round trip between two racks takes longer.
  bool states_sites = false;                       // Each rank names its rack.
  sim::SharedMemoryOptions memory;
  Policy policy = Policy::taketurns;
  uint64_t seed = 1;
};

/// The hollow crypto, but with a cipher that copies every payload.
class CopyingCrypto final : public Crypto {
 public:
  explicit CopyingCrypto(Random random) : rest_(sim::make_hollow_crypto(random)) {}

  std::unique_ptr<Cipher> make_cipher(const Secret& key) override { return std::make_unique<Copier>(key); }
  Secret authenticate(const Secret& key, ByteSpan message) override { return rest_->authenticate(key, message); }
  void randomize(std::span<std::byte> bytes) override { rest_->randomize(bytes); }
  uint64_t extend_digest(uint64_t digest, ByteSpan bytes) override { return rest_->extend_digest(digest, bytes); }
  uint64_t join_digests(uint64_t first, uint64_t second, uint64_t length) override {
    return rest_->join_digests(first, second, length);
  }

 private:
  struct Copier final : Cipher {
    explicit Copier(const Secret& secret) : key(read_header<uint64_t>(secret)) {}

    void seal(uint64_t nonce, ByteSpan /*header*/, ByteSpan plain, std::byte* out) override {
      if (!plain.empty()) std::memmove(out, plain.data(), plain.size());
      std::memcpy(out + plain.size(), std::array{key, nonce}.data(), kTagSize);
    }
    bool open(uint64_t nonce, ByteSpan /*header*/, ByteSpan sealed, std::byte* out) override {
      if (sealed.size() < kTagSize) return false;
      if (std::memcmp(sealed.last(kTagSize).data(), std::array{key, nonce}.data(), kTagSize) != 0) return false;
      if (sealed.size() > kTagSize) std::memmove(out, sealed.data(), sealed.size() - kTagSize);
      return true;
    }

    uint64_t key;
  };

  std::unique_ptr<Crypto> rest_;
};

class Cluster {
 public:
  /// One process with one group. A failure of the group is thrown out of the event queue.
  struct Rank {
    Rank(Core& core, sim::Host& own_host, const GroupOptions& options, uint64_t machine, uint64_t site,
         Duration queue_budget)
        : host(own_host),
          planner(options.rank, options.members),
          monitor(core, host.id() + 1),
          environment{.transport = core,
                      .monitor = monitor,
                      .was_refused = [](const Address&, Time) { return false; },
                      .host_id = machine + 1,
                      .nic_id = 1,
                      .site_id = site,
                      .queue_budget = queue_budget},
          communicator(environment, options,
                       {[](const Error& error) { throw std::runtime_error(error.what()); }, [](int, const Error&) {}}) {
    }

    sim::Host& host;
    Planner planner;
    PeerMonitor monitor;
    Environment environment;
    Communicator communicator;
  };
  using Job = std::vector<Rank*>;

  explicit Cluster(const ClusterOptions& options)
      : options_(options),
        random_(options.seed),
        crypto_(random_.branch("crypto")),
        fabric_(queue_, {.route = std::bind_front(&Cluster::route, this),
                         .delay_jitter = options.jitter,
                         .replayed = options.replayed != nullptr ? *options.replayed : ReplayedNoise(),
                         .random = random_.branch("fabric"),
                         .filter = [this](const sim::Datagram&) { return !random_.chance(options_.loss); }}) {}

  /// Returns the machine's number. Its ranks share memory and one NIC, and have no core for the part `stolen` of the
  /// time.
  int add_machine(size_t rack = 0, double stolen = 0) {
    while (uplinks_.size() <= rack)
      uplinks_.push_back(add_cable(options_.uplink_rate, options_.buffer, 1us + options_.crossing / 4));
    machines_.push_back({rack, add_cable(options_.nic_rate, kNicQueue, options_.round_trip / 4), stolen});
    return static_cast<int>(machines_.size()) - 1;
  }

  /// Starts a rank on each of these machines.
  Job add_job(const std::vector<int>& placement) {
    GroupOptions group{.trust_closed_ports = false};
    const size_t first = hosts_.size();
    const Rate stated = options_.states_rate ? options_.nic_rate * options_.overstatement : kUnknownNicRate;
    for (const int machine : placement) {
      sim::HostOptions host{
          .timer_lateness = options_.timer_lateness, .receive_capacity = Bytes(32 << 20), .interface_rate = stated};
      if (const double stolen = machines_[machine].stolen; stolen > 0) {
        host.longest_absence = kLongestAbsence;
        host.time_between_absences = from_seconds(to_seconds(kLongestAbsence / 2) * (1 - stolen) / stolen);
      }
      hosts_.emplace_back(fabric_, crypto_, host, random_.branch("host", hosts_.size()));
      memories_.emplace_back(queue_, hosts_.back(), machines_[machine].memory, options_.memory);
      machine_of_.push_back(&machines_[machine]);
      group.members.push_back(hosts_.back().address());
    }
    Job job;
    for (; group.rank < std::ssize(placement); ++group.rank) {
      sim::Host& host = hosts_[first + group.rank];
      sim::ProcessOptions process{.key = {{std::byte{1}}}};
      process.settings = {.policy = options_.policy, .mtu = options_.mtu, .queue_budget = options_.buffer};
      process.local_peers = &memories_[host.id()];
      process.make_application = [&](Transport& transport) {
        auto rank = std::make_shared<Rank>(dynamic_cast<Core&>(transport), host, group, placement[group.rank],
                                           options_.states_sites ? 1 + machines_[placement[group.rank]].rack : 0,
                                           options_.buffer);
        job.push_back(rank.get());
        return rank;
      };
      host.start(process);
    }
    return job;
  }

  /// `on_done` is called from the event queue.
  void submit(Rank& rank, Plan plan, const std::function<void()>& on_done) {
    rank.host.run([&] {
      rank.communicator.submit(std::move(plan),
                               {60s, [this, on_done](const std::optional<Error>&, int) { queue_.after(0s, on_done); }});
    });
  }

  /// Starts a call on all the job's ranks at once, and returns the time until the last is done.
  Duration time_call(const Job& job, const std::function<Plan(const Planner&, int rank)>& plan) {
    const Time began = now();
    size_t left = job.size();
    for (int rank = 0; rank < std::ssize(job); ++rank) {
      submit(*job[rank], plan(job[rank]->planner, rank), [&] {
        if (--left == 0) queue_.stop();
      });
    }
    while (left > 0) pass(1s);
    return now() - began;
  }

  Duration time_barrier(const Job& job) {
    return time_call(job, [](const Planner& planner, int) { return planner.barrier(); });
  }

  Time now() const { return queue_.now(); }
  void pass(Duration time) { queue_.run_until(now() + time); }
  void after(Duration time, std::function<void()> action) { queue_.after(time, std::move(action)); }

  uint64_t packets_sent() const { return fabric_.datagrams_sent(); }
  uint64_t packets_dropped() {
    uint64_t sum = 0;
    for (sim::PortId port = 0; port < 2 * (machines_.size() + uplinks_.size()); ++port)
      sum += fabric_.port(port).counters().overflowed;
    return sum;
  }
  /// The most that any rack has sent to the spine.
  uint64_t uplink_bytes() {
    uint64_t most = 0;
    for (const Cable& uplink : uplinks_) most = std::max(most, fabric_.port(uplink.up).counters().bytes);
    return most;
  }

 private:
  static constexpr Duration kNicQueue = 20ms;
  static constexpr Duration kLongestAbsence = 8ms;

  struct Cable {
    sim::PortId up;
    sim::PortId down;
  };
  struct Machine {
    size_t rack;
    Cable nic;
    double stolen;
    sim::SharedMemory::Machine memory;
  };

  Cable add_cable(Rate rate, Duration buffer_upward, Duration delay) {
    return {fabric_.add_port(Port(rate, buffer_upward, delay, random_)),
            fabric_.add_port(Port(rate, options_.buffer, delay, random_))};
  }

  std::vector<sim::PortId> route(sim::HostId from, sim::HostId to) const {
    const Machine& source = *machine_of_[from];
    const Machine& sink = *machine_of_[to];
    if (source.rack == sink.rack) return {source.nic.up, sink.nic.down};
    return {source.nic.up, uplinks_[source.rack].up, uplinks_[sink.rack].down, sink.nic.down};
  }

  ClusterOptions options_;
  Random random_;
  sim::EventQueue queue_{1us};
  CopyingCrypto crypto_;
  sim::Fabric fabric_;
  std::vector<Cable> uplinks_;
  std::deque<Machine> machines_;
  std::vector<const Machine*> machine_of_;  // By host, as the next two are.
  std::deque<sim::SharedMemory> memories_;
  std::deque<sim::Host> hosts_;
};

}  // namespace taketurns::collective
