#include "control/claim.h"

#include <algorithm>

namespace taketurns {
namespace {

constexpr double kCutPerLoss = 0.57;  // Of what was lost.

constexpr double kAboveNearFull = 0.059;  // Where a question holds the queue.
constexpr double kFirstQuestion = 1.09;   // Of what the queue lacks.
constexpr double kQuestionGain = 0.45;

// A share leaves a stranger the rest of the buffer.
constexpr double kLargestWindow = 0.7;
constexpr double kLateWindow = 0.16;  // To begin with in a full queue, where claims would collide and crush a stranger.
constexpr double kLeastWindow = 0.03;
// It grows by a ratio each round trip, so that many claims grow no faster than one, and only while the buffer has room.
constexpr double kShareGrowth = 0.046;
constexpr double kGrowthQueue = 0.92;
constexpr double kWindowRegained = 0.085;  // Of what it has lost, for each burst.

}  // namespace

Claim::Claim() : share_(kLargestWindow) {}

double Claim::window() const {
  if (kind_ == Kind::none) return 0;
  return kind_ == Kind::question ? question_ : share_;
}

void Claim::ask(double room) {
  kind_ = Kind::question;
  question_ = std::clamp(kFirstQuestion * (room + kAboveNearFull), 0.0, kLargestWindow);
}

void Claim::take_share(double room) {
  kind_ = Kind::share;
  if (room < 0) share_ = std::min(share_, kLateWindow);
}

void Claim::on_burst() {
  withdraw();
  share_ += kWindowRegained * (kLargestWindow - share_);
}

void Claim::follow(double queue, double room, double round_trips) {
  if (kind_ == Kind::question) {
    question_ = std::clamp(question_ + kQuestionGain * round_trips * (room + kAboveNearFull), 0.0, kLargestWindow);
  } else if (kind_ == Kind::share && queue < kGrowthQueue) {
    share_ = std::min(share_ * (1 + kShareGrowth * round_trips), kLargestWindow);
  }
}

void Claim::on_lost(double size) {
  if (kind_ == Kind::question) question_ = std::max(question_ - kCutPerLoss * size, 0.0);
  if (kind_ == Kind::share) share_ = std::max(share_ - kCutPerLoss * size, kLeastWindow);
}

}  // namespace taketurns
