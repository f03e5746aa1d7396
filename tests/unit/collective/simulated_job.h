// The ranks of a job in virtual time, on a network that can be cut.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <list>

#include "collective/communicator.h"
#include "collective/local_job.h"
#include "plan/planner.h"
#include "sim/host.h"

namespace taketurns::collective {

using namespace std::chrono_literals;
using testing::HasSubstr;

inline constexpr Duration kTimeout = 10s;
inline constexpr Rate kNicRate = Rate::bits_per_second(1e9);

struct Outcome {
  std::optional<Time> time;
  std::optional<Error> error;
};

/// The idle TCP connections between a job's processes. A card's id numbers the process, and its port is the rank.
struct SimulatedTcp {
  bool passes = true;
  bool is_signed = true;
  std::function<bool(const Witness::Card&)> is_running;
  std::function<bool(int watcher, const Witness::Card&)> has_ended;
  std::set<std::pair<uint64_t, uint64_t>> connections;
  std::set<std::array<uint64_t, 3>> warnings;  // Each has its writer, reader and topic.
};

class SimulatedWitness : public Witness {
 public:
  SimulatedWitness(SimulatedTcp& tcp, const Card& card) : tcp_(tcp), card_(card) {}

  Card card() const override { return card_; }
  void watch(const Target& target) override {
    const Card& peer = target.card;
    if (tcp_.passes && tcp_.is_running(peer)) tcp_.connections.insert(std::minmax(card_.id, peer.id));
  }
  Sight sight_of(const Card& peer) const override {
    if (!tcp_.connections.contains(std::minmax(card_.id, peer.id))) return Sight::none;
    return has_ended(peer) ? Sight::ended : Sight::connected;
  }
  void recheck(const Target&) override {}
  void acquit(const Target&) override {}
  void warn(const Card& peer, uint64_t topic) override { tcp_.warnings.insert({card_.id, peer.id, topic}); }
  bool has_ended_without_warning(const Card& peer, uint64_t topic) const override {
    return tcp_.is_signed && sight_of(peer) == Sight::ended && !tcp_.warnings.contains({peer.id, card_.id, topic});
  }

 private:
  bool has_ended(const Card& peer) const { return tcp_.has_ended(static_cast<int>(card_.port), peer); }

  SimulatedTcp& tcp_;
  Card card_;
};

/// As a GroupEndpoint, whose calls go to its latest group.
struct Process {
  Process(Core& core, SimulatedTcp& tcp, const Witness::Card& card)
      : monitor(core, card.id, [this](const Address& peer, Time) { return peer == vacant; }),
        environment{core, monitor} {
    monitor.set_witness(std::make_unique<SimulatedWitness>(tcp, card));
  }

  /// The last group stays open beside it, unless it has been closed.
  void open(const GroupOptions& options) {
    if (communicator && !std::exchange(is_closed, false)) earlier.push_back(std::move(communicator));
    communicator.reset();
    communicator = std::make_unique<Communicator>(
        environment, options,
        Communicator::Callbacks{.on_failure = [](const Error&) {},
                                .on_death = [this](int rank, const Error&) { deaths.insert(rank); },
                                .on_settled = [this](const std::vector<uint64_t>& ids) { settled = ids; }});
  }

  void close(std::function<void()> on_closed) {
    communicator->close([this, on_closed = std::move(on_closed)] {
      is_closed = true;
      on_closed();
    });
  }

