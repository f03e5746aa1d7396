#include "path/reply_mark.h"

#include <algorithm>

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// A busy host is often silent for less.
constexpr Duration kSilenceBeforeTrial = 50ms;
// A pause of the peer can stretch the expected reply time to many seconds.
constexpr Duration kLongestReplyTime = 200ms;
constexpr Duration kTrialInterval = 1s;
// If the path loses 30% of all packets, the plain echoes get this far ahead in one trial of 900.
constexpr int kTellingLead = MarkTrial::kPairs * 3 / 4;

}  // namespace

std::optional<MarkTrial> ReplyMark::on_reply(PacketNumber number, Time now) {
  const bool follows_a_gap = number > lost_replies_.next();
  has_lost_replies_ |= lost_replies_.on_reply(number, now);
  if (silence_at_trial_ > Duration{}) next_trial_ = now + kTrialInterval;  // This may be an echo of that trial.
  silence_at_trial_ = {};
  if (!has_lost_replies_ || !follows_a_gap || now < next_trial_) return std::nullopt;
  has_lost_replies_ = false;
  next_trial_ = now + kTrialInterval;
  return next_frame();
}

std::optional<MarkTrial> ReplyMark::on_request(Duration unanswered_for, Duration reply_time) {
  const Duration usual = kSilenceBeforeTrial + 2 * std::min(reply_time, kLongestReplyTime);
  if (unanswered_for < std::max(usual, 2 * silence_at_trial_)) return std::nullopt;
  silence_at_trial_ = unanswered_for;
  return next_frame();
}

MarkTrial ReplyMark::next_frame() {
  lead_of_plain_ = 0;
  return {has_failed_ ? MarkTrial::kFailed : ++trial_};
}

bool ReplyMark::on_echo(const MarkEcho& echo) {
  if (has_failed_ || echo.trial != trial_) return false;
  lead_of_plain_ += echo.is_marked ? -1 : 1;
  return has_failed_ = lead_of_plain_ >= kTellingLead;
}

}  // namespace taketurns
