#include "control/guarded.h"

#include <algorithm>
#include <cmath>

#include "control/guard_names.h"

namespace taketurns {
namespace {

constexpr double kProbesPerDrain = 8;

}  // namespace

Guarded::Guarded(const FlowSetup& setup, std::unique_ptr<Controller> inner, Law& law)
    : LawWrapper(std::move(inner), law), params_(setup.params), knows_rate_(setup.nic_rate_is_stated), guard_(setup) {}

void Guarded::on_resume(const FlowSample& flow, Duration pause) {
  inner().on_resume(flow, pause);
  guard_.on_resume();
  follow_own_rate(flow);
  overrule();
}

void Guarded::on_sample(const FlowSample& flow) {
  inner().on_sample(flow);
  if (!flow.is_active) return;
  follow_own_rate(flow);
  if (!guard_.drains().is_draining()) drain_part_ = std::min(1.0, law().share() / law().rate());
  if (guard_.state() == Guard::State::competing) drain_part_ = own_rate_ * guard_.share() / law().rate();
  guard_.on_burst(flow.burst_number);
  const Guard::Finding finding = guard_.on_sample(sample_of(flow));
  if (finding == Guard::Finding::only_taketurns_flows) law().doubt_nic_rate();
  if (finding == Guard::Finding::longer_route) {
    route_has_grown_ = true;
    law().adopt_route();
  }
  overrule();
}

// Beside competing traffic, all that the flow has measured is its share.
void Guarded::follow_own_rate(const FlowSample& flow) {
  const PeakRate& peak = gauge().peak();
  const Rate by_share = guard_.suspicion().is_strong() ? peak.measured() / params_.claim_share : Rate();
  const Rate of_nic = peak.limit() / flow.busy_flows;
  own_rate_ = knows_rate_ && !guard_.has_seen_link()
                  ? of_nic
                  : std::min(std::max({peak.recent(), peak.best() / flow.busy_flows, by_share}), of_nic);
  bid_part_ = flow.bid_part;
}

GuardSample Guarded::sample_of(const FlowSample& flow) {
  const FlowGauge& path = gauge();
  // A fast flow that TCP starves measures a low rate. By that rate, TCP's whole queue would count as short.
  Rate best = std::max(path.peak().best(), link_rate());
  if (flow.is_split()) best = std::min(best / flow.nic_part, path.peak().limit());
  const double scale = std::pow(Rate::bits_per_second(1e9) / best, 1 / params_.steepness);
  const Seconds level = path.is_fast() ? params_.fast_guard_level : params_.guard_level * law().level() * scale;
  return {.sent = path.last_sent(),
          .now = flow.now,
          .elapsed = path.elapsed(),
          .served = std::exchange(received_, {}) / own_rate_,
          .queue = path.queue(),
          .rest = path.rest(),
          .level = std::min(level, (path.is_fast() ? params_.knee : 2 * params_.max_guard_level) * path.buffer()),
          .noise = path.noise(),
          .slack = std::max<Seconds>(path.least_rest() - flow.path.min_round_trip, {}),
          .solo_time = flow.burst ? Seconds(std::max(flow.burst->size, flow.packet) / own_rate_) : kReferenceBurst,
          .measured = path.peak().best() / own_rate_,
          .loss = loss_.part(),
          .is_fast = path.is_fast()};
}

void Guarded::overrule() {
  Law::Overrides& overrides = law().overrides();
  overrides.is_held = guard_.drains().distorts_queue();
  overrides.is_suspicious = !guard_.suspicion().is_slight();
  overrides.has_competitor = guard_.suspicion().is_strong();
  overrides.claim = own_rate_ * (guard_.claim() * bid_part_);
  overrides.lift = guard_.lift();
  overrides.lifted_rate = link_rate();
}

void Guarded::on_received(Bytes size, Time sent, Time now) {
  received_ += size;
  loss_.on_received(size / std::max(gauge().packet(), Bytes(1)));
  inner().on_received(size, sent, now);
}

void Guarded::on_lost(Bytes size, Time sent, Time now) {
  loss_.on_lost();
  if (gauge().met_queue(sent)) guard_.on_lost(size / own_rate_, now);
  inner().on_lost(size, sent, now);
}

Allowance Guarded::allowance(Time now) const {
  Allowance allowance = inner().allowance(now);
  if (guard_.drains().is_draining()) {
    drain(allowance);
  } else if (guard_.state() != Guard::State::yielding) {
    claim(allowance);
  }
  return allowance;
}

// The flow keeps its share with a window for an empty path. The less of the round trip the queue is, the less it must
// hold back to empty it.
void Guarded::drain(Allowance& allowance) const {
  const DrainCycle& drains = guard_.drains();
  const Seconds queue = drains.entry_queue();
  const Seconds rest = gauge().rest();
  const double held_back = drains.is_empty() ? 0 : params_.drain_depth * (queue / (queue + rest));
  const Seconds in_flight = rest - params_.drain_depth * std::min(rest, queue);
  // Any window lets one packet go, and one from each of a large crowd fills a buffer. So such flows keep theirs by
  // pacing.
  const bool is_in_crowd = gauge().peak().best() * in_flight < gauge().packet() && !drains.is_empty();
  const Rate share = law().rate() * drain_part_;
  allowance.window = share * in_flight + Bytes(1);
  allowance.rate = share * std::min(1 - held_back, is_in_crowd ? in_flight / gauge().round_trip() : 1);
  allowance.probe_interval = law().probe_interval(kProbesPerDrain);
  allowance.is_uncontended = false;
  allowance.is_draining = true;
}

void Guarded::claim(Allowance& allowance) const {
  const Seconds claim = guard_.claim() * bid_part_;
  const Rate pace = own_rate_ * std::min(claim / gauge().round_trip(), params_.max_claim_pace * guard_.link());
  allowance.window = std::max(allowance.window, own_rate_ * claim * params_.claim_window);
  allowance.rate = std::max(allowance.rate, pace);
  allowance.is_uncontended = false;
}

ControllerStatus Guarded::status() const { return {.guard = to_string(guard_.state())}; }

}  // namespace taketurns