  std::optional<Address> vacant;  // It counts as a free port of this host.
  PeerMonitor monitor;
  Environment environment;
  std::list<std::unique_ptr<Communicator>> earlier;
  bool is_closed = false;
  std::set<int> deaths;  // As Group::death_of().
  std::vector<uint64_t> settled;
  std::unique_ptr<Communicator> communicator;
  std::shared_ptr<void> program;  // Whatever else must end with the process.
};

/// The hosts are at so many sites in rotation.
struct SimulatedSites {
  int count = 1;
  bool are_stated = false;
  Duration round_trip{};
  Duration hop = 20us;  // From one host to another of its site.
};

class SimulatedJob {
 public:
  /// With `machines`, the ranks claim to be on so many in rotation, and are planned for as such. A datagram's ends
  /// number all first NICs, and then all second ones.
  explicit SimulatedJob(int size, uint64_t seed = 1, const GroupOptions& options = {.timeout = kTimeout},
                        bool tcp_passes = true, uint64_t machines = 0, int nics = 1, const SimulatedSites& where = {})
      : sites(where),
        random_(seed),
        machines_(machines),
        options_(options),
        crypto_(sim::make_seeded_crypto(random_.branch("crypto"))),
        fabric_(queue_, {.route =
                             [this](sim::HostId from, sim::HostId to) {
                               return site_of(host_of(from)) == site_of(host_of(to))
                                          ? std::vector<sim::PortId>{to}
                                          : std::vector<sim::PortId>{crossing_, to};
                             },
                         .filter =
                             [this](const sim::Datagram& datagram) {
                               return !random_.chance(loss) && passes(datagram) && !dead_nics.contains(datagram.from) &&
                                      !dead_nics.contains(datagram.to) &&
                                      !is_cut(host_of(datagram.from), host_of(datagram.to));
                             }}),
        ranks_(size),
        process_ids_(size) {
    for (int rank = 0; rank < size; ++rank) {
      fabric_.add_port(Port(kNicRate, 10ms, sites.hop, random_.branch("port", rank)));
      options_.members.push_back(
          hosts.emplace_back(fabric_, *crypto_, sim::HostOptions(), random_.branch("host", rank)).address());
    }
    for (int nic = 0; nics > 1 && nic < nics * size; ++nic) {
      if (nic >= size) fabric_.add_port(Port(kNicRate, 10ms, 20us, random_.branch("port", nic)));
      hosts[nic % size].add_nic({kNicRate, Bytes(9000)});
    }
    if (sites.count > 1)
      crossing_ = fabric_.add_port(Port(kNicRate * size, 10ms, sites.round_trip / 2, random_.branch("crossing")));
    tcp.passes = tcp_passes;
    tcp.is_running = [this](const Witness::Card& card) {
      return process_ids_[card.port] == card.id && hosts[card.port].is_alive();
    };
    tcp.has_ended = [this](int watcher, const Witness::Card& card) {
      const auto rank = static_cast<int>(card.port);
      return !tcp.is_running(card) && refuses(rank) && !is_cut(rank, watcher);
    };
    for (int rank = 0; rank < size; ++rank) start(rank);
    data.resize(size);
    outcomes.resize(size);
  }
  // A dying process still asks whether the others are running.
  ~SimulatedJob() {
    refuses = [](int) { return false; };  // A test's own may use what has been destroyed.
    for (sim::Host& host : hosts) host.kill();
  }

  void start(int rank) {
    options_.rank = rank;
    hosts[rank].start({.key = key_,
                       .settings = {.nic_rate = kNicRate, .mtu = Bytes(9000)},
                       .make_application = [this, rank](Transport& transport) {
                         const auto was_refused = [this](const Address& peer, Time since) {
                           const std::vector<Address>& all = options_.members;
                           const auto rank = static_cast<int>(std::ranges::find(all, peer) - all.begin());
                           return since <= last_refusal && rank < size() && refuses(rank);
                         };
                         process_ids_[rank] = ++processes_started_;
                         auto process =
                             std::make_shared<Process>(dynamic_cast<Core&>(transport), tcp,
                                                       Witness::Card{process_ids_[rank], static_cast<uint64_t>(rank)});
                         process->environment.was_refused = was_refused;
                         process->environment.look_up = [this](const std::string& name) { return look_up(name); };
                         process->environment.host_id = process->environment.nic_id =
                             machines_ > 0 ? 1 + rank % machines_ : 0;
                         process->environment.site_id = stated_site(rank);
                         if (opens_at_start) process->open(options_);
                         ranks_[rank] = process.get();
                         this->transport = &transport;
                         return process;
                       }});
  }

  /// For the ranks that start from now on.
  void list_at(int rank, const Address& address) { options_.members[rank] = address; }
  void list_by_name(int rank) { list_by_name(rank, "worker" + std::to_string(rank) + ":7000"); }
  void list_by_name(int rank, const std::string& name) {
    for (size_t next = options_.member_names.size(); next < hosts.size(); ++next)
      options_.member_names.push_back(to_string(options_.members[next]));
    options_.member_names[rank] = name;
    options_.members[rank] = identity_of(options_.member_names[rank]);
  }
  void list_all(const std::vector<Address>& members) { options_.members = members; }
  void name_groups(const std::string& name, std::optional<uint64_t> generation = {}) {
    options_.name = name;
    options_.generation = generation;
  }

