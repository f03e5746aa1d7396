#pragma once

#include "control/loss_span.h"
#include "control/params.h"
#include "control/policer_rate.h"

namespace taketurns {

/// Shares a policer with other senders, by loss alone.
///
/// Flows cut their rates together at each loss, and slower ones grow faster, so their rates converge. A policer drops
/// more of a slow flow's packets than of a fast one's, so a flow that is far below its top rate puts up with some loss.
/// TCP cannot run on an empty bucket, so a flow also rests below its top rate, and keeps to half if it then meets loss.
class PolicerShare {
 public:
  /// `top` is the most that has come through.
  PolicerShare(const Params& params, Rate top) : params_(params), top_(top) {}

  /// A flow goes no lower, however much it loses.
  Rate floor() const { return top_ / 4; }
  Rate top() const { return top_; }
  void on_allowed(const PolicerRate::Measurement& allowed);
  /// Returns the limit for a new burst.
  Rate on_burst(Rate limit, Time now);
  /// Returns the next limit after a span that was sent under `limit`.
  Rate on_span(const LossSpan& span, Rate limit, Time now);

 private:
  enum class State : uint8_t {
    contending,
    pushing,  ///< The flow floods the policer briefly, to learn how much it could have.
    resting,  ///< It leaves room, and probes slowly.
  };

  void enter(State state);
  void notice_other_sender(const LossSpan& span, Rate limit, Time now);
  Rate contend(const LossSpan& span, Rate limit, Time now);
  Rate push(const LossSpan& span, Rate limit, Time now);
  void correct_top(const LossSpan& push, Time now);

  const Params& params_;
  State state_ = State::contending;
  LossSpan in_state_;
  int spans_in_state_ = 0;
  bool bucket_is_empty_ = false;  // The last span of a push had loss.
  Rate top_;
  Rate proven_;                 // The most that has come through an empty bucket, from the last push on.
  bool doubts_top_ = false;     // The last push got far too little, so another follows soon.
  bool trusts_guesses_ = true;  // The top rate has never turned out to be far too high.
  Seconds contended_for_{};
  Time top_holds_until_ = Time::min();  // Until then, `top_` is from a push, and not just the flow's usual share.
  Time halved_until_ = Time::min();
};

}  // namespace taketurns
