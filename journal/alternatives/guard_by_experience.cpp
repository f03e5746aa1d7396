#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// Notices that a flow's turn is not coming, and then claims a share that only loss can lower.
///
/// A neighbour that fills buffers, such as CUBIC, would starve a flow that only yields to delay. But waiting for
/// several of its own kind looks much the same, and there a claim does harm. So the guard goes by experience.
class StarvationGuard {
 public:
  explicit StarvationGuard(Duration queue_budget);

  /// A new burst begins.
  void on_burst();
  /// For `elapsed`, which is `round_trips` long, the delay has allowed the flow `share` of its full rate.
  void on_delay(Duration queueing, double share, Duration solo, Duration elapsed, double round_trips);
  /// At most once a round trip.
  void on_loss();

  /// The share of its full rate that the flow takes whatever the delay.
  double claim() const { return burst_.claiming ? claim_ : 0; }

 private:
  enum class Outlook : uint8_t {
    unknown,
    trusting,  // Turns have been coming.
    wary,      // The last burst had to fight for its share.
  };

  /// Times are in units of the burst's time alone.
  struct Experience {
    double age = 0;
    double starved = 0;
    double served = 0;
    bool claiming = false;
    bool resisted = false;     // The claim met loss or a long queue.
    bool overpowered = false;  // It met lasting loss, as from other claims.
  };

  bool has_met_own_kind() const;
  double starved_share() const;
  bool has_lost_patience(Duration solo) const;

  Duration queue_budget_;
  Outlook outlook_ = Outlook::unknown;
  Experience burst_;
  double usual_age_ = 0;   // About the longest that bursts have lately taken among our own kind.
  int polite_bursts_ = 0;  // In a row.
  int paying_claims_ = 0;  // Since the last turn.
  int bursts_since_turn_ = 0;
  double claim_;
  double rounds_since_loss_ = 0;
  int lossy_rounds_ = 0;
};

}  // namespace taketurns
#include "control/starvation_guard.h"

#include <algorithm>