  /// Makes the rank's next group in the same process, once its last one has closed.
  void regroup(int rank) {
    options_.rank = rank;
    hosts[rank].run([this, rank, options = options_] { ranks_[rank]->open(options); });
  }

  /// Use it only within Host::run().
  Process& process(int rank) { return *ranks_[rank]; }
  const GroupOptions& options() const { return options_; }
  Planner planner(int rank) const { return {rank, options_.members}; }
  void after(Duration time, std::function<void()> action) { queue_.after(time, std::move(action)); }

  void inject(const sim::Datagram& datagram) { fabric_.send(datagram); }

  void wake_witnesses() {
    for (int rank = 0; rank < size(); ++rank) {
      hosts[rank].run([this, rank] {
        ranks_[rank]->monitor.on_witness_change();
        if (ranks_[rank]->communicator) ranks_[rank]->communicator->on_witness_change();
      });
    }
  }

  void all_reduce(int rank, size_t count) {
    data[rank] = pattern(rank, count);
    hosts[rank].run([this, rank] {
      ranks_[rank]->communicator->submit(
          Planner(rank, options_.members).all_reduce(bytes(data[rank]), DataType::int32, Reduction::sum),
          completion(rank));
    });
  }

  /// Starts an all-reduce of other memory on every rank, beside whatever is under way.
  void all_reduce_also(std::vector<Numbers>& more, std::vector<Outcome>& results) {
    results.resize(size());
    for (int rank = 0; rank < size(); ++rank) {
      hosts[rank].run([&, rank] {
        ranks_[rank]->communicator->submit(
            Planner(rank, options_.members).all_reduce(bytes(more[rank]), DataType::int32, Reduction::sum),
            {kTimeout, [&, rank](const std::optional<Error>& error, int) {
               results[rank] = {now(), error};
             }});
      });
    }
  }

  void all_reduce_except(int absent, size_t count) {
    for (int rank = 0; rank < size(); ++rank) {
      if (rank != absent) all_reduce(rank, count);
    }
  }

  void barrier() {
    for (int rank = 0; rank < size(); ++rank)
      hosts[rank].run([this, rank] {
        ranks_[rank]->communicator->submit(Planner(rank, options_.members).barrier(), completion(rank));
      });
  }

  void receive_from_anybody(int rank) { receive_from(rank, Group::kAnySource); }

  /// From rank 0 to rank 1.
  void send(size_t count) {
    data[0] = pattern(0, count);
    data[1].resize(count);
    hosts[0].run([this] { ranks_[0]->communicator->send(bytes(data[0]), 1, 0, {}, completion(0)); });
    hosts[1].run([this] { ranks_[1]->communicator->receive(bytes(data[1]), 0, 0, {}, completion(1)); });
  }

  /// Starts the call that `plan` makes of the rank's planner.
  template <class MakePlan>
  void call(int rank, MakePlan plan) {
    hosts[rank].run(
        [=, this] { ranks_[rank]->communicator->submit(plan(Planner(rank, options_.members)), completion(rank)); });
  }

  void send_to(int rank, int destination) {
    hosts[rank].run(
        [=, this] { ranks_[rank]->communicator->send(bytes(data[rank]), destination, 0, {}, completion(rank)); });
  }

  void receive_from(int rank, int source) {
    hosts[rank].run(
        [=, this] { ranks_[rank]->communicator->receive(bytes(data[rank]), source, 0, {}, completion(rank)); });
  }

  void keep_place(int rank) {
    hosts[rank].run([=, this] { ranks_[rank]->communicator->keep_place(2, CallOrder::kEnd, 1); });
  }

  void kill_visibly(int rank) {
    hosts[rank].kill();
    refuses = [this](int each) { return !hosts[each].is_alive(); };
    wake_witnesses();
  }

  void cut(int one, int other) {
    is_cut = [=](int from, int to) { return (from == one && to == other) || (from == other && to == one); };
  }

  std::string error_of(int rank) const { return outcomes[rank].error ? outcomes[rank].error->what() : ""; }
  bool has_succeeded(int rank) const { return outcomes[rank].time && !outcomes[rank].error; }

  void abort(int rank, const std::string& reason) {
    hosts[rank].run([this, rank, reason] { ranks_[rank]->communicator->abort(reason); });
  }

