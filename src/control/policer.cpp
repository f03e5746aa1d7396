#include "control/policer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

constexpr double kPricedPackets = 48;
constexpr double kLossKeptInAPause = 0.1;
// The first rate is cut to this part at the next loss, and the proven one fades by this times each span's loss.
constexpr double kFirstCut = 0.4;
constexpr double kProvenFade = 0.03;

// A flow bears this much loss at the full rate, and more by the square of its lack, up to the second.
constexpr double kUsualPrice = 0.04;
constexpr double kMostPrice = 0.25;
// The weight enters its lack by this power. With more, flows near their ends lock the others out.
constexpr double kWeightPower = 0.3;
// A flow may have measured only its share. So the full rate is taken for so many times that, and at least this.
constexpr double kUnseenRate = 1.5;
constexpr double kSlowestPolicer = 16'000;
// A newcomer has surely seen less, so that factor begins higher by this part, which fades over so many spans.
constexpr double kFirstDoubt = 0.7;
constexpr double kDoubtedSpans = 120;

// The limits of the pace, in parts of the policer's rate. A weight below 1 lowers the least, down to the first.
constexpr double kLeastYieldedPart = 0.05;
constexpr double kLeastPart = 0.25;
constexpr double kMostPart = 3;
// A greater weight raises the least by this power, up to this part. With more, it locks the others out.
constexpr double kUrgentPower = 0.25;
constexpr double kLeastUrgentPart = 0.4;

}  // namespace

void Policer::on_resume() {
  loss_ *= kLossKeptInAPause;
  is_empty_ = false;
}

void Policer::on_delivered(double packets) { loss_ *= std::exp(-packets / kPricedPackets); }
void Policer::on_lost(double packets) { loss_ = 1 - (1 - loss_) * std::exp(-packets / kPricedPackets); }

double Policer::on_span(double rate, double loss) {
  ++spans_;
  proven_ *= 1 - kProvenFade * loss;
  if (std::exchange(is_empty_, loss > 0)) proven_ = std::max(proven_, rate);
  if (loss > 0) recent_ *= std::exchange(is_first_, false) ? kFirstCut : 1 - loss;
  recent_ = std::max(recent_, rate);
  return proven_;
}

double Policer::rate() const { return std::max(recent_, proven_); }
double Policer::most_rate() const { return kMostPart * std::max(rate(), kLeastRate); }

double Policer::least_rate(double weight) const {
  const double part = kLeastPart * (weight > 1 ? std::pow(weight, kUrgentPower) : weight);
  return std::max(kLeastRate, rate() * std::clamp(part, kLeastYieldedPart, kLeastUrgentPart));
}

// Each loss takes its part off the flow's rate, so growth makes up for that where the loss is what the flow bears.
double Policer::growth(double weight, double share) const {
  const double doubt = kFirstDoubt / (1 + std::pow(spans_ / kDoubtedSpans, 2));
  const double full = std::max(kSlowestPolicer, kUnseenRate * (1 + doubt) * rate());
  const double lack = std::pow(weight, kWeightPower) * full / share;
  const double borne = std::min(kMostPrice, kUsualPrice * lack * lack);
  return borne * borne / (loss_ + 1e-9);
}

}  // namespace taketurns
