// The guard of trust.md with every rule that was searched, those that gained nothing too. It is not built.
#include "control/starvation_guard.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

constexpr double kGuard = 1;
constexpr double kStarvedShare = 0.24;
constexpr double kWaryStarvedShare = 0.45;
constexpr double kHandover = 0.55;
constexpr double kLowQueue = 0.15;
constexpr double kLeastPeak = 0.06;
constexpr double kBudgetsAllowed = 1.5;
constexpr double kShortTransfer = 3;
constexpr double kShortWaitWeight = 0.1;

constexpr double kFirstPatience = 0.34;
constexpr double kWaryPatience = 0.05;
constexpr double kTrustPerAnswer = 2.5;
constexpr double kTrustPerFall = 0.7;
constexpr double kTrustPerTurn = 1.4;
constexpr double kTrustPerClaimAnswer = 0.7;
constexpr double kMostTrust = 3.2;
constexpr double kDoubtPerHeld = 0.3;
constexpr double kDoubtPerClaim = 0.4;
constexpr double kFirstDoubt = 1;
constexpr double kMostDoubt = 2;
constexpr double kHeldQueue = 0.5;

constexpr double kAskQueue = 0.75;
constexpr double kAskGain = 0.5;
constexpr double kAskFirst = 0.8;

constexpr double kLargestWindow = 0.65;
constexpr double kLateWindow = 0.18;
constexpr double kLeastWindow = 0.03;
constexpr double kLargestShare = 0.8;
constexpr double kCutPerLoss = 0.37;
constexpr double kWindowGrowth = 0.012;
constexpr double kGrowthQueue = 0.88;
constexpr double kWindowRegained = 0.15;

constexpr double kNearFull = 0.63;
constexpr double kEmpty = 0.04;
constexpr double kLeastTimeNearFull = 1.6;
constexpr double kAskersSilence = 1.1;
constexpr double kOthersSilence = 2.5;
constexpr double kRest = 200;
constexpr double kLog = 0;
constexpr double kJoinFall = 0;
constexpr double kAskAtPeak = 0;
constexpr double kBittenTrust = 99;
constexpr double kBittenLife = 0.1;
constexpr double kTokens = 1000;
constexpr double kShortTokens = 1;
constexpr double kTrustPerFree = 0;
constexpr double kFreeShare = 0.6;
constexpr double kWaryFall = 0;
constexpr double kDoubtPerBudget = 0;
constexpr double kHopLow = 0;
constexpr double kHopFull = 0;
constexpr double kWaryLow = 1;
constexpr double kDirty = 0.7;
constexpr double kDirtyAsk = 0.7;
constexpr double kFallBudgets = 0;
constexpr double kHopDoubt = 0;

}  // namespace

StarvationGuard::StarvationGuard(const FlowView& flow) : flow_(flow), window_(kLargestWindow) {}

void StarvationGuard::log(const char* what, double q) const {
  if (kLog) fprintf(stderr, "%s %p n=%lu st %d trust %.1f q %.2f peak %.2f starved %.2f w %.2f age %.0f\n", what, this, flow_.bursts.begun(), int(burst_.stance), trust_, q, burst_.peak, burst_.starved, window_, 1e3*to_seconds(flow_.bursts.progress().value_or(BurstProgress{}).age));
}

void StarvationGuard::on_burst() {
  if (burst_.watched && !burst_.pressed && burst_.starved < kWaryPatience) trust_ = std::min(trust_ + kTrustPerTurn, kMostTrust);
  cap_ += kBittenLife;
  window_ += kWindowRegained * (kLargestWindow - window_);
  burst_ = {};
}

void StarvationGuard::on_delay(Time sent, Time now, Duration elapsed, double round_trips) {
  if (!kGuard) return;
  const double budget = to_seconds(flow_.settings.queue_budget);
  const double q = to_seconds(flow_.path.queueing()) / budget;
  count_starvation(elapsed, q);
  if (burst_.stance == Stance::claims && q < kGrowthQueue) window_ = std::min(window_ * (1 + kWindowGrowth * round_trips), kLargestWindow);
  if (burst_.stance == Stance::asks && !is_silent()) burst_.ask_window = std::clamp(burst_.ask_window + kAskGain * round_trips * (kAskQueue + kHopFull * std::max(flow_.routers - 2, 0) - q), 0.0, kAskQueue);

  const bool presses = burst_.stance != Stance::waits;
  trust_ = std::min(trust_, cap_);
  burst_.top = presses && !is_silent() ? std::max(burst_.top, q) : 0;
  if (presses && !burst_.called && burst_.top > kNearFull && q < kJoinFall * burst_.top) {
    silent_until_ = now + from_seconds(burst_.top * budget * kAskersSilence);
    answered_ = true;
    near_full_for_ = 0;
  } else if (is_silent()) {
    const double low = burst_.stance == Stance::claims || trust_ < 0 ? kEmpty * kWaryLow + kHopLow * std::max(flow_.routers - 2, 0) : std::clamp(kHandover * burst_.peak, kEmpty, kLowQueue) + kHopLow * std::max(flow_.routers - 2, 0);
    if (q >= low && sent <= *silent_until_) return;
    silent_until_.reset();
    log(q < low ? "own" : "held", q);
    if (q < low) {
      if (trust_ < 0) {
        if (!std::exchange(burst_.learned, true)) trust_ += kTrustPerClaimAnswer * (burst_.lost ? kDirty : 1);
        burst_.called = burst_.stance == Stance::claims && trust_ < 0;
        if (trust_ >= 0) burst_.stance = Stance::waits, burst_.starved = 0;
      } else {
        trust_ = std::min(trust_ + kTrustPerAnswer * (burst_.lost ? kDirtyAsk : 1), kMostTrust);
        burst_.stance = Stance::waits;
        burst_.starved = 0;
      }
      burst_.peak = 0;
    } else if (burst_.stance == Stance::asks) {
      trust_ = -kFirstDoubt;
      burst_.stance = Stance::claims;
      burst_.called = true;
    } else if (burst_.stance == Stance::claims) {
      trust_ = std::max(trust_ - kDoubtPerClaim, -kMostDoubt);
      cap_ = kBittenTrust;
      burst_.called = true;
    } else if (q > kHeldQueue) {
      burst_.held = true;
      if (trust_ > 0) trust_ = std::max(trust_ - kDoubtPerHeld, 0.0);
    }
  } else if (q <= kNearFull + kHopFull * std::max(flow_.routers - 2, 0)) {
    near_full_for_ = 0;
    answered_ = false;
    burst_.held &= q > kHeldQueue;
  } else if ((near_full_for_ += to_seconds(elapsed) / budget) >= kLeastTimeNearFull && !burst_.called &&
             (presses || (!answered_ && now + from_seconds(((burst_.is_short ? kShortTokens : kTokens) - 1) * kRest * budget) >= rested_at_))) {
    silent_until_ = now + from_seconds(q * budget * (presses ? kAskersSilence : kOthersSilence));
    rested_at_ = std::max(rested_at_, now) + from_seconds(presses ? 0 : kRest * budget);
    answered_ = true;
    near_full_for_ = 0;
  }
}

