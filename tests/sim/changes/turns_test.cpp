// Three jobs share a link. The first loses a rank, goes on, and later takes in a replacement by broadcast.
#include <fmt/core.h>

#include "collective/regrouping.h"
#include "collective/simulated_job.h"
#include "plans/cluster.h"
#include "promises/seeds.h"
#include "support/known_fault.h"

namespace taketurns::collective {
namespace {

constexpr int kJobs = 3;
constexpr int kWidth = 4;
constexpr size_t kWeights = 250'000;
constexpr Rate kLinkRate = Rate::bits_per_second(0.25e9);
constexpr Duration kBuffer = 10ms;
constexpr Duration kCompute = 140ms;

struct Burst {
  size_t ranks;
  Duration time;
};

class Trainer {
 public:
  Trainer(Process& process, Random random, std::vector<Burst>& bursts)
      : process_(process), random_(random), bursts_(bursts) {}

  void begin(const GroupOptions& options, Duration delay) {
    process_.open(options_ = options);
    group_ = process_.communicator.get();
    after(delay, [this] { iterate(); });
  }

  void join(const GroupOptions& options) { regroup().apply(options); }

 private:
  Time now() const { return process_.environment.transport.now(); }
  void after(Duration time, std::function<void()> step) {
    process_.environment.transport.call_at(now() + time, std::move(step));
  }
  Planner planner() const { return {options_.rank, options_.members}; }

  void call(Plan plan, const std::function<void()>& on_success) {
    group_->submit(std::move(plan), {60s, [=, this](const std::optional<Error>& error, int) {
                                       after(0s, [=, this] { error ? regroup().change(group_, {}) : on_success(); });
                                     }});
  }

  void iterate() {
    after(kCompute + random_.up_to(kCompute / 100), [this] {
      data_.assign(kWeights, 1);
      data_[0] = static_cast<int32_t>(group_->applicants());
      call(planner().all_reduce(bytes(data_), DataType::int32, Reduction::sum), [this, began = now()] {
        EXPECT_EQ(data_.back(), std::ssize(options_.members));
        bursts_.push_back({options_.members.size(), now() - began});
        data_[0] > 0 ? regroup().change(group_, {.newcomers = 1}) : iterate();
      });
    });
  }

  Regrouping& regroup() {
    const auto on_end = [this](const std::variant<Regrouping::Joined, Error>& result) {
      const auto& joined = std::get<Regrouping::Joined>(result);
      group_ = joined.communicator;
      options_ = joined.options;
      if (joined.change.previous_ranks.back() != GroupChange::kNewcomer) return iterate();
      after(0s, [this] { call(planner().broadcast(bytes(data_), 0), [this] { iterate(); }); });
    };
    return generations_.emplace_back(process_.environment,
                                     Communicator::Callbacks{[](const Error&) {}, [](int, const Error&) {}}, on_end);
  }

  Process& process_;
  Random random_;
  std::vector<Burst>& bursts_;
  GroupOptions options_;
  Numbers data_ = Numbers(kWeights);
  Communicator* group_ = nullptr;
  std::list<Regrouping> generations_;
};

/// Each job has its first two hosts at one end of the link.
class SharedLink {
 public:
  SharedLink(int jobs, uint64_t seed, Policy policy)
      : bursts_(static_cast<size_t>(jobs) * kWidth), random_(seed), policy_(policy), crypto_(random_.branch("crypto")) {
    for (const Rate rate : {kLinkRate, kLinkRate, Rate::bits_per_second(100e9)})
      fabric_.add_port(Port(rate, kBuffer, 50us, random_));
    tcp_ = {.is_running = [this](const Witness::Card& card) { return card.id != killed_; },
            .has_ended = [this](int, const Witness::Card& card) { return card.id == killed_; }};
    for (int job = 0; job < jobs; ++job) {
      GroupOptions options;
      for (int rank = 0; rank < kWidth; ++rank) {
        options.members.push_back(
            hosts_.emplace_back(fabric_, crypto_, sim::HostOptions(), random_.branch("host", hosts_.size())).address());
      }
      const Duration delay = random_.up_to(kCompute);
      for (; options.rank < kWidth; ++options.rank)
        start(job * kWidth + options.rank, [&](Trainer& trainer) { trainer.begin(options, delay); });
    }
  }

  /// As the job's second host saw them.
  const std::vector<Burst>& bursts(size_t job) const { return bursts_[job * kWidth + 1]; }

  void run(size_t iterations) {
    const size_t until = bursts(0).size() + iterations;
    for (int step = 0; step < 1000 && bursts(0).size() < until; ++step)
      queue_.run_until(queue_.now() + random_.up_to(kCompute));
    ASSERT_GE(bursts(0).size(), until);
  }

