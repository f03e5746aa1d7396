#include "control/loss_gauge.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

// A flow has slowed down if it delivers less than this part of a policer's rate, or is near its least rate.
constexpr double kSlowedPart = 0.33;
constexpr double kSlowedRate = 1.7 * Policer::kLeastRate;
// A flow that loses more is being locked out by a policer's other users.
constexpr double kWorstCable = 0.36;

}  // namespace

void LossGauge::restart(Time now) {
  span_ = {.began = now};
  if (policer_) policer_->on_resume();
  if (rests_) rests_->on_resume(now);
}

void LossGauge::acquit() {
  policer_.reset();
  tested_.reset();
  cable_ = cable_packets_ = 0;
}

void LossGauge::forget_heavy_loss() {
  if (tested_) acquit();
  policer_.reset();
  rests_.reset();
}

void LossGauge::on_queue(Seconds queue, Seconds level, Seconds trip, Seconds elapsed) {
  level_ = level;
  queue_ = queue;
  trip_ = trip;
  top_ = std::max(queue, top_ * (1 - elapsed / trip / params_.loss_memory));
  span_.longest_queue = std::max(span_.longest_queue, queue);
  span_.shortest_queue = std::min(span_.shortest_queue, queue);
  calm_for_ += elapsed;
  if (calm_for_ <= params_.policer_memory) return;
  policer_.reset();
  rests_.reset();
}

// A cable's losses come at random, so it is excused a third more than its mean, and a few in a row.
void LossGauge::on_delivered(double packets, Time sent, Time now) {
  const double part = 1.3 * cable_ / (1 - cable_);
  const double in_a_row = std::min(4.0, 800 * cable_);
  excused_ = std::min(excused_ + part * packets, in_a_row + part * std::max(params_.loss_span, span_.delivered));
  if (policer_) policer_->on_delivered(packets);
  if (rests_) rests_->on_delivered(packets, sent);
  count(&Span::delivered, packets, sent, now);
}

double LossGauge::on_lost(double packets, Time sent, Time now) {
  count(&Span::lost, packets, sent, now);
  const double excused = std::min(packets, excused_);
  excused_ -= excused;
  if (policer_) policer_->on_lost(packets - excused);
  if (rests_) rests_->on_lost(packets, sent);
  return packets - excused;
}

double LossGauge::most_rate() const {
  return std::min(policer_->most_rate(), std::max(rests_->limit(), Policer::kLeastRate));
}

void LossGauge::count(double Span::*fate, double packets, Time sent, Time now) {
  if (sent < span_.began) return;
  span_.*fate += packets;
  span_.first_sent = std::min(span_.first_sent, sent);
  span_.last_sent = std::max(span_.last_sent, sent);
  if (span_.packets() < params_.loss_span || span_.length() <= trip_ / 2) return;
  // One Ack can report a whole span's losses, with no timing among them.
  const Span next{
      .began = span_.began, .first_sent = span_.last_sent, .longest_queue = queue_, .shortest_queue = queue_};
  judge(std::exchange(span_, next), now);
}

void LossGauge::judge(const Span& span, Time now) {
  // A policer builds no queue, so this was a shaper with a large bucket.
  if (span.lost > 0 && span.shortest_queue > level_) policer_.reset();
  if (policer_) proven_ = policer_->on_span(span.rate(), span.loss());
  const bool has_queue = span.longest_queue > level_ / 2;
  const double by_chance = policer_ ? 0 : 3 * std::sqrt(cable_ / span.packets());
  const bool is_heavy = !has_queue && !tested_ && span.loss() > cable_ + by_chance + params_.heavy_loss;
  if (is_heavy) calm_for_ = {};
  if (!is_heavy && (!has_queue || span.longest_queue < top_ / 2)) measure_cable(span, now);
  if (policer_ && !has_queue) return test_cable(span);
  if (!is_heavy) return;
  suspect(span, now);
  was_cured_ = false;
}

void LossGauge::suspect(const Span& span, Time now) {
  policer_.emplace(span.rate(), proven_);
  policer_->on_lost(span.lost);
  if (!rests_) rests_.emplace(now);
  slowed_ = {};
  span_ = {.began = now};
}

// The law slows down by itself. A neighbour keeps the loss up too, but seldom from the very first span, or for long.
void LossGauge::test_cable(const Span& span) {
  if (span.lost == 0) {
    slowed_ = {};
    was_cured_ = true;
  }
  if (span.lost == 0 || span.rate() > std::max(kSlowedPart * policer_->rate(), kSlowedRate)) return;
  slowed_.delivered += span.delivered;
  slowed_.lost += span.lost;
  slowed_.first_sent = std::min(slowed_.first_sent, span.first_sent);
  slowed_.last_sent = span.last_sent;
  if (slowed_.packets() < params_.cable_test || slowed_.loss() < params_.heavy_loss) return;
  if (slowed_.loss() > kWorstCable) return;
  if (was_cured_ && slowed_.length() < params_.policer_memory) return;
  policer_.reset();
  tested_ = cable_ = slowed_.loss();
  cable_packets_ = slowed_.packets();
}

// Without a test only light loss counts, since a policer's would excuse ever more.
void LossGauge::measure_cable(const Span& span, Time now) {
  const bool is_tested = tested_.has_value();
  const double loss = policer_ ? std::min(span.loss(), 2 * cable_) : span.loss();
  cable_packets_ = std::clamp(cable_packets_, params_.loss_span, is_tested ? params_.cable_test : params_.loss_memory);
  cable_packets_ += span.packets();
  cable_ += span.packets() / cable_packets_ * (loss - cable_);
  if (!is_tested) {
    cable_ = std::min(cable_, params_.heavy_loss);
  } else if (cable_ < params_.heavy_loss / 2) {
    acquit();
  } else if (cable_ > *tested_ + 1.5 * params_.heavy_loss) {
    acquit();
    suspect(span, now);
    was_cured_ = true;
  }
}

}  // namespace taketurns