void StarvationGuard::count_starvation(Duration elapsed, double q) {
  const Bytes received = std::exchange(received_, {});
  const double busy = to_seconds(received / flow_.path_rate()) * flow_.bursts.busy_flows();
  free_ = q < kEmpty && !is_silent() ? free_ + busy - kFreeShare * to_seconds(elapsed) : 0;
  if (const double b = to_seconds(flow_.settings.queue_budget); free_ > 0.2 * b) {
    if (burst_.freed < 5) trust_ = std::min(trust_ + kTrustPerFree * 0.2, kMostTrust), ++burst_.freed;
    free_ = 0;
    if (trust_ >= 0 && burst_.stance == Stance::claims) burst_.stance = Stance::waits, burst_.starved = 0;
  }
  if (burst_.held && trust_ > 0) trust_ = std::max(0.0, trust_ - kDoubtPerBudget * (elapsed / 1.0 / flow_.settings.queue_budget));
  if (burst_.stance != Stance::waits) return;
  const std::optional<BurstProgress> burst = flow_.bursts.progress();
  if (!burst) return;
  const int flows = flow_.bursts.busy_flows();
  const double budget = to_seconds(flow_.settings.queue_budget);
  const double solo = to_seconds(burst->size / flow_.path_rate());
  burst_.is_short |= solo / flows < kShortTransfer * budget;
  if (flow_.settings.policy != Policy::taketurns || burst->overlapped) return;
  burst_.watched = true;

  const bool wary = trust_ < 0;
  const double share = (wary ? kWaryStarvedShare : kStarvedShare) / flows;
  const double waited = q < kEmpty ? 0 : to_seconds(elapsed);
  const double lost = waited - to_seconds(received / flow_.path_rate()) / share;
  const double weight = lost > 0 && burst_.is_short && !wary ? kShortWaitWeight : 1;
  burst_.starved = std::max(0.0, burst_.starved + weight * lost / (solo + kBudgetsAllowed * budget));
  if (is_silent()) return;
  burst_.peak = std::max(burst_.peak, q);
  if (q < (burst_.peak > kNearFull ? kLowQueue : burst_.peak * kHandover) && burst_.peak > kLeastPeak) {
    if (!wary) trust_ = std::min(trust_ + kTrustPerFall * std::min(1.0, std::pow(budget / solo * 6, kFallBudgets)), kMostTrust);
    burst_.starved = 0;
    burst_.peak = q;
  }
  if (burst_.starved <= (wary ? kWaryPatience : kFirstPatience * std::exp(trust_) * std::pow(std::max(flow_.routers - 1, 1), kHopDoubt))) return;
  if (!wary && q < kAskAtPeak * burst_.peak) return;
  burst_.pressed = true;
  if (wary || (burst_.held && trust_ == 0)) {
    if (!wary) trust_ = -kFirstDoubt, burst_.called = true;
    burst_.stance = Stance::claims;
    if (q > kNearFull) window_ = std::min(window_, kLateWindow);
    log("claim", q);
  } else {
    burst_.stance = Stance::asks;
    burst_.ask_window = kAskFirst * std::max(kAskQueue - q, 0.0);
    log("ask", q);
  }
}

void StarvationGuard::on_lost() {
  burst_.lost = true;
  if (burst_.stance != Stance::claims) return;
  const double packet = flow_.packet / (flow_.full_rate() * flow_.settings.queue_budget);
  window_ = std::max(window_ - kCutPerLoss * packet * flow_.bursts.busy_flows(), kLeastWindow);
}

double StarvationGuard::claim(double round_trip) const {
  if (burst_.stance == Stance::waits) return 0;
  return std::min((burst_.stance == Stance::asks ? burst_.ask_window : window_) * to_seconds(flow_.settings.queue_budget) / round_trip, kLargestShare);
}

}  // namespace taketurns
