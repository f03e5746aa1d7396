#include "launch/demo_link.h"

#include <fmt/core.h>

#include "kernel/polled_links.h"
#include "launch/demand.h"
#include "launch/launcher.h"
#include "workload/record.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kScenario = R"(# Four jobs that together need 92% of one link.
seed = 1
duration = "{seconds:.3f}s"

[fabric]
nic = "{rate}"
links = [{{ between = ["left", "right"], rate = "{rate}" }}]
buffer = "{buffer}"
mtu = {mtu}

[[job]]
name = "job"
count = {jobs}
workers = ["left", "right"]
pattern = "pairs"
compute = "200ms"
burst = "{burst}B"
jitter = "2ms"
lanes = {lanes}
)";
constexpr Duration kSoloTime = 60ms;

/// On a scaled link, this leaves the rest of the machine to whatever else its owner is doing.
constexpr double kMaxCpuShare = 0.15;
/// A link counts as full if the median burst takes no longer than this many times its ideal time.
constexpr double kMaxStretch = 1.15;
constexpr Duration kTrialTime = 1200ms;

Rate gigabits(double count) { return Rate::bits_per_second(count * 1e9); }

// Fair sharing is tried too, since a baseline that lacked CPU would flatter turn-taking.
bool keeps_full(const DemoLink& link, const std::filesystem::path& folder) {
  for (const auto& [policy, jobs] : {std::pair(LabPolicy::taketurns, 1), std::pair(LabPolicy::fair, 4)}) {
    link.play(link.scenario(policy, kTrialTime, jobs), folder);
    std::vector<Duration> times;
    for (const Burst& burst : load_run(folder).bursts) times.push_back(burst.end - burst.start);
    std::ranges::sort(times);
    if (times.empty() || times[times.size() / 2] > kMaxStretch * jobs * kSoloTime) return false;
  }
  return true;
}

bool fits(const DemoLink& link, const Machine& machine) {
  const Scenario scenario = link.scenario(LabPolicy::fair, kTrialTime);
  if (!link.is_true_rate) return cpu_demand(scenario).total() <= kMaxCpuShare * machine.cores;
  return kernel::polling_pays(scenario, 1, machine.cores) && estimate_run(scenario).memory * 4 <= machine.memory;
}

}  // namespace

Scenario DemoLink::scenario(LabPolicy policy, Duration duration, int jobs) const {
  const std::string text =
      fmt::format(fmt::runtime(kScenario), fmt::arg("seconds", to_seconds(duration)), fmt::arg("rate", to_string(rate)),
                  fmt::arg("buffer", is_true_rate ? "300us" : "10ms"), fmt::arg("mtu", is_true_rate ? 9000 : 1500),
                  fmt::arg("jobs", jobs), fmt::arg("burst", (rate * kSoloTime).count()),
                  fmt::arg("lanes", static_cast<int>(std::ceil(rate / gigabits(12)))));
  return parse_scenario(text, "demo.toml", {.policy = policy, .untuned = true});
}

bool DemoLink::play(const Scenario& scenario, const std::filesystem::path& folder) const {
  if (!uses_kernel) {
    const RunOutcome outcome = launch(scenario, {.out = folder, .may_idle_workers = false});
    if (outcome.interruption) throw Interrupted(*outcome.interruption);
    return !outcome.overload;
  }
  // The kernel fabric takes its launcher off the machine's network for good, so that is a process of its own.
  enum class State : uint8_t { playing, on_time, late };
  SharedArray<std::atomic<State>> state(1);
  Children children;
  children.start(children.add("taketurns", "the launcher", [&] {
    const RunOutcome outcome = launch(scenario, {.out = folder, .fabric = "kernel", .durable = false});
    if (outcome.interruption) throw Interrupted(*outcome.interruption);
    state.front() = outcome.overload ? State::late : State::on_time;
    while (true) ::pause();
  }));
  while (state.front() == State::playing) children.wait(std::chrono::steady_clock::now() + 50ms);
  return state.front() == State::on_time;
}

DemoLink choose_demo_link(const std::filesystem::path& folder) {
  const Machine machine = Machine::here();
  DemoLink best{gigabits(0.1)};
  try {
    for (const double count : {0.2, 0.5, 10.0, 25.0, 50.0, 100.0}) {
      const DemoLink link{gigabits(count), count > 1};
      if (!fits(link, machine)) continue;
      if (link.is_true_rate) {
        fmt::print("Trying whether this machine can fill {}/s.\n", to_string(link.rate));
        std::fflush(stdout);
        if (!keeps_full(link, folder)) break;
      }
      best = link;
    }
    if (best.is_true_rate) return best;
    // The kernel's switches keep time on a busy machine, where switch processes wait for a core.
    const DemoLink scaled{.rate = gigabits(0.1), .uses_kernel = true};
    scaled.play(scaled.scenario(LabPolicy::fair, kTrialTime / 4, 1), folder);
    return scaled;
  } catch (const Error& error) {
    if (error.code() != ErrorCode::system) throw;
    fmt::print("The demo uses software switches, since {}.\n", error.what());
  }
  return best;
}

}  // namespace taketurns
