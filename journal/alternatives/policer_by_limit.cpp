// A policer's limit, cut in proportion to the loss. K(NAME, VALUE) is a constant that the environment could override.
#pragma once

#include <optional>

#include "control/params.h"

namespace taketurns {

/// Tells the three causes of loss apart. A buffer overflows only behind its longest queue. A policer needs no queue,
/// and slowing down cures its loss. A bad cable loses the same part behind any queue and at any rate.
///
/// Sizes are in packets, times in seconds and rates in packets a second.
class LossGauge {
 public:
  /// What the flow meets, as of its latest timing.
  struct Path {
    double queue = 0;
    double level = 0;  ///< The queue that a flow of weight 1 would hold by itself.
    double trip = 0;
    double peak = 0;
    double weight = 1;
  };

  explicit LossGauge(const Params& params) : params_(params) {}

  void on_resume(Time now) { restart(now); }
  void on_timing(const Path& path, double elapsed);
  void on_delivered(double packets, Time sent, Time now);
  /// Returns how many of the packets a bad cable does not explain.
  double on_lost(double packets, Time sent);
  /// A socket's queue is no part of the path's delay, so its overflow would look like a policer's loss.
  void on_receiver_overflow(Time now) { restart(now); }

  /// The most to send at, if a policer is known or suspected.
  std::optional<double> limit() const { return limit_; }
  /// The part of the packets that a bad cable loses.
  double cable_loss() const { return cable_; }

 private:
  /// The packets that were sent from one time on.
  struct Span {
    Time began = Time::min();
    Time first_sent = kNever;
    Time last_sent = Time::min();
    double delivered = 0;
    double lost = 0;
    double longest_queue = 0;

    double packets() const { return delivered + lost; }
  };

  void restart(Time now) { span_ = {.began = now}; }
  void judge(Time now);
  double span_time() const;

  const Params& params_;
  Path path_;
  double top_ = 0;  // About the longest recent queue.
  Span span_;

  double cable_ = 0;
  double cable_packets_ = 0;  // On which that rests.
  double excused_ = 0;        // The losses that it would still explain.

  std::optional<double> limit_;
  double clean_for_ = 0;  // Since the limit last fell, in spans at the peak rate.
  double first_limit_ = 0, limited_for_ = 0, tested_ = 0, light_ = 0;
  Span slowed_;           // The sum of the spans that followed those.
};

}  // namespace taketurns
#include "control/loss_gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include "control/knob.h"

namespace taketurns {

void LossGauge::on_timing(const Path& path, double elapsed) {
  path_ = path;
  top_ = std::max(path.queue, top_ * (1 - elapsed / path.trip / K(TOPT, 2000)));
  span_.longest_queue = std::max(span_.longest_queue, path.queue);
  if (!limit_ || path.peak == 0) return;
  const double spans = elapsed / span_time();
  clean_for_ += spans;
  limited_for_ += elapsed;
  const double lack = std::pow(std::clamp(path.weight, 1 / K(PW, 20), K(PW, 20)) * path.peak / *limit_, K(PA, 0.5));
  *limit_ *= 1 + std::min(K(PG, 0.01) * (1 + clean_for_ / K(CA, 2)) * lack, 0.5) * spans;
  if (*limit_ > 2 * path.peak || limited_for_ > K(PL, 2)) limit_.reset();
}

double LossGauge::span_time() const { return std::max(path_.trip, K(SPAN, 48) / path_.peak); }

void LossGauge::on_delivered(double packets, Time sent, Time now) {
  const double part = K(CM, 1.3) * cable_ / (1 - cable_);
  excused_ = std::min(excused_ + part * packets, K(CB, 4) * std::min(1.0, 200 * cable_) + part * path_.peak * path_.trip);
  if (sent < span_.began) return;
  span_.delivered += packets;
  span_.first_sent = std::min(span_.first_sent, sent);
  span_.last_sent = std::max(span_.last_sent, sent);
  if (span_.packets() >= K(SPAN, 48) && to_seconds(span_.last_sent - span_.first_sent) >= K(ST, 0.5) * path_.trip) judge(now);
}

double LossGauge::on_lost(double packets, Time sent) {
  const double excused = std::min(packets, excused_);
  excused_ -= excused;
  if (sent < span_.began) return packets - excused;
  span_.lost += packets;
  if (limit_ && excused < packets) {
    *limit_ *= std::exp(-std::min(K(PK, 2) * (packets - excused) / (*limit_ * span_time()), K(PC, 0.2)));
    *limit_ = std::max(*limit_, first_limit_ / K(PF, 8));
    clean_for_ = 0;
  }
  return packets - excused;
}

void LossGauge::judge(Time now) {
  const Span span = std::exchange(span_, {.began = span_.began});
  const double loss = span.lost / span.packets();
  const double error = 3 * std::sqrt(cable_ / span.packets());
  const bool has_queue = span.longest_queue > K(NQ, 0.5) * path_.level;
  const bool is_heavy = !has_queue && loss > cable_ + error + K(HL, 0.1);
  if (is_heavy) limited_for_ = 0;
  if (is_heavy && !limit_) {
    limit_ = first_limit_ = K(PM, 0.9) * span.delivered / to_seconds(span.last_sent - span.first_sent) / (1 - cable_);
    clean_for_ = 0;
    slowed_ = {};
    restart(now);
  } else if (limit_ && !has_queue && *limit_ < first_limit_ / K(PV, 2) && loss > K(HL2, 0.06) + cable_) {
    slowed_.delivered += span.delivered;
    slowed_.lost += span.lost;
    if (slowed_.packets() < K(CUTS, 3) * K(SPAN, 48)) return;
    cable_ = tested_ = std::min(slowed_.lost / slowed_.packets(), 0.5);
    cable_packets_ = slowed_.packets();
    limit_.reset();
  } else if (span.longest_queue < K(SQ, 0.5) * top_ || !has_queue) {
    slowed_ = {};
    if (loss < cable_ - error) cable_packets_ = tested_ = 0;
    cable_packets_ = std::min(cable_packets_ + span.packets(), K(CN, 2000) + span.packets());
    cable_ += span.packets() / (cable_packets_ + K(C0, 50)) * (loss - cable_);
    if (limit_ && !tested_) cable_ = std::min(cable_, light_); else light_ = cable_;
    cable_ = std::min(cable_, std::max(K(TM, 1.2) * tested_, K(CL, 0.1)));
  }
}

}  // namespace taketurns
