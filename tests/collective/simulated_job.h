// The ranks of a job in virtual time, on a network that can be cut.
#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "collective/communicator.h"
#include "collective/local_job.h"
#include "collective/planner.h"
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

/// It sees the end of every rank for which `has_ended` is true.
class SimulatedWitness : public Witness {
 public:
  SimulatedWitness(int rank, std::function<bool(int)> has_ended) : rank_(rank), has_ended_(std::move(has_ended)) {}

  Card card() const override { return {.id = 1, .port = static_cast<uint64_t>(rank_)}; }
  void watch(const Card&, const Address&) override {}
  Sight sight_of(const Card& peer) const override {
    return has_ended_(static_cast<int>(peer.port)) ? Sight::ended : Sight::connected;
  }
  void acquit(const Card&, const Address&) override {}

 private:
  int rank_;
  std::function<bool(int)> has_ended_;
};

struct Process {
  Process(Environment shared, const GroupOptions& options)
      : environment(std::move(shared)),
        communicator(std::in_place, environment, options,
                     Communicator::Callbacks{[](const Error&) {}, [](int, const Error&) {}}) {}

  Environment environment;
  std::optional<Communicator> communicator;
};

class SimulatedJob {
 public:
  explicit SimulatedJob(int size, uint64_t seed = 1, const GroupOptions& options = {.timeout = kTimeout})
      : random_(seed),
        options_(options),
        crypto_(sim::make_seeded_crypto(random_.branch("crypto"))),
        fabric_(queue_, {.route = [](sim::HostId, sim::HostId to) { return std::vector<sim::PortId>{to}; },
                         .filter =
                             [this](const sim::Datagram& datagram) {
                               return !random_.chance(loss) && passes(datagram) &&
                                      !is_cut(static_cast<int>(datagram.from), static_cast<int>(datagram.to));
                             }}),
        ranks_(size) {
    for (int rank = 0; rank < size; ++rank) {
      fabric_.add_port(Port(kNicRate, 10ms, 20us, random_.branch("port", rank)));
      options_.members.push_back(
          hosts.emplace_back(fabric_, *crypto_, sim::HostOptions(), random_.branch("host", rank)).address());
    }
    for (int rank = 0; rank < size; ++rank) {
      witnesses_.emplace_back(rank, [this](int peer) { return refuses(peer) && !hosts[peer].is_alive(); });
      start(rank);
    }
    data.resize(size);
    outcomes.resize(size);
  }

  void start(int rank) {
    options_.rank = rank;
    hosts[rank].start(
        {.key = key_,
         .settings = {.nic_rate = kNicRate, .mtu = Bytes(9000)},
         .make_application = [this, rank](Transport& transport) {
           const auto was_refused = [this](const Address& peer, Time since) {
             const std::vector<Address>& all = options_.members;
             return since <= last_refusal && refuses(static_cast<int>(std::ranges::find(all, peer) - all.begin()));
           };
           auto process = std::make_shared<Process>(Environment{transport, was_refused, &witnesses_[rank]}, options_);
           ranks_[rank] = process.get();
           this->transport = &transport;
           return process;
         }});
  }

  /// For the ranks that start from now on.
  void list_at(int rank, const Address& address) { options_.members[rank] = address; }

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
      ranks_[rank]->communicator->close(
          [this, rank] {
            if (destroys) ranks_[rank]->communicator.reset();
            if (!lingers) queue_.after(0s, [this, rank] { hosts[rank].kill(); });
          },
          [] {});
    });
  }

  void pass(Duration time) { queue_.run_until(queue_.now() + time); }
  Time now() const { return queue_.now(); }
  int size() const { return static_cast<int>(ranks_.size()); }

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
  double loss = 0;
  std::function<bool(const sim::Datagram&)> passes = [](const sim::Datagram&) { return true; };
  std::function<bool(int from, int to)> is_cut = [](int, int) { return false; };
  /// Whether a host refuses packets. If its process has been killed, the witnesses see that too.
  std::function<bool(int rank)> refuses = [](int) { return false; };
  Time last_refusal = kNever;
  bool closes_when_done = false;
  bool destroys = false;
  bool lingers = false;  // A process lives on after it has closed the group.
  bool exits_when_done = false;
  std::vector<Numbers> data;
  std::vector<Outcome> outcomes;

 private:
  Completion completion(int rank) {
    outcomes[rank] = {};
    return {kTimeout,
            [this, rank](const std::optional<Error>& error, int) {
              outcomes[rank] = {now(), error};
              if (exits_when_done) queue_.after(0s, [this, rank] { hosts[rank].kill(); });
              if (closes_when_done) queue_.after(0s, [this, rank] { close(rank); });
            },
            [this, posted = now()] {
              return Attention{now() - posted, true, true};
            }};
  }

  Random random_;
  Key key_ = Key::from_text(std::string(64, '7'));
  GroupOptions options_;
  sim::EventQueue queue_;
  std::unique_ptr<Crypto> crypto_;
  sim::Fabric fabric_;
  std::vector<Process*> ranks_;
  std::deque<SimulatedWitness> witnesses_;

 public:
  std::deque<sim::Host> hosts;  // Last, since their processes use all the rest.
};

}  // namespace taketurns::collective
