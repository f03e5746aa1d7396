#include "trial/path_probe.h"

#include <algorithm>

#include "trial/stage.h"

namespace taketurns::trial {
namespace {

constexpr Bytes kFirstProbe{64'000};
constexpr double kMaxProbeGrowth = 8;
/// The rate is the best of so many sums that are long enough.
constexpr int kLongProbes = 3;
/// Twice the connections must be this much faster.
constexpr double kGainOfConnections = 1.2;

Duration time_of_sum(Stage& stage, Bytes size) { return from_seconds(stage.play({size}).jobs.front().front().time); }

/// `size` grows until a sum takes long enough.
Rate rate_of(Stage stage, const Path& path, Bytes& size) {
  const Duration wanted = path.useful_burst();
  Rate best;
  for (int long_ones = 0; long_ones < kLongProbes;) {
    const Duration time = time_of_sum(stage, size);
    const double growth = to_seconds(wanted) / to_seconds(time);
    if (growth > 1.5 && size < kMaxChosenSize) {
      size = std::min(size * std::min(growth, kMaxProbeGrowth), kMaxChosenSize);
    } else {
      best = std::max(best, path.sent_for(size) / time);
      ++long_ones;
    }
  }
  return best;
}

}  // namespace

Path measure_delays(Team& team, TcpLinks& tcp) {
  Path path{team.size(), tcp.measure_round_trip()};
  Stage stage(team, tcp, {.name = "TCP"}, 1);
  path.latency = time_of_sum(stage, {});
  path.latency = std::min(path.latency, time_of_sum(stage, {}));
  return path;
}

void measure_rates(Team& team, TcpLinks& tcp, const Path& path, std::vector<Contender>& contenders) {
  for (Contender& contender : contenders) {
    Bytes size = kFirstProbe;
    contender.rate = rate_of(Stage(team, tcp, contender, 1), path, size);
    if (contender.policy || team.options().terms.connections > 0) continue;
    for (Contender wider = contender; (wider.connections *= 2) <= kMaxConnections; contender = wider) {
      wider.rate = rate_of(Stage(team, tcp, wider, 1), path, size);
      if (wider.rate < contender.rate * kGainOfConnections) break;
    }
  }
}

}  // namespace taketurns::trial
