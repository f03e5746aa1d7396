// The passive guard of beside-cubic.md, as measured: header, then source. Starved time adds to a suspicion, and
// handovers and loss subtract from it. It is not built.
#pragma once
#include "control/controller.h"
namespace taketurns {
class StarvationGuard {
 public:
  explicit StarvationGuard(const FlowView& flow);
  void on_burst();
  void follow(const BurstProgress& burst, Duration solo);
  void on_delay(Time sent, Time now, double share);
  void on_received(Bytes size) { received_ += size; }
  void on_loss();
  void on_lost() { ++lost_n_; }
  double claim(double round_trip) const;

 private:
  bool claiming() const;
  FlowView flow_;
  double suspicion_ = 0;
  double outlook_ = 0, age_ = 0, counted_ = 0, scale_ = 1;
  double window_;
  Time began_ = Time::min();
  Bytes received_;
  double last_ = 0, peak_ = 0, sum_ = 0, n_ = 0, most_ = 0, least_ = 9;
  int blind_ = 0, events_ = 0, lossy_ = 0, rounds_ = 0, cl_ = 0;
  bool lost_ = false, on_ = false;
  double loss_ = 0, lost_n_ = 0;
};
}  // namespace taketurns
#include <cmath>
#include <utility>

#include "control/starvation_guard.h"
namespace taketurns {
#define WM 0.62
StarvationGuard::StarvationGuard(const FlowView& flow) : flow_(flow), window_(WM) {}
void StarvationGuard::on_burst() { outlook_ = age_ = counted_ = last_ = peak_ = events_ = lossy_ = rounds_ = cl_ = 0; }
void StarvationGuard::follow(const BurstProgress& burst, Duration solo) {
  age_ = to_seconds(burst.age);
  scale_ = to_seconds(solo) + 0 * to_seconds(flow_.settings.queue_budget);
  outlook_ = age_ / to_seconds(solo) + 1 - burst.fraction();
}
bool StarvationGuard::claiming() const { return on_ && outlook_ > 1.3; }
double StarvationGuard::claim(double round_trip) const {
  return claiming() ? std::min(0.8, window_ * to_seconds(flow_.settings.queue_budget) / round_trip) : 0;
}
void StarvationGuard::on_delay(Time sent, Time now, double share) {
  const double sample = to_seconds(flow_.path.queueing()) / to_seconds(flow_.settings.queue_budget);
  sum_ += sample;
  ++n_;
  most_ = std::max(most_, sample);
  least_ = std::min(least_, sample);
  if (sent < began_ || now < began_ + flow_.settings.queue_budget / 2) return;
  const double queue = std::exchange(sum_, 0) / std::exchange(n_, 0);
  const double dt = age_ - std::exchange(counted_, age_);
  loss_ = lost_n_ / (lost_n_ + received_ / flow_.packet + 1e-9);
  lost_n_ = 0;
  const double mine =
      std::exchange(received_, {}) / (flow_.full_rate() * (began_ == Time::min() ? Duration(1000) : now - began_));
  began_ = now;
  const double others = queue * (1 - mine);
  const bool lost = std::exchange(lost_, false), was = claiming();
  if (std::exchange(most_, 0) > 0.9 || lost) blind_ = 3;
  const bool empty = std::exchange(least_, 9) < 0.03;
  if (dt <= 0) return;
  bool ev = false;
  if (blind_ > 0) {
    --blind_;
    peak_ = 0;
  } else if (empty)
    peak_ = 0;
  else {
    peak_ = std::max(peak_, std::min(others, last_));
    if (peak_ > 0.06 && others < peak_ * 0.65) {
      ev = true;
      peak_ = 0;
      ++events_;
      suspicion_ -= 2;
    }
  }
  last_ = others;
  ++rounds_;
  lossy_ += lost;
  cl_ += was;
  const double step = dt / scale_, starved = was ? 0.7 : std::max(-1, 1 - share / 0.35);
  suspicion_ = std::max(suspicion_ + step * starved, std::min(suspicion_, -0));
  suspicion_ -= step * std::min(3, loss_ / 0.05);
  suspicion_ = std::clamp(suspicion_, -4, 3);
  if (was && !claiming()) suspicion_ -= 0;
  window_ = std::min(WM, window_ + 0.03);
}
void StarvationGuard::on_loss() {
  lost_ = true;
  if (claiming()) window_ *= 0.9;
}
}  // namespace taketurns
