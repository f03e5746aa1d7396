#include "control/trust.h"

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

// Beside one stranger, a burst that waits this long, asks and then claims ends within 1.5x its equal share.
constexpr double kFirstPatience = 0.2;
constexpr double kWaryPatience = 0.044;
constexpr double kPatienceWithTrunks = 1.22;  // An exponent. Our own kind can hold a flow up at each in turn.

constexpr double kPerAnswer = 2.82;
constexpr double kPerWaryAnswer = 0.69;
constexpr double kKeptAfterLoss = 0.7;
constexpr double kWaryKeptAfterLoss = 0.29;
constexpr double kPerTurn = 0.36;
constexpr double kPerHandover = 0.53;
constexpr double kHandoverLength = 6;  // A longer burst learns less from each.
constexpr double kHandoverFading = 0.7;
constexpr double kMostTrust = 3.69;
// A stranger that has been heard twice may only be resting.
constexpr double kMostAfterStranger = 0.85;
constexpr double kMostRegained = 0.17;  // For each burst.

constexpr double kDoubtPerHeld = 0.42;
constexpr double kDoubtPerBudget = 0.11;
constexpr double kFirstDoubt = 0.87;
constexpr double kDoubtPerStranger = 0.34;
constexpr double kMostDoubt = 1.8;

}  // namespace

Trust::Trust() : most_(kMostTrust) {}

double Trust::patience(int trunks) const {
  return is_wary() ? kWaryPatience : kFirstPatience * std::exp(evidence_) * std::pow(trunks, kPatienceWithTrunks);
}

void Trust::add(double evidence) { evidence_ = std::min(evidence_ + evidence, most_); }

void Trust::doubt(double evidence) {
  if (!is_wary()) evidence_ = std::max(evidence_ - evidence, 0.0);
}

void Trust::on_burst_ended(double starved) {
  most_ = std::min(most_ + kMostRegained, kMostTrust);
  if (starved < kWaryPatience) add(kPerTurn);
}

void Trust::on_handover(double length) {
  if (!is_wary()) add(kPerHandover * std::min(1.0, std::pow(kHandoverLength / length, kHandoverFading)));
}

void Trust::on_own_kind(bool after_loss) {
  const double kept = is_wary() ? kWaryKeptAfterLoss : kKeptAfterLoss;
  add((is_wary() ? kPerWaryAnswer : kPerAnswer) * (after_loss ? kept : 1));
}

void Trust::on_queue_held() { doubt(kDoubtPerHeld); }

void Trust::on_still_held(double time) { doubt(kDoubtPerBudget * time); }

void Trust::on_stranger() {
  if (is_wary()) most_ = kMostAfterStranger;
  evidence_ = is_wary() ? std::max(evidence_ - kDoubtPerStranger, -kMostDoubt) : -kFirstDoubt;
}

}  // namespace taketurns
