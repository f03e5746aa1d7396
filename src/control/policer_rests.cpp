#include "control/policer_rests.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace taketurns {
namespace {

// A flow rests once it has sent for this long. A pause makes up for this many times its length.
constexpr Seconds kRestless{0.3};
constexpr double kPauseWorth = 4;
// Beside a trial this long and of so many packets, a host's batches and stalls are small.
constexpr Duration kTrial = std::chrono::milliseconds(40);
constexpr double kTrialPackets = 96;
// A trial may have been shared, so the next may go this many times as fast, and one lowers the rate by at most this.
constexpr double kTrialPace = 2;
constexpr double kKeptByTrial = 0.98;
// Behind a policer it loses more than this part within this time. If not, the rate was measured during another fault.
constexpr double kLeastTrialLoss = 0.05;
constexpr Duration kLongestTrial = std::chrono::milliseconds(200);
// TCP that has lost all sends nothing for 200 ms, and then for twice that. A rest outlasts both.
constexpr Duration kRest = std::chrono::milliseconds(700);
// Each trial costs TCP another timeout, so a rest goes on while there are losses, for up to this long.
constexpr Duration kLongestRest = std::chrono::seconds(3);
// The flow keeps this part of the rate, or the second once a loss shows another sender. With less, it could be late.
constexpr double kRestingPart = 0.95;
constexpr double kSharingPart = 0.68;

}  // namespace

void PolicerRests::on_resume(Time now) {
  sent_for_ = std::max(sent_for_ - kPauseWorth * Seconds(now - std::exchange(last_sent_, now)), Seconds{});
  if (sent_for_ >= kRestless) return;
  rests_until_ = Time::min();
  trial_ = {};
}

void PolicerRests::on_delivered(double packets, Time sent) {
  if (sent > trial_.began) trial_.delivered += packets;
  if (sent > last_sent_)
    sent_for_ = std::min<Seconds>(sent_for_ + (sent - std::exchange(last_sent_, sent)), 2 * kRestless);
}

void PolicerRests::on_lost(double packets, Time sent) {
  if (sent < rests_until_) {
    // The trial has left the bucket empty, so the first losses may be the flow's own.
    if (sent <= rests_from_ + kTrial) return;
    shares_until_ = sent + 2 * kRest;  // TCP can take the spare tokens for a while without causing a loss.
    rests_until_ = std::min(shares_until_, rests_from_ + kLongestRest);
    return;
  }
  trial_.began = std::min(trial_.began, sent);
  trial_.lost += packets;
  const Duration length = last_sent_ - trial_.began;
  if (length < kTrial || trial_.delivered < kTrialPackets) return;
  const Trial trial = std::exchange(trial_, {});
  if (trial.lost < kLeastTrialLoss * trial.delivered) return;
  if (sent_for_ >= kRestless) {
    rests_from_ = last_sent_;
    rests_until_ = last_sent_ + kRest;
    rate_ *= kKeptByTrial;
  }
  rate_ = std::max(rate_, trial.delivered / to_seconds(length));
}

double PolicerRests::limit() const {
  if (last_sent_ >= rests_until_ + kLongestTrial) return std::numeric_limits<double>::infinity();
  return rate_ * (last_sent_ >= rests_until_ ? kTrialPace : last_sent_ < shares_until_ ? kSharingPart : kRestingPart);
}

}  // namespace taketurns
