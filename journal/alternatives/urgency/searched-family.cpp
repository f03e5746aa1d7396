#include "control/urgency.h"
#include <algorithm>
#include <cmath>
#include <utility>
namespace taketurns {
constexpr double kPayloadShare = 0.96;
void Urgency::on_burst() { burst_ = {}; recent_ = 0.5; last_r_ = 0; }
void Urgency::follow(const BurstProgress& burst) {
  const double usual = burst.usual_rate > Rate() ? burst.usual_rate / flow_.path_rate() * K(AboveUsual,1.1) : 1;
  const bool busy = flow_.path.queueing() >= flow_.settings.queue_budget * 0.02;
  const double pace = std::min(usual, 0.5) / (busy ? 1 : 0.5);
  const double dt = to_seconds(burst.age - std::exchange(burst_.age, burst.age));
  burst_.due += std::min(pace, 1.0 / std::max(flow_.bursts.busy_flows(), 1)) * dt;
  const double k = std::min(1.0, dt / (K(MomLife,0.15) * time_scale(burst) + to_seconds(flow_.path.round_trip())));
  if (dt > 0) { recent_ += k * (((K(MomSlow,0) ? burst.slowest : burst.fraction()) - last_r_) * to_seconds(solo_time(burst)) / dt - recent_); last_r_ = K(MomSlow,0) ? burst.slowest : burst.fraction(); }
}
Duration Urgency::solo_time(const BurstProgress& burst) const {
  return std::max(burst.size / (flow_.path_rate() * kPayloadShare), Duration(1));
}
double Urgency::time_scale(const BurstProgress& burst) const {
  return to_seconds(solo_time(burst)) + 0.03 * to_seconds(flow_.settings.queue_budget);
}
double Urgency::tolerance(const BurstProgress& burst) const {
  if (burst.overlapped) return K(Least,0.02) / 2;
  const double part = burst.size / flow_.bursts.progress()->size;
  const double own = time_scale(burst);
  const double self = burst.best_rate > Rate() ? std::max(flow_.path_rate() * kPayloadShare / burst.best_rate / K(SelfStart,1), 1.0) : 1;
  const double scale = own / std::pow(part, K(Whole,0)) * std::pow(self, K(SelfSize,0));
  const double small = 1 / (1 + std::pow(scale / K(SmallSeconds,.03), K(SmallSlope,.9)));
  const double progress = -std::log(1 - burst.slowest / K(ProgressEnd,1.2));
  const double stretch = burst.usual_rate > Rate() ? std::max(flow_.path_rate() * kPayloadShare / burst.usual_rate, 1.0) : 1;
  const double age = std::log1p(to_seconds(burst.age) / (own / std::pow(part, K(AgeWhole,0)) * std::pow(stretch, K(AgeNorm,1))));
  const double ahead = burst.fraction() - burst.slowest;
  const double wanted = std::exp(K(Base,-5.2) + K(Small,3.4) * small + K(Progress,1.3) * progress + K(Age,.57) * age +
      K(Inherit,.6) * std::log(std::min(stretch, K(InheritTop,100))) - K(Self,0) * std::log(self) - K(Ahead,1.7) * ahead + K(Mom,0) * (std::clamp(recent_, 0.0, K(MomTop,1)) - 0.5) -
      K(Rem,0.45) * std::log(((1 - burst.slowest) * scale + K(RemC,0.005)) / 0.035) + K(Early,0) * std::log(std::min(1.0, (burst.slowest + 0.1) / 0.6)));
  const double most = K(Most,.27) * std::pow(part, K(MostPart,0)) * std::pow(self, -K(SelfTop,0)), soft = K(Softness,.7);
  const double limited = most * std::pow(1 + std::pow(most / wanted, 1 / soft), -soft);
  const double behind = (burst_.due - burst.fraction() * to_seconds(solo_time(burst))) / own;
  const double cap = K(MostWhenBehind,.36) * std::pow(1 + (1 - burst.fraction()) * own / K(CapC, 0.03), -K(CapB, .5));
  const double bid = limited * std::exp(K(Behind,.6) * std::max(0.0, behind - K(Slack,.6) - 2 * ahead));
  const double span = own / part;
  const double late = (to_seconds(burst.age) / span + (1 - burst.fraction()) * K(LateRem,1) * std::pow(self, K(LateSelf,0))) / std::pow(std::max(stretch, K(LateMin,2)), K(LatePow,1)) * std::pow(2, K(LatePow,1) - 1);
  return std::max(K(Least,.02), std::min(cap, bid * std::exp(K(Late,0) * std::max(0.0, late - K(LateFrom,1.2) - K(LateExcuse,1) * ahead))));
}
}
