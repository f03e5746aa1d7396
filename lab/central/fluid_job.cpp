#include "central/fluid_job.h"

#include <algorithm>

namespace taketurns::central {

void Transfer::drain(TimeStep step) {
  if (!is_active(step)) return;
  const Duration from = std::max(step.from, start);
  const double carried = rate.bytes_per_second() * to_seconds(step.until - from);
  if (carried >= left) end = from + from_seconds(left / rate.bytes_per_second());
  left = std::max(left - carried, 0.0);
}

double part_left(std::span<const Transfer> transfers) {
  double most = 0;
  for (const Transfer& transfer : transfers) most = std::max(most, transfer.left / transfer.size);
  return most;
}

Duration last_end(std::span<const Transfer> transfers) {
  return std::ranges::max_element(transfers, {}, &Transfer::end)->end;
}

FluidJob::FluidJob(const Scenario& scenario, JobId id, IdealRouting& routing)
    : job_(scenario.jobs[id]),
      draws_(scenario, job_),
      outages_(outages_of(scenario, routing, job_)),
      down_until_(job_.start),
      burst_{.job = id, .compute_start = job_.start} {
  for (const Flow& flow : job_.flows) links_.push_back(routing.possible(flow));
  compute_from(job_.start);
}

bool FluidJob::begin(TimeStep step) {
  for (; next_outage_ < outages_.size() && outages_[next_outage_].event->at <= step.from; ++next_outage_) {
    give_up(step.from);
    down_until_ = std::max(down_until_, std::min(outages_[next_outage_].until, job_.stop));
    compute_from(down_until_);
  }
  if (!transfers_.empty() || computed_at_ >= step.until) return false;
  for (size_t index = 0; index < links_.size(); ++index) {
    const Flow& flow = job_.flows[index];
    const auto size = static_cast<double>(flow.share_of(present_step().burst).count());
    transfers_.push_back({&links_[index], computed_at_ + draws_.lateness(bursts_done_, flow.source), size, size});
  }
  return true;
}

void FluidJob::end(TimeStep step) {
  for (Transfer& transfer : transfers_) transfer.drain(step);
  if (transfers_.empty() || part_left(transfers_) > 0) return;
  const Duration time = last_end(transfers_);
  close_burst(time, true);
  ++bursts_done_;
  compute_from(time);
}

void FluidJob::give_up(Duration time) {
  if (!transfers_.empty()) close_burst(std::max(time, burst_.start), false);
}

void FluidJob::compute_from(Duration time) {
  burst_.step = bursts_done_ % job_.steps.size();
  burst_.start = computed_at_ = time + draws_.compute_time(bursts_done_);
  for (const Flow& flow : job_.flows) {
    burst_.start = std::max(burst_.start, computed_at_ + draws_.lateness(bursts_done_, flow.source));
  }
  if (burst_.start >= job_.stop) computed_at_ = kForever;
}

void FluidJob::close_burst(Duration time, bool is_whole) {
  burst_.end = time;
  burst_.ok = is_whole;
  record_.push_back(burst_);
  ++burst_.iteration;
  burst_.compute_start = time;
  transfers_.clear();
}

}  // namespace taketurns::central
