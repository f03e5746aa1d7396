#include "control/policer_share.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "control/guard_sample.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// Between losses the rate grows by this part in a second at 100 Mbit/s, and by less at higher rates.
constexpr double kGrowth = 16;
constexpr double kGrowthPower = -0.8;
constexpr double kMaxGrowthPerSpan = 0.15;
// Below this part of its top rate a flow puts up with some loss, and cuts gently.
constexpr double kLowPart = 0.7;
constexpr double kMaxToleratedLoss = 0.3;
constexpr double kGentleCut = 0.9;
// This is several cuts, after which the flow rests.
constexpr Seconds kContest = 100ms;
// A push is measured from loss to loss, so the bucket adds nothing, and for longer than a busy host stalls.
constexpr int kSpansPerPush = 3;
constexpr double kPush = 4;  // Times what comes through.
constexpr Seconds kMinPush = 20ms;
constexpr Duration kPushInterval = 4s;
// A push refutes the top rate if it shows that the policer allows less than this part of it. Below that part a flow
// would put up with loss, and so keep the bucket empty for good.
constexpr double kRefutedPart = kLowPart;
// Loss that comes sooner in a rest, or is slighter, is from a flow that is still contending.
constexpr Seconds kQuietRest = 40ms;
constexpr double kNewcomersLoss = 0.015;
// TCP behind a policer shows nothing while it waits out its timeout, which is 200 ms and then twice that.
constexpr Duration kTcpSilence = 600ms;

}  // namespace

void PolicerShare::enter(State state) {
  state_ = state;
  in_state_ = {};
  spans_in_state_ = 0;
  bucket_is_empty_ = false;
}

void PolicerShare::on_allowed(const PolicerRate::Measurement& allowed) {
  if (!allowed.is_guess) proven_ = std::max(proven_, allowed.rate);
  if (!allowed.is_guess || trusts_guesses_) top_ = std::max(top_, allowed.rate);
}

Rate PolicerShare::on_burst(Rate limit, Time now) {
  enter(state_ == State::pushing ? State::pushing : State::contending);
  return now < halved_until_ ? limit : std::max(limit, top_);
}

Rate PolicerShare::on_span(const LossSpan& span, Rate limit, Time now) {
  in_state_ += span;
  ++spans_in_state_;
  if (state_ == State::pushing) return push(span, limit, now);
  // Part of what came through may have been the bucket's.
  if (!span.is_clean()) on_allowed({.rate = span.delivered() * params_.policer_margin, .is_guess = true});
  notice_other_sender(span, limit, now);
  if (state_ == State::resting) {
    if (span.is_clean()) return limit * (1 + params_.policer_growth * in_state_.length.count() * span.length.count());
    enter(State::contending);
  }
  const Rate next = contend(span, limit, now);
  if (now >= halved_until_) return next;
  if (span.is_clean() && now + to_duration(4 * span.length) >= halved_until_) enter(State::resting);
  return std::min(next, top_ * kEqualShare);
}

// Half of a top rate that is only the flow's share would starve it, so that takes a recent push.
void PolicerShare::notice_other_sender(const LossSpan& span, Rate limit, Time now) {
  if (span.is_clean() || now >= top_holds_until_) return;
  const bool is_newcomer = state_ == State::resting && in_state_.length > kQuietRest && span.loss() > kNewcomersLoss &&
                           limit < top_ * kGentleCut;
  if (is_newcomer || now < halved_until_) halved_until_ = now + kTcpSilence;
}

Rate PolicerShare::contend(const LossSpan& span, Rate limit, Time now) {
  if (now >= halved_until_) contended_for_ += span.length;
  const double tolerated = std::clamp(1 - limit / top_ / kLowPart, 0.0, kMaxToleratedLoss);
  if (span.loss() <= tolerated) {
    const double growth = kGrowth * std::pow(limit / Rate::bits_per_second(100e6), kGrowthPower);
    return limit * (1 + std::min(kMaxGrowthPerSpan, growth * span.length.count()));
  }
  const bool has_contended = contended_for_ > kContest && now >= halved_until_;
  if (has_contended && now >= top_holds_until_) {
    enter(State::pushing);
    return top_ * kPush;
  }
  const double fitting = (1 - span.loss()) / (1 - tolerated);
  if (tolerated > 0) return limit * (std::max(params_.policer_margin, fitting) * kGentleCut);
  const Rate next = std::max(top_ * kEqualShare, limit * (std::max(kEqualShare, fitting) * params_.policer_margin));
  if (!has_contended) return next;
  contended_for_ = {};
  enter(State::resting);
  return std::min(next, top_ * params_.policer_margin);
}

Rate PolicerShare::push(const LossSpan& span, Rate limit, Time now) {
  if (!bucket_is_empty_ || span.is_clean()) {
    enter(State::pushing);
    bucket_is_empty_ = !span.is_clean();
  }
  if (spans_in_state_ < kSpansPerPush || in_state_.length < kMinPush) {
    return std::max(limit, span.delivered() * kPush);
  }
  const Rate most = in_state_.delivered();
  correct_top(in_state_, now);
  contended_for_ = {};
  enter(most < top_ ? State::contending : State::resting);
  return most * params_.policer_margin;
}

// A push in a crowd gets less than the flow has had alone, so the top rate falls only by steps. But the others send at
// about the policer's rate at most, and lose the same part, so the push gets at least that part of the rate. A top rate
// far above this bound came from a large bucket, such as nftables' of a whole second, or the policer has slowed down.
// It takes two pushes in a row to show that, since one may have met another flow's flood.
void PolicerShare::correct_top(const LossSpan& push, Time now) {
  const Rate most = push.delivered();
  const Rate proven = std::max(most, std::exchange(proven_, most));
  const bool is_too_high = std::max(proven, most / push.loss()) < top_ * kRefutedPart;
  doubts_top_ = is_too_high && !doubts_top_;
  if (doubts_top_) return;
  top_ = is_too_high ? proven : std::max(most, top_ * params_.policer_margin);
  top_holds_until_ = now + kPushInterval;
  if (is_too_high) trusts_guesses_ = false;
}

}  // namespace taketurns
