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
// If the path loses 30% of all packets, the plain echoes get this far ahead in under one trial of 100,000.
constexpr int kTellingLead = 14;
// A busy host loses replies for as long as it is busy.
constexpr int kPatiencesBetweenTrials = 16;

}  // namespace

std::optional<MarkTrial> ReplyMark::on_reply(PacketNumber number, Time now, Duration patience) {
  const bool follows_a_gap = number > lost_replies_.next();
  const Time next_trial = now + kTrialInterval + kPatiencesBetweenTrials * patience;
  has_lost_replies_ |= lost_replies_.on_reply(number, now);
  if (silence_at_trial_ > Duration{}) next_trial_ = next_trial;  // This may be an echo of that trial.
  if (!has_lost_replies_ || !follows_a_gap || now < next_trial_ || !budget_.take_trial()) return std::nullopt;
  has_lost_replies_ = false;
  next_trial_ = next_trial;
  return next_frame();
}

std::optional<MarkTrial> ReplyMark::on_request(Duration unanswered_for, Duration reply_time) {
  const Duration usual = kSilenceBeforeTrial + 2 * std::min(reply_time, kLongestReplyTime);
  if (unanswered_for < std::max(usual, 2 * silence_at_trial_) || !budget_.take_trial()) return std::nullopt;
  // One silence has one trial, which takes several round trips.
  const bool goes_on = std::exchange(silence_at_trial_, unanswered_for) > Duration{} && !has_failed_;
  return goes_on ? MarkTrial{trial_} : next_frame();
}

MarkTrial ReplyMark::next_frame() {
  lead_of_plain_ = greatest_lead_ = 0;
  return {has_failed_ ? MarkTrial::kFailed : ++trial_};
}

std::optional<MarkTrial> ReplyMark::on_echo(const MarkEcho& echo) {
  if (has_failed_ || echo.trial != trial_) return std::nullopt;
  lead_of_plain_ += echo.is_marked ? -1 : 1;
  if (lead_of_plain_ <= greatest_lead_) return std::nullopt;
  greatest_lead_ = lead_of_plain_;
  has_failed_ = lead_of_plain_ >= kTellingLead;
  if (has_failed_) budget_.on_fault_found();
  return MarkTrial{has_failed_ ? MarkTrial::kFailed : trial_};
}

}  // namespace taketurns
