// Which events take a flow or a job down.
#pragma once

#include <vector>

#include "scenario/ideal_routing.h"
#include "workload/record.h"

namespace taketurns {

/// Times in a record count as equal when they are this close.
inline constexpr Duration kRounding = std::chrono::milliseconds(1);
/// What real processes are given to be stopped and to run, beyond the second within which a stall must show.
inline constexpr Duration kStallAllowance = std::chrono::milliseconds(250);
/// What a job is given to get going again after a repair.
inline constexpr Duration kRecoveryTime = std::chrono::seconds(5);
/// What a job is given under ECMP to notice that a path other than its fixed route has failed, or is back.
inline constexpr Duration kDetourTime = std::chrono::seconds(1);

/// How much longer or shorter than `time` a worker may wait, because the scenario makes its clock drift.
inline Duration drift_over(const Scenario& scenario, Duration time) {
  const double drift = scenario.noise.clock_drift_ppm * 1e-6;
  return from_seconds(to_seconds(time) * drift / (1 - drift));
}

/// How long the scenario's noise can hold up a worker or its packet. One exponential draw in 1,000 is over 7 means.
inline Duration longest_hold_up(const Scenario& scenario) {
  const HostNoiseModel& noise = scenario.noise;
  return noise.longest_absence + noise.wake_up + noise.interrupt_period + noise.replayed.longest() +
         7 * (noise.timer_lateness + noise.delay_jitter);
}

inline Duration end_of(const Event& event) { return event.until.value_or(kForever); }
/// The share of packets that a degraded link loses or corrupts.
inline double loss_share(const Event& event) { return event.impairment.loss + event.impairment.corrupt; }
/// Nothing gets through what it hits, which may be one direction of a link.
bool stops_every_packet(const Event& event);

/// Anything but a lightly degraded link.
bool is_outage(const Event& event);

bool hits_worker(const Event& event, WorkerId worker);
/// Whether an event has the worker dead at some time from `from` to `to`.
bool is_killed_between(const Scenario& scenario, WorkerId worker, Duration from, Duration to);

/// A stretch in which an event excuses one job.
struct Outage {
  const Event* event = nullptr;
  Duration until{};
  bool cuts_off = false;  ///< With the others in force, it leaves one of the job's flows, or its barrier, no path.
  bool is_total = false;  ///< It cuts a flow off by itself, for every packet and in both directions.

  bool overlaps(const Burst& burst) const { return event->at <= burst.end && burst.compute_start < until + kRounding; }
};

/// Whether the fabric has the bypass of Scenario::route_or_bypass(), which serves only fixed routing.
enum class Bypass : uint8_t { present, absent };

/// In order of time: the outages of the job's own workers and fixed routes, those that leave its barrier no path, and
/// the onset of those on the other paths of either.
std::vector<Outage> outages_of(const Scenario& scenario, IdealRouting& routing, const Job& job,
                               Bypass bypass = Bypass::present);

}  // namespace taketurns