namespace taketurns {
namespace {

// Beside one other flow, a burst that waits this long and then takes this much ends within 1.5x its equal share.
constexpr double kFirstPatience = 0.55;
constexpr double kWaryPatience = 0.3;
constexpr double kPatienceInBudgets = 0.1;
constexpr double kMostClaim = 0.8;
constexpr double kWaryStarvedShare = 0.4;
// Without experience, only a share too small to be one among many counts as starvation. A crowd of our own kind
// shares equally at first, and starves a flow only later, if it fills the buffer.
constexpr double kEarlyStarvedShare = 0.135;
constexpr double kEarlyAge = 3;
constexpr double kLateStarvedShare = 0.06;
// A trusting flow waits much longer, until it has missed a few turns in a row, and always for as long as its turns have
// taken to come. That memory fades unless turns renew it, so misplaced trust ends.
constexpr double kTrustingStarvedShare = 0.4;
constexpr double kTrustingPatience = 5;
constexpr double kDoubtingPatience = 0.8;
constexpr double kTurnsToMiss = 3;
constexpr double kTrustingPatienceInBudgets = 2;
constexpr double kOverUsualAge = 1.5;
constexpr double kAgeMemory = 0.92;

// The signs of our own kind. One is a turn: this share, granted by delay alone, for this long, with a queue under this
// many budgets. The other is to give way to a claim at a still shorter queue. A neighbour that was just cut shows both.
constexpr double kServedShare = 0.35;
constexpr double kTurn = 0.4;
constexpr double kTurnQueue = 0.6;
constexpr double kPoliteQueue = 0.4;
constexpr double kPoliteBurstsToForgive = 3;

// A burst that takes this long in spite of a claim is in a crowd, where claims only overflow the buffer. The flow goes
// back to waiting, though not as long, since a rude neighbour may be there too. After a few late claims that pay off,
// with no turn between them, it drops that belief.
constexpr double kCrowdedAge = 6.5;
constexpr double kFirstCrowdedAge = 5;  // A crowd is easiest to leave before all of it is claiming.
constexpr double kCrowdedWait = 0.65;
constexpr double kMostLateClaims = 2;
// A flow that usually waits for n others claims this many n-ths.
constexpr double kSharesToClaim = 3;

// A loss-based neighbour needs a few round trips to make room. Loss that outlasts those comes from other claims.
constexpr double kRoundsToHold = 4;
constexpr double kGentleCut = 0.95;
constexpr double kHardCut = 0.8;
constexpr double kRecoveryPerRound = 0.02;
constexpr double kRecoveryPerSecond = 0.5;

}  // namespace

StarvationGuard::StarvationGuard(Duration queue_budget) : queue_budget_(queue_budget), claim_(kMostClaim) {}

void StarvationGuard::on_burst() {
  if (burst_.age == 0) return;
  const bool had_turn = burst_.served > kTurn;
  polite_bursts_ = had_turn || (burst_.claiming && !burst_.resisted) ? polite_bursts_ + 1 : 0;
  paying_claims_ = had_turn || burst_.overpowered ? 0 : paying_claims_ + (burst_.claiming ? 1 : 0);
  if (outlook_ == Outlook::unknown) bursts_since_turn_ = static_cast<int>(kTurnsToMiss);
  bursts_since_turn_ = had_turn ? 0 : bursts_since_turn_ + 1;
  usual_age_ *= kAgeMemory;
  if (has_met_own_kind()) {
    outlook_ = Outlook::trusting;
    usual_age_ = std::max(usual_age_, burst_.age * (burst_.resisted ? kCrowdedWait : 1));
  } else if (burst_.claiming) {
    outlook_ = Outlook::wary;
  }
  if (outlook_ == Outlook::trusting) claim_ = std::min(kMostClaim, kSharesToClaim / usual_age_);
  burst_ = {};
}

bool StarvationGuard::has_met_own_kind() const {
  if (polite_bursts_ >= (outlook_ == Outlook::wary ? kPoliteBurstsToForgive : 1)) return true;
  if (!burst_.claiming) return outlook_ == Outlook::unknown;
  if (outlook_ == Outlook::unknown) return burst_.age > kFirstCrowdedAge;
  return burst_.age > kCrowdedAge && paying_claims_ <= kMostLateClaims;
}

void StarvationGuard::on_delay(Duration queueing, double share, Duration solo, Duration elapsed, double round_trips) {
  const double part = to_seconds(elapsed) / to_seconds(solo);
  burst_.age += part;
  // A claim cuts a rude neighbour, which then looks polite for a moment. A wary flow waits for more than one such sign.
  const bool is_telling = !burst_.claiming || outlook_ == Outlook::wary;
  if (is_telling && share > kServedShare && queueing < queue_budget_ * kTurnQueue) burst_.served += part;
  if (outlook_ == Outlook::wary) claim_ *= 1 + kRecoveryPerSecond * to_seconds(elapsed);
  if (!burst_.claiming) {
    // Good spells cancel bad ones, so that a swinging queue alone never adds up to starvation.
    burst_.starved = std::max(0.0, burst_.starved + part * std::max(-1.0, 1 - share / starved_share()));
    burst_.claiming = has_lost_patience(solo);
  } else {
    burst_.resisted |= queueing > queue_budget_ * kPoliteQueue;
    if ((rounds_since_loss_ += round_trips) > 2) {
      lossy_rounds_ = 0;
      claim_ *= 1 + kRecoveryPerRound * round_trips;
    }
  }
  claim_ = std::min(claim_, kMostClaim);
}

double StarvationGuard::starved_share() const {
  if (outlook_ == Outlook::wary) return std::min(claim_, kWaryStarvedShare);
  if (outlook_ == Outlook::trusting) return kTrustingStarvedShare;
  return burst_.age < kEarlyAge ? kEarlyStarvedShare : kLateStarvedShare;
}

bool StarvationGuard::has_lost_patience(Duration solo) const {
  const double budget = to_seconds(queue_budget_) / to_seconds(solo);
  if (outlook_ == Outlook::trusting) {
    const double wait = bursts_since_turn_ < kTurnsToMiss ? kTrustingPatience : kDoubtingPatience;
    return burst_.starved > wait * (1 + kTrustingPatienceInBudgets * budget) && burst_.age > kOverUsualAge * usual_age_;
  }
  return burst_.starved > (outlook_ == Outlook::wary ? kWaryPatience : kFirstPatience) + kPatienceInBudgets * budget;
}

void StarvationGuard::on_loss() {
  if (!burst_.claiming) return;
  rounds_since_loss_ = 0;
  claim_ *= ++lossy_rounds_ > kRoundsToHold ? kHardCut : kGentleCut;
  burst_.resisted = true;
  burst_.overpowered |= lossy_rounds_ > kRoundsToHold;
}

}  // namespace taketurns
