#include "launch/health.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <numeric>
#include <sstream>

#include "launch/demand.h"

namespace taketurns {
namespace {

/// All but `share` of the samples must come within this part of the buffer.
struct Tolerance {
  double share;
  double buffers;
};

/// A late delivery looks like queueing delay, and makes its sender slow down.
constexpr Tolerance kDeliveries{.share = 0.02, .buffers = 0.1};
/// A sample is the mean of about 16 wake-ups, so this limit equals one wait of most of a buffer time. A few such waits
/// while many bursts overlap are enough for jobs to lose their turns.
constexpr Tolerance kTimers{.share = 0.01, .buffers = 0.05};
/// Batches lost in the kernel, for each packet delivered.
constexpr double kMaxOverflow = 1e-4;
/// Real processes get this long, on top of the promised second, to be stopped and to show a stall.
constexpr Duration kMaxRound = std::chrono::milliseconds(250);

/// Returns the idle time of each core that this process may use.
std::vector<Duration> idle_times() {
  cpu_set_t allowed;
  const bool knows_affinity = ::sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  std::ifstream file("/proc/stat");
  std::vector<Duration> times;
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    size_t core = 0;
    double user = 0, nice = 0, system = 0, idle = 0, waiting = 0;
    std::istringstream(line.substr(3)) >> core >> user >> nice >> system >> idle >> waiting;
    if (knows_affinity && !CPU_ISSET(core, &allowed)) continue;
    times.push_back(from_seconds((idle + waiting) / static_cast<double>(::sysconf(_SC_CLK_TCK))));
  }
  return times;
}

}  // namespace

BusyMeter::BusyMeter() : began_(std::chrono::steady_clock::now()), idle_(idle_times()) {}

std::vector<double> BusyMeter::shares() const {
  const std::vector<Duration> idle = idle_times();
  const double elapsed = to_seconds(std::chrono::steady_clock::now() - began_);
  std::vector<double> shares(std::min(idle.size(), idle_.size()));
  for (size_t core = 0; core < shares.size(); ++core) {
    shares[core] = std::clamp(1 - to_seconds(idle[core] - idle_[core]) / elapsed, 0.0, 1.0);
  }
  return shares;
}

double BusyMeter::share() const {
  const std::vector<double> each = shares();
  return std::accumulate(each.begin(), each.end(), 0.0) / static_cast<double>(std::max<size_t>(each.size(), 1));
}

bool is_lapse(Duration round, double slow, bool played_events) {
  // Restarting thousands of processes takes real time, which --slow makes up for. Nothing else in a round takes long.
  return to_seconds(round) * (played_events ? 1 : slow) > to_seconds(kMaxRound);
}

std::optional<OverloadWarning> judge(const Health& health, Duration buffer) {
  std::vector<std::string> signs;
  double lateness = 0;
  for (const auto& [what, samples, tolerance] :
       {std::tuple("the switches' deliveries", &health.fabric.lateness, kDeliveries),
        std::tuple("the workers' timers", &health.worker_timers, kTimers)}) {
    const Duration late = samples->quantile(1 - tolerance.share);
    const double excess = to_seconds(late) / (tolerance.buffers * to_seconds(buffer));
    if (excess <= 1) continue;
    signs.push_back(fmt::format("{:g}% of {} were {} late or more", 100 * tolerance.share, what, to_string(late)));
    lateness = std::max(lateness, excess);
  }
  if (static_cast<double>(health.fabric.overflowed) > kMaxOverflow * static_cast<double>(health.fabric.delivered)) {
    signs.push_back(
        fmt::format("the kernel dropped {} batches that a switch had no time to read (a larger "
                    "net.core.rmem_max would help)",
                    health.fabric.overflowed));
  }
  if (signs.empty() && health.lapses.empty()) return std::nullopt;
  const std::string lapsed = health.lapses.empty() ? "" : "it " + describe(health.lapses);
  if (signs.empty()) {
    return OverloadWarning{fmt::format("This run's times cannot be trusted: {}. Run it again.", lapsed),
                           static_cast<int>(std::ceil(health.slow))};
  }
  if (!lapsed.empty()) signs.push_back(lapsed);

  // Lateness that the run caused falls steeply as its load does. What other programs cause only shrinks in proportion.
  const double own_share = (health.worker_cores + health.switch_cores) / health.cores;
  const double load = std::max(own_share, health.busiest_process) / kUsableCpuShare;
  const double factor = load > 0.8 ? std::max(load, std::sqrt(lateness)) : lateness;
  const auto needed = static_cast<int>(std::ceil(health.slow * std::clamp(factor, 1.25, 1000.0)));
  const bool has_other_load = health.machine_busy > own_share + 0.25;
  return OverloadWarning{
      fmt::format("The machine was too busy for this run to be trusted: {}. {}un it again with --slow {}.",
                  fmt::join(signs, ", and "), has_other_load ? "Other programs kept it busy too. Stop them, or r" : "R",
                  needed),
      needed};
}

std::string describe(const Health& health) {
  std::string text =
      fmt::format("Workers used {:.2f} and switches {:.2f} of {:g} cores, which were {:.0f}% busy in all.",
                  health.worker_cores, health.switch_cores, health.cores, 100 * health.machine_busy);
  if (health.fabric.lateness.count() > 0) {
    text += fmt::format(" 99% of deliveries were within {}.", to_string(health.fabric.lateness.quantile(0.99)));
  }
  return text;
}

}  // namespace taketurns
