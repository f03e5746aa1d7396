#include "workload/liveness_check.h"

#include <algorithm>

namespace taketurns {
namespace {

constexpr Duration kMinSlack = std::chrono::milliseconds(250);
/// A check and its answer cross the job four times at most.
constexpr int kCrossings = 4;
/// On a network that never answers promptly, the job must still go on.
constexpr int kMaxChecks = 3;

Duration longest_path_delay(const Scenario& scenario, const Job& job) {
  Duration longest{};
  for (const Flow& flow : job.flows) longest = std::max(longest, scenario.delay_along(flow.route));
  return longest;
}

}  // namespace

LivenessCheck::LivenessCheck(const Scenario& scenario, const Job& job, Barrier& barrier, Duration now)
    : barrier_(barrier),
      slack_(kMinSlack + kCrossings * longest_path_delay(scenario, job)),
      on_time_by_(now <= job.start ? job.start + slack_ : Duration::min()) {}

std::optional<Duration> LivenessCheck::on_compute(Duration now, Duration ready) {
  checks_ = 0;
  hand_over_by_ = on_time_by_ + (ready - now);
  return now > on_time_by_ ? std::optional(ready - slack_ / 2) : std::nullopt;
}

void LivenessCheck::begin(Duration now) {
  ++checks_;
  checked_at_ = now;
  barrier_.check_liveness(now);
}

bool LivenessCheck::allows_hand_over(Duration now) {
  if (now <= hand_over_by_) return true;
  const bool is_stale = now - checked_at_ > slack_ && barrier_.is_liveness_confirmed(checked_at_);
  if (checks_ == 0 || (is_stale && checks_ < kMaxChecks)) begin(now);
  return barrier_.is_liveness_confirmed(checked_at_);
}

void LivenessCheck::on_hand_over(Duration now, const Step& step) { on_time_by_ = now + step.equal_share + slack_; }

}  // namespace taketurns
