#include "trial/path_probe.h"

#include <algorithm>
#include <array>

#include "trial/figures.h"
#include "trial/stage.h"

namespace taketurns::trial {
namespace {

constexpr Bytes kFirstProbe{64'000};
constexpr double kMaxProbeGrowth = 8;
constexpr int kMaxProbes = 14;
/// A larger sum must be this much faster to count as a gain.
constexpr double kGain = 1.2;
constexpr int kGrowthOfConnections = 4;
/// Fewer connections do as well as more if they have this part of the rate.
constexpr double kNearlyAsFast = 0.95;
/// One connection with under this part of several ones' rate gets no second chance.
constexpr double kHopelessPart = 0.4;
/// Switches hash new connections onto other paths, so each count is tried several times, unless that takes long.
constexpr int kMaxDraws = 3;
constexpr int kSumsOfADraw = 4;
constexpr Duration kTimeForDraws = std::chrono::seconds(15);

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

/// Gives the contender one connection if that comes near the best mean rate, and otherwise the most that do, which
/// depend least on the hash. No count is skipped, since four often gain nothing where sixteen do.
void choose_connections(Team& team, TcpLinks& tcp, const Path& path, Contender& contender) {
  std::vector<Contender> choices{contender};
  for (Contender wider = contender; (wider.connections *= kGrowthOfConnections) <= kMaxConnections;) {
    if (wider.connections * team.options().terms.jobs <= tcp.room()) choices.push_back(wider);
  }
  const Duration time_of_draw = std::ssize(choices) * kSumsOfADraw * path.useful_burst();
  const int64_t draws = std::clamp<int64_t>(kTimeForDraws / time_of_draw, 1, kMaxDraws);
  Bytes size = kFirstProbe;
  for (int draw = 0; draw < draws; ++draw) {
    for (Contender& each : choices)
      each.rate = each.rate + rate_of(Stage(team, tcp, each, 1), path, size) * (1.0 / draws);
  }
  const Rate enough = std::ranges::max(choices, {}, &Contender::rate).rate * kNearlyAsFast;
  const auto will_do = [&](const Contender& each) { return each.rate >= enough; };
  contender = will_do(choices.front()) ? choices.front() : *std::find_if(choices.rbegin(), choices.rend(), will_do);
  if (contender.connections > 1) contender.single_rate = choices.front().rate;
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
    if (contender.policy || team.options().terms.connections > 0) {
      Bytes size = kFirstProbe;
      contender.rate = rate_of(Stage(team, tcp, contender, 1), path, size);
    } else {
      choose_connections(team, tcp, path, contender);
    }
  }
}

void reconsider_connections(Team& team, TcpLinks& tcp, const Plan& plan, Contender& contender) {
  if (plan.jobs == 1 || contender.single_rate < contender.rate * kHopelessPart) return;
  Contender single = contender;
  single.connections = 1;
  single.rate = contender.single_rate;
  const auto burst_on = [&](const Contender& each) {
    return usual_burst(Stage(team, tcp, each, plan.jobs).play({plan.size, plan.compute, plan.shared_length}));
  };
  const double of_several = burst_on(contender);
  if (burst_on(single) < kNearlyAsFast * of_several) contender = single;
}

}  // namespace taketurns::trial
