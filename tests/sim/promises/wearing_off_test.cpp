// What a flow has learned from a fault wears off: 20 iterations after the fault has gone, a job's bursts take at most
// 10% longer than those of one that never met it.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <functional>

#include "base/random.h"
#include "promises/seeds.h"
#include "sim/player.h"
#include "support/known_fault.h"
#include "support/scenarios.h"

namespace taketurns {
namespace {

constexpr size_t kSettling = 20;
constexpr size_t kJudged = 20;
constexpr double kMostSlowdown = 1.1;
// A few paths miss that, so the test is expected to fail. These keep the fault from growing.
constexpr double kMostPartSlow = 0.08;
constexpr double kWorstSlowdown = 2.5;

double log_uniform(Random& random, double least, double most) {
  return least * std::pow(most / least, random.uniform());
}
double drawn_from(Random& random, std::initializer_list<double> choices) {
  return choices.begin()[random.below(choices.size())];
}
std::string ms(double time) { return fmt::format("{:.3f}ms", time); }

/// One job that is alone on a random path, and the time of a fault. Times are in milliseconds.
struct Path {
  explicit Path(uint64_t seed) : random(seed) {}

  std::string text(std::string_view more) const {
    return fmt::format(R"(duration = "{}"
[fabric]
nic = "{}Mbit"
links = [{{ between = ["a", "b"], rate = "{}Mbit", delay = "{}" }}]
buffer = "{}"
timer_lateness = "{}us"
[[job]]
name = "job"
workers = ["a", "b"]
pattern = "{}"
compute = "{}"
jitter = "{}"
burst = "{:.0f}B"
{})",
                       ms(ends + 2 * (kSettling + kJudged) * period), nic, mbit, ms(trip / 2), ms(buffer), lateness,
                       is_ring ? "ring" : "pairs", ms(compute), ms(compute / 100), burst, more);
  }

  std::string degrade(std::string_view how) const {
    return event("degrade", fmt::format("link = [\"a\", \"b\"]\n{}", how), ms(begins), ms(ends - begins));
  }

  std::string neighbour(std::string_view policy) const {
    return fmt::format(R"([[job]]
name = "neighbour"
workers = ["a", "b"]
pattern = "ring"
compute = "0ms"
burst = "{:.0f}B"
policy = "{}"
start = "{}"
stop = "{}"
)",
                       mbit * 125 * 50, policy, ms(begins), ms(ends));
  }

  Random random;
  double mbit = drawn_from(random, {50, 100, 200, 1000});
  double nic = mbit * drawn_from(random, {1, 1, 4, 10});
  double trip = drawn_from(random, {0.05, 0.05, 0.5, 4, 20});
  double buffer = std::max(drawn_from(random, {2, 10, 30}), trip / 2);
  double lateness = drawn_from(random, {10, 40});
  bool is_ring = random.chance(0.5);
  double burst = log_uniform(random, 16e3, 2e6);
  double alone = burst / (mbit * 125) + 2 * trip;
  double compute = std::max(log_uniform(random, 30, 150), alone);
  double period = compute + alone;
  // A fault from the start spoils the first of all that a flow measures.
  double begins = random.chance(0.3) ? 0 : period * log_uniform(random, 2, 15);
  double ends = begins + std::max(log_uniform(random, 300, 1500), 2 * period);
};

struct Fault {
  std::string name;
  std::function<std::string(Path&)> passing;
};

std::ostream& operator<<(std::ostream& out, const Fault& fault) { return out << fault.name; }

std::vector<Fault> faults() {
  return {
      {"HeavyLoss",
       [](Path& on) {
         return on.degrade(fmt::format("loss = {}", drawn_from(on.random, {0.15, 0.3, 0.5})));
       }},
      {"Cut", [](Path& on) { return event("cut", R"(link = ["a", "b"])", ms(on.begins), ms(on.ends - on.begins)); }},
      {"SlowLink",
       [](Path& on) {
         return on.degrade(fmt::format("rate = \"{}Mbit\"", on.mbit / drawn_from(on.random, {2, 5, 50})));
       }},
      {"Detour", [](Path& on) { return on.degrade(fmt::format("delay = \"{}\"", ms(log_uniform(on.random, 1, 20)))); }},
      {"Reordering", [](Path& on) { return on.degrade("reorder = 0.3"); }},
      {"Stalls",
       [](Path& on) {
         const std::string worker = fmt::format("workers = [\"job/{}\"]", on.random.below(2));
         std::string stalls;
         double at = on.begins;
         while (at < on.ends - 5) {
           stalls += event("pause", worker, ms(at), "5ms");
           at += log_uniform(on.random, 8, 30);
         }
         return stalls;
       }},
      {"Tcp", [](Path& on) { return on.neighbour("tcp-cubic"); }},
      {"BusyNeighbour", [](Path& on) { return on.neighbour("taketurns"); }},
  };
}

/// The mean of the job's bursts once it has settled after `since`, in milliseconds.
double settled_burst(const std::string& text, uint64_t seed, double since) {
  const Record record = sim::play(parse_scenario(text, "path.toml", {.seed = seed, .untuned = true})).run.bursts;
  std::span<const Burst> bursts = bursts_of(record, 0);
  while (!bursts.empty() && 1e3 * to_seconds(bursts.front().start) < since) bursts = bursts.subspan(1);
  if (bursts.size() < kSettling + kJudged) return std::numeric_limits<double>::infinity();
  Duration sum{};
  for (const Burst& burst : bursts.subspan(kSettling, kJudged)) sum += burst.end - burst.start;
  return 1e3 * to_seconds(sum) / kJudged;
}

class PassingFault : public testing::TestWithParam<Fault> {};

// A small burst may open at three times its size in a round trip, or faster if its flow has never met a queue. So it
// gets a third of a round trip more.
TEST_P(PassingFault, WearsOff) {
  constexpr size_t kPaths = 150;
  double slow = 0;
  std::string evidence;
  for (const uint64_t seed : seeds(kPaths)) {
    Path path(seed);
    const std::string with_fault = path.text(GetParam().passing(path));
    const double after = settled_burst(with_fault, seed, path.ends) - path.trip / 3;
    const double never = settled_burst(path.text(""), seed, path.ends);
    EXPECT_LT(after, kWorstSlowdown * never) << "seed " << seed << "\n" << with_fault;
    if (after <= kMostSlowdown * never) continue;
    ++slow;
    evidence += fmt::format("seed {}: {:.2f} ms against {:.2f}. ", seed, after, never);
  }
  EXPECT_LE(slow / kPaths, kMostPartSlow) << evidence;
  expect_known_fault(slow > 0, evidence, Shows::by_chance);
}

INSTANTIATE_TEST_SUITE_P(, PassingFault, testing::ValuesIn(faults()), testing::PrintToStringParamName());

}  // namespace
}  // namespace taketurns