  void kill_first_rank() {
    hosts_[0].kill();
    killed_ = 1;
    for (int host = 1; host < kWidth; ++host)
      hosts_[host].run([=, this] { processes_[host]->monitor.on_witness_change(); });
  }

  void replace_it() {
    start(0, [this](Trainer& trainer) { trainer.join({.members = {hosts_[0].address(), hosts_[2].address()}}); });
  }

 private:
  static std::vector<sim::PortId> route(sim::HostId from, sim::HostId to) {
    return {from / 2 == to / 2 ? 2 : to / 2 % 2};
  }

  void start(int host, const std::function<void(Trainer&)>& action) {
    const auto make = [&](Transport& core) {
      auto process = std::make_shared<Process>(dynamic_cast<Core&>(core), tcp_, Witness::Card{processes_.size() + 1});
      const auto trainer = std::make_shared<Trainer>(*process, random_.branch("rank", host), bursts_[host]);
      processes_.push_back(process.get());
      process->program = trainer;
      action(*trainer);
      return process;
    };
    hosts_[host].start(
        {.key = {{std::byte{1}}},
         .settings = {.policy = policy_, .nic_rate = kLinkRate, .mtu = Bytes(9000), .queue_budget = kBuffer},
         .make_application = make});
  }

  std::vector<std::vector<Burst>> bursts_;
  Random random_;
  Policy policy_;
  sim::EventQueue queue_;
  CopyingCrypto crypto_;
  sim::Fabric fabric_{queue_, {.route = route}};
  SimulatedTcp tcp_;
  PeerId killed_ = 0;
  std::vector<Process*> processes_;
  std::deque<sim::Host> hosts_;
};

double mean_seconds(std::span<const Burst> bursts) {
  Duration sum{};
  for (const Burst& burst : bursts) sum += burst.time;
  return to_seconds(sum) / static_cast<double>(bursts.size());
}

struct Played {
  std::array<double, 2> after_change;  // The first job's bursts 6 to 10 after it has shrunk, and after it has grown.
  Duration longest_beside_it{};
};

Played play(int jobs, uint64_t seed, Policy policy) {
  SharedLink link(jobs, seed, policy);
  link.run(20);
  link.kill_first_rank();
  link.run(15);
  link.replace_it();
  link.run(15);
  const std::vector<Burst>& own = link.bursts(0);
  const auto shrunk = std::ranges::find(own, kWidth - 1, &Burst::ranks);
  const auto grown = std::ranges::find(shrunk, own.end(), kWidth, &Burst::ranks);
  if (own.end() - grown < 10) throw std::runtime_error("the job did not shrink and grow");
  Played played{{mean_seconds({shrunk + 5, 5}), mean_seconds({grown + 5, 5})}};
  for (int job = 1; job < jobs; ++job) {
    for (const Burst& burst : link.bursts(job))
      played.longest_beside_it = std::max(played.longest_beside_it, burst.time);
  }
  return played;
}

TEST(Turns, AJobThatChangesFindsItsTurnWithinTenIterationsAndTheOthersKeepTheirBound) {
  const Played alone = play(1, 1, Policy::taketurns);
  constexpr int kSeeds = 90;  // Over 30, what `fair` loses varies by a half.
  std::map<Policy, std::array<double, 2>> lost;
  for (const Policy policy : {Policy::taketurns, Policy::fair}) {
    for (const uint64_t seed : seeds(kSeeds)) {
      const Played played = play(kJobs, seed, policy);
      EXPECT_LT(played.longest_beside_it, from_seconds(1.5 * kJobs * alone.after_change[1]) + kBuffer) << seed;
      for (const int change : {0, 1})
        lost[policy][change] += (played.after_change[change] - alone.after_change[change]) / kSeeds;
    }
  }
  const auto [shrunk, grown] = lost[Policy::taketurns];
  EXPECT_LT(grown, lost[Policy::fair][1] / 2);
  EXPECT_LT(grown, 0.02 * (to_seconds(kCompute) + alone.after_change[1]));
  // While it is smaller, its period is shorter than the others', so it must go on yielding. It should lose under half
  // as much as under `fair`, but loses 7.7 ms against 15. The limit keeps that from growing.
  EXPECT_LT(shrunk, 8.8e-3);
  expect_known_fault(shrunk >= lost[Policy::fair][0] / 2,
                     fmt::format("it loses {:.2f} times as much as under fair", shrunk / lost[Policy::fair][0]),
                     Shows::by_chance);
}

}  // namespace
}  // namespace taketurns::collective
