#pragma once

#include "control/contest.h"
#include "control/controller.h"
#include "control/departures.h"
#include "control/last_burst.h"
#include "control/loss_floor.h"
#include "control/loss_gauge.h"
#include "control/path_noise.h"
#include "control/peak_rate.h"
#include "control/short_buffer.h"
#include "control/unmet_limits.h"

namespace taketurns {

/// Turns a flow's Share and the queue that it meets into a rate, on every path: rate = weight / queue^steepness.
///
/// On a quiet path the curve is fixed, so the flows on a link keep the ratio of their weights, however many they are.
/// On a noisy one its level is a multiple of the noise.
///
/// The flow measures the rate at which its bytes leave the queue. Those shares add up to the link's rate, so the loop
/// cannot wind up. From its share the flow predicts the queue that its next packet will meet, and paces so as to close
/// the gap to its target. Only one-way delays enter, so a queue on the way back does not move the pace.
class RateLaw final : public Controller {
 public:
  explicit RateLaw(const FlowSetup& setup);

  void on_resume(const FlowSample& flow, Duration pause) override;
  void on_ack(const AckEvent& ack) override;
  void on_receiver_overflow(Time now) override;
  void on_nic_rate(Rate rate) override { limit_ = rate.bytes_per_second(); }
  Allowance allowance(Time now) const override;
  double weight() const override;
  bool take_route_change() override { return contest_.take_route_change(); }
  ControllerStatus status() const override;

 private:
  // Times are in seconds since the last pause, sizes in bytes and rates in bytes a second.

  void begin(const FlowSample& flow, Duration pause);
  void forget_unmet_limits();
  void open(const FlowSample& flow);
  void on_timing(const FlowSample& flow, const PathEstimate& path);
  void on_outcome(const Outcome& packets, Time now);
  double log_weight() const;
  double peak() const { return best_.get(); }
  double link() const;
  double reach() const;
  double quiet_level() const;
  double level() const;
  double delay_of(const PathEstimate& path) const;
  bool holds_price() const;
  bool is_patient(const FlowSample& flow) const;
  bool has_lost_its_start() const { return burst_number_ <= 1 && has_lost_ && !losses_.policer(); }
  void follow_departures(double elapsed, double lag);
  void measure_peak(const PathEstimate& path);
  double ceiling() const;
  double least_share(const FlowSample& flow) const;
  double reopening() const;
  double shift(const FlowSample& flow, double target) const;
  double contested(double pace) const;
  double restrained(double growth) const;
  double wariness() const;
  double growth_while_empty(const FlowSample& flow, double target, double trips);

  const Params& params_;
  // A modest opening favours the burst that came first, even at equal weights. So `fair` has none.
  const bool takes_turns_;
  double limit_;
  LastBurst last_burst_;
  PeakRate best_;
  Departures departures_;
  PathNoise noise_;
  LossGauge losses_;
  LossFloor loss_floor_;
  ShortBuffer short_buffer_;
  UnmetLimits limits_;
  Contest contest_;
  double packet_ = 0;
  Time resumed_;
  Time heard_;      // The latest timing or delivery, or the end of a pause.
  Time contended_;  // The latest timing with a queue, or the end of a pause.
  Time makes_room_until_ = Time::min();
  Time counts_losses_from_ = Time::min();
  uint64_t burst_number_ = 0;
  double part_ = 1;  // Flows that divide one bid also divide a link and a first window.
  double grain_ = 0;
  double bridge_ = 0;  // For how long the flow keeps its pace without a reply.

  double share_ = 0;
  double undrained_ = 0;  // That, before a drain had emptied the queue.
  double pace_ = 0;
  double delivered_ = 0;  // In about the last round trip.
  double usual_ = 0;      // The rate with which the last burst says to open.

  double urgency_ = 0;  // The logarithm of the flow's weight, by its Share.
  double cut_ = 0;      // What loss has taken from that.
  double last_loss_ = 0;
  double recent_loss_ = 0;    // In windows.
  double lost_in_a_row_ = 0;  // In packets, since a full one came through.
  double target_ = 0;
  double queue_ = 0;
  double price_ = 0;  // The queue over several round trips.
  double trip_ = 0;
  double least_trip_ = 0;
  // These count round trips:
  double age_ = 0;          // since the pause,
  double empty_trips_ = 0;  // with a queue far below the target,
  double bare_trips_ = 0;   // and with none at all.
  bool has_price_ = false;
  bool is_uncontended_ = false;
  bool is_starting_ = true;

  double blind_ = 100e3;  // The most that a small burst sends at once,
  double opening_ = 0;    // and the rate for that.
  double last_size_ = 0;
  bool has_lost_ = false;
  bool is_measured_ = false;  // A burst has been long enough to show the peak, or has met a queue at it.
};

}  // namespace taketurns
