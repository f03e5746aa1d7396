#include "control/bid.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {

Bid::Bid(const FlowSetup& setup)
    : params_(setup.params), is_flat_(setup.policy == Policy::fair), burst_weight_(params_, setup.trunks()) {}

void Bid::on_sample(const FlowSample& flow, const FlowGauge& gauge, Rate unit, double loss) {
  if (!moves(flow)) {
    weight_ = params_.flat_weight;
    floor_ = params_.flat_floor * weight_;
    opening_.end();
  } else {
    follow_burst(flow, gauge, unit, loss);
  }
  weight_ *= flow.bid_part;
  floor_ *= flow.bid_part;
}

// Solo times go by what the flow has measured, so a faster NIC buys nothing.
void Bid::follow_burst(const FlowSample& flow, const FlowGauge& gauge, Rate unit, double loss) {
  const BurstProgress& burst = *flow.burst;
  const Rate best = std::min(gauge.peak().alone(), gauge.peak().limit() * flow.nic_part);
  const Rate due =
      std::min({best, std::max(gauge.peak().recent(), best / flow.busy_flows), gauge.peak().limit() / flow.busy_flows});
  const Bytes size = std::max(burst.size, flow.packet);
  const double own = burst.delivered / size;
  const double done = std::min(burst.slowest, own);
  const Bytes unheard = due * (params_.news_trips * flow.path.smoothed_round_trip);
  // A burst that hardly outlasts a round trip is near its end from the start.
  const Bytes in_flight = due * flow.path.min_round_trip;
  BurstPosition position{.solo_time = size / best,
                         .done = 1 - (1 - done) * (size / (size + in_flight)),
                         .lead = (own - done) * (size / (size + unheard)),
                         .age = due * burst.age / size};
  if (burst.overlapped) position = {.solo_time = 2 * kReferenceBurst};
  // In a crowd every flow is far behind its solo time, and floors that all rose would undo the order. So time counts
  // only as far as a flow with a great weight would keep its pace.
  const double patience = gauge.has_computed() && !burst.overlapped ? BurstWeight::patience(position.solo_time) : 0;
  floor_ = burst_weight_.floor(std::max(0.0, position.age - due * excused_ / size), own, patience);
  // A crowd's floors can fill a short buffer, and leave its weights no room to set an order. A flow that is ahead of
  // its job then gives way, which costs the job nothing.
  last_even_ = own <= burst.slowest ? own : std::min(last_even_, done);
  const bool laggard_stands = done - last_even_ < params_.unrelated_pace * (own - last_even_);
  if (position.lead < params_.unrelated_lead || !laggard_stands) {
    const double penalty = params_.floor_lead_penalty * position.lead * std::min(1.0, loss / params_.full_buffer_loss);
    floor_ *= std::max(std::exp(-penalty), params_.least_floor);
  }
  excused_ += gauge.elapsed() * std::max(0.0, 1 - params_.crowd_weight * burst_weight_.path() * (unit / due));

  if (const std::optional<BurstProgress> opening = opening_.follow(burst, flow.backlog)) {
    // A short run would need much of its time to speed up again, so it does not yield first.
    const double age = due * opening->age / opening->size + (burst.short_run ? params_.max_time_lost : 0);
    floor_ = std::max(floor_, params_.opening_floor * burst_weight_.floor(age, opening->fraction()));
  }
  weight_ = std::max(burst_weight_.spend(position, gauge.elapsed()), floor_);
}

}  // namespace taketurns