  void fail_locally(int rank, const Error& error) {
    hosts[rank].run([this, rank, error] { ranks_[rank]->communicator->fail_locally(error); });
  }

  /// Closes the group and exits. With `destroys`, the group's streams are closed too, which tells their peers.
  void close(int rank) {
    hosts[rank].run([this, rank] {
      ranks_[rank]->close([this, rank] {
        if (destroys) ranks_[rank]->communicator.reset();
        if (!lingers) queue_.after(0s, [this, rank] { hosts[rank].kill(); });
      });
    });
  }

  void pass(Duration time) { queue_.run_until(queue_.now() + time); }
  Time now() const { return queue_.now(); }
  int size() const { return static_cast<int>(ranks_.size()); }
  int host_of(sim::HostId nic) const { return static_cast<int>(nic) % size(); }

  int site_of(int rank) const { return (machines_ > 0 ? rank % static_cast<int>(machines_) : rank) % sites.count; }
  uint64_t crossed_bytes() { return fabric_.port(crossing_).counters().bytes; }

  void expect_others_name(int culprit, const std::string& text = "") const {
    for (int rank = 0; rank < size(); ++rank) {
      if (rank == culprit) continue;
      ASSERT_TRUE(outcomes[rank].error) << rank;
      EXPECT_THAT(outcomes[rank].error->what(), HasSubstr("rank " + std::to_string(culprit) + " " + text)) << rank;
    }
  }

  void expect_sums(size_t count) const {
    std::vector<Numbers> inputs(size());
    for (int rank = 0; rank < size(); ++rank) inputs[rank] = pattern(rank, count);
    for (const Outcome& outcome : outcomes) {
      EXPECT_TRUE(outcome.time);
      EXPECT_FALSE(outcome.error) << outcome.error->what();
    }
    EXPECT_TRUE(data == std::vector(size(), sum_of(inputs)));
  }

  Transport* transport = nullptr;  // Of the rank that started last.
  SimulatedTcp tcp;
  const SimulatedSites sites;
  /// For the ranks that start from now on. Zero is none.
  std::function<uint64_t(int rank)> stated_site = [this](int rank) { return sites.are_stated ? 1 + site_of(rank) : 0; };
  std::map<std::string, std::vector<Address>> names;
  double loss = 0;
  std::set<sim::HostId> dead_nics;  // They pass nothing, and their hosts are not told.
  std::function<bool(const sim::Datagram&)> passes = [](const sim::Datagram&) { return true; };
  std::function<bool(int from, int to)> is_cut = [](int, int) { return false; };
  /// Whether a host refuses packets. If its process has been killed, the witnesses see that too.
  std::function<bool(int rank)> refuses = [](int) { return false; };
  Time last_refusal = kNever;
  bool opens_at_start = true;
  bool closes_when_done = false;
  bool destroys = false;
  bool lingers = false;  // A process lives on after it has closed the group.
  bool exits_when_done = false;
  std::vector<Numbers> data;
  std::vector<Outcome> outcomes;

 private:
  std::future<std::vector<Address>> look_up(const std::string& name) {
    std::packaged_task<std::vector<Address>()> lookup([&] {
      if (!names.contains(name)) throw Error(ErrorCode::invalid_argument, "no such name");
      return names.at(name);
    });
    lookup();
    return lookup.get_future();
  }

  Completion completion(int rank) {
    outcomes[rank] = {};
    return {kTimeout,
            [this, rank](const std::optional<Error>& error, int) {
              outcomes[rank] = {now(), error};
              if (exits_when_done) queue_.after(0s, [this, rank] { hosts[rank].kill(); });
              if (closes_when_done) queue_.after(0s, [this, rank] { close(rank); });
            },
            [this, posted = now()] { return Attention{now() - posted}; }};
  }

  Random random_;
  uint64_t machines_;
  Key key_ = Key::from_text(std::string(64, '7'));
  GroupOptions options_;
  sim::EventQueue queue_;
  std::unique_ptr<Crypto> crypto_;
  sim::Fabric fabric_;
  sim::PortId crossing_ = 0;
  std::vector<Process*> ranks_;
  std::vector<uint64_t> process_ids_;
  uint64_t processes_started_ = 0;

 public:
  std::deque<sim::Host> hosts;  // Last, since their processes use all the rest.
};

}  // namespace taketurns::collective
