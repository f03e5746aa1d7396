#pragma once

#include <optional>

#include "context/retry_budget.h"
#include "path/lost_replies.h"
#include "wire/frames.h"

namespace taketurns {

/// Finds out whether the network drops or polices replies because of their DSCP. A silence or lost replies only start a
/// trial, in which the responder sends marked and plain echoes by turns. Any other fault loses both kinds alike.
/// Each frame draws only a few echoes, and more are asked for only while the plain ones get further ahead.
class ReplyMark {
 public:
  explicit ReplyMark(RetryBudget& budget) : budget_(budget) {}

  /// These return the frame that is due, if any. A policer's bucket is empty just after it has dropped a reply.
  std::optional<MarkTrial> on_reply(PacketNumber number, Time now, Duration patience);
  std::optional<MarkTrial> on_request(Duration unanswered_for, Duration reply_time);
  /// Only an Ack ends a silence.
  void on_ack() { silence_at_trial_ = {}; }
  /// It returns MarkTrial::kFailed once, when the mark is found to be at fault.
  std::optional<MarkTrial> on_echo(const MarkEcho& echo);

 private:
  MarkTrial next_frame();

  RetryBudget& budget_;
  LostReplies lost_replies_;
  bool has_lost_replies_ = false;
  Time next_trial_ = Time::min();
  Duration silence_at_trial_{};
  uint32_t trial_ = MarkTrial::kFailed;
  int lead_of_plain_ = 0;
  int greatest_lead_ = 0;
  bool has_failed_ = false;
};

}  // namespace taketurns
