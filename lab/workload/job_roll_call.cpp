#include "workload/job_roll_call.h"

#include <algorithm>

namespace taketurns {
namespace {

constexpr Duration kLeastSlack = std::chrono::milliseconds(250);
/// A call and its answer cross the job four times at most.
constexpr int kCrossings = 4;
/// On a network that never answers promptly, the job must still go on.
constexpr int kMostCalls = 3;

Duration longest_path_delay(const Scenario& scenario, const Job& job) {
  size_t links = 0;
  for (const Flow& flow : job.flows) links = std::max(links, flow.route.size());
  return static_cast<int64_t>(links) * scenario.delay;
}

}  // namespace

JobRollCall::JobRollCall(const Scenario& scenario, const Job& job, Barrier& barrier, Duration now)
    : barrier_(barrier),
      slack_(kLeastSlack + kCrossings * longest_path_delay(scenario, job)),
      on_time_by_(now <= job.start ? job.start + slack_ : Duration::min()) {}

std::optional<Duration> JobRollCall::on_compute(Duration now, Duration ready) {
  calls_ = 0;
  hand_over_by_ = on_time_by_ + (ready - now);
  return now > on_time_by_ ? std::optional(ready - slack_ / 2) : std::nullopt;
}

void JobRollCall::call(Duration now) {
  ++calls_;
  called_ = now;
  barrier_.call_roll(now);
}

bool JobRollCall::allows_hand_over(Duration now) {
  if (now <= hand_over_by_) return true;
  const bool is_stale = now - called_ > slack_ && barrier_.is_roll_answered(called_);
  if (calls_ == 0 || (is_stale && calls_ < kMostCalls)) call(now);
  return barrier_.is_roll_answered(called_);
}

void JobRollCall::on_hand_over(Duration now, const Step& step) { on_time_by_ = now + step.equal_share + slack_; }

}  // namespace taketurns
