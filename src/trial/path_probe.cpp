#include "trial/path_probe.h"

#include <algorithm>
#include <array>

#include "trial/stage.h"

namespace taketurns::trial {
namespace {

constexpr Bytes kFirstProbe{64'000};
constexpr double kMaxProbeGrowth = 8;
constexpr int kMaxProbes = 14;
/// A larger sum, or more connections, must be this much faster to count as a gain.
constexpr double kGain = 1.2;
constexpr int kGrowthOfConnections = 4;

Duration time_of_sum(Stage& stage, Bytes size) { return from_seconds(stage.play({size}).jobs.front().front().time); }

/// Sums until the rate has stopped rising, as it does for long on a long path, and returns the middle of the last
/// three. `size` is the first sum's, and follows the rate.
Rate rate_of(Stage stage, const Path& path, Bytes& size) {
  const Duration wanted = path.useful_burst();
  std::array<Rate, 3> last;
  Rate best;
  for (int probe = 0, without_gain = 0; probe < kMaxProbes && without_gain < 2; ++probe) {
    const Duration time = time_of_sum(stage, size);
    const Rate rate = last[probe % last.size()] = path.sent_for(size) / time;
    const double room = to_seconds(wanted) / to_seconds(time);
    const bool gains = rate > best * kGain;
    without_gain = gains || (room > 2 && size < kMaxChosenSize) ? 0 : without_gain + 1;
    best = std::max(best, rate);
    size = std::clamp(size * std::min(gains ? 1.5 * room : room, kMaxProbeGrowth), kLeastSize, kMaxChosenSize);
  }
  std::ranges::sort(last);
  return last[1];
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
    for (Contender wider = contender; (wider.connections *= kGrowthOfConnections) <= kMaxConnections;
         contender = wider) {
      wider.rate = rate_of(Stage(team, tcp, wider, 1), path, size);
      if (wider.rate < contender.rate * kGain) break;
    }
  }
}

}  // namespace taketurns::trial
