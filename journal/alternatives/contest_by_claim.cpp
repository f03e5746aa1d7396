// A listing: drains that open a window of its own beside the law. K(NAME, x) is x. See ../level-beside-tcp.md.
#include "control/contest.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "control/knob.h"

namespace taketurns {

void Contest::on_resume(const FlowSample& flow) {
  draining_ = false;
  fresh_ = fresh_drain_ = true;
  rate_ = got_ = 0;
  top_ = 0;
  ended_ = flow.now;
  if (!is_claiming()) phase_ = 0, evidence_ *= K(RESUME, 1);
}

void Contest::on_timing(const FlowSample& flow, const PathEstimate& path, const LawView& law) {
  if (own_class_ || K(OFF, 0)) return;
  const double queue = queue_ = law.queue.count(), elapsed = law.elapsed.count(), quiet = law.quiet_level.count();
  const double trip = trip_ = law.trip.count();
  now_ = flow.now;
  base_ = to_seconds(path.min_round_trip);
  packet_ = static_cast<double>(flow.packet.count());
  peak_ = law.peak.bytes_per_second();
  flows_ = flow.share.busy_flows;
  part_ = std::min(1.0, flow.share.part);
  const double done = flow.share.burst ? flow.share.burst->fraction() : 0.5;
  gain_ = std::exp(K(PROG, 0.5) * (done - 0.5));
  rate_ = rate_ * std::exp(-elapsed / trip) + std::exchange(got_, 0) / trip;
  double level = std::max(quiet, K(NOISES, 9) * law.noise.count());
  if (last_loss_ > flow.now - std::chrono::seconds(1)) level = std::clamp(buffer_ / K(BUF, 6), quiet, level);
  const double high = K(HIGH, 2.5) * level;
  const double low = is_claiming() ? K(LOW, 1) * quiet : high;
  const double usual = K(P0, 0.003) + K(P1, 50) * level + K(P1Q, 0) * queue + K(P1B, 3) * base_;
  const double period = usual + (is_claiming() ? std::min(failures_ * K(P2STEP, 4), K(P2, 16)) * trip : 0);
  const auto claim = [&] { return K(RATIO, 1.3) * peak_ * standing_ * part_; };
  if (std::exchange(fresh_, false) && is_claiming()) {
    standing_ = std::max(standing_, trip);
    window_ = std::max(window_, K(OPEN, 0.5) * claim());
  }
  const double least = law.least.count();
  if (!is_claiming() && queue < high && peak_ > 0) seen_ += elapsed / trip;
  flood_ *= 1 - elapsed / trip / K(FLOODT, 4);
  const bool had_claim = is_claiming();
  // Passive evidence.
  high_mark_ = std::max(high_mark_, queue);
  if (!had_claim) {
    if (least < K(CLEARY, 1) * high || least < K(DEEPY, 0.3) * high_mark_) {
      evidence_ *= std::exp(-K(FADEY, 2) * elapsed / trip);
      if (least < K(DEEPY, 0.3) * high_mark_) evidence_ *= K(KEPT, 0);
      high_mark_ = queue;
      lowest_trip_ = 1e9;
      uncleared_ = 0;
    } else {
      const double need = std::clamp(K(SURE, 60) * level / queue, K(KMIN, 1), K(KMAX, 3)) * usual + K(KTRIPS, 1.5) * trip;
      evidence_ += K(PASSIVE, 1) * elapsed / need;
      lowest_trip_ = std::min(lowest_trip_, trip);
    }
    if (evidence_ >= 1) {
      if (law.share.bytes_per_second() * flows_ > K(HELDBACK, 0.5) * peak_ && seen_ > K(SEEN, 10)) {
        evidence_ = 0.999;
      } else {
        evidence_ = K(FIRST, 1.5);
        failures_ = 0;
        standing_ = trip;
        if (draining_) phase_ = 0;
        draining_ = false;
        ended_ = flow.now;
        top_ = 0;
        slow_start_ = true;
        window_ = std::max({window_ * K(KEEP, 0), packet_, claim()});
      }
    }
  }
  if (!draining_) {
    phase_ += elapsed / period;
    if (least < low) {
      if (!is_claiming()) phase_ = 0, top_ = std::min(top_, queue);
      if (is_claiming() && rate_ * flows_ > K(GOOD, 0.6) * peak_) evidence_ = std::max(0.0, evidence_ - K(FADE, 1) * elapsed / period);
      if (evidence_ == 0) failures_ = 0;
    }
    if (to_seconds(path.sent - ended_) > K(REFILL, 0.5) * trip) top_ = std::max(top_, queue);
    const bool floods = is_claiming() && flood_ > K(FLOOD, 0.8);
    if (phase_ >= 1 || floods || (top_ > high && queue < std::lerp(K(FALL0, 0.4), K(FALL1, 0.9), phase_) * top_)) {
      draining_ = true;
      due_ = phase_ >= 1 || is_claiming();
      began_ = flow.now;
      fell_ = Time::min();
      cleared_ = Time::max();
      top_ = std::max(top_, queue);
      least_ = fallen_to_ = queue;
      least_trip_ = entry_trip_ = trip;
      entry_rate_ = is_claiming() ? window_ / trip : std::min(law.share.bytes_per_second(), K(BYRATE, 1.5) * rate_ + packet_ / trip);
      flood_ = 0;
    }
    return;
  }
  least_ = std::min(least_, least);
  least_trip_ = std::min(least_trip_, to_seconds(path.round_trip));
  if (queue < 0.75 * fallen_to_) fallen_to_ = queue, fell_ = path.sent;
  const bool cleared = least_ < K(CLEAR, 0.5) * low || least_ < (is_claiming() ? K(DEEP2, 0.1) : K(DEEP, 0.25)) * top_;
  if (cleared) {
    cleared_ = std::min(cleared_, flow.now);
    if (to_seconds(flow.now - cleared_) < K(LINGER, 0.35) * top_) return;
  } else {
    const double patience = due_ && !is_claiming() ? K(PAT, 0) * usual : 0;
    if (to_seconds(path.sent - began_) < (is_claiming() ? K(DRAIN, 1.2) : K(DRAINY, 2)) * entry_trip_ + patience || fell_ > path.sent - from_seconds(K(FOLLOW, 1) * trip)) return;
  }
  draining_ = fresh_drain_ = false;
  ended_ = flow.now;
  top_ = 0;
  if (cleared) {
    phase_ = 0;
    if (!is_claiming()) trust_ += K(TGAIN, 0.2) * (1 - trust_);
    evidence_ = std::max(0.0, evidence_ - K(CLEARED, 1));
    if (!is_claiming()) failures_ = 0;
    return;
  }
  if (!is_claiming()) { phase_ += to_seconds(flow.now - began_) / period; phase_ -= std::floor(phase_); return; }
  phase_ = 0;
  evidence_ = std::min(evidence_ + K(HELD, 1), K(MAXEV, 4));
  ++failures_;
  standing_ = least_trip_;
  window_ = std::clamp(claim(), window_, K(JUMP, 2) * window_);
}

void Contest::on_outcome(const Outcome& packets, Time now) {
  const double size = static_cast<double>(packets.size.count());
  if (packets.fate == Fate::lost) {
    if (round_.on_lost(packets.sent, now)) {
      buffer_ = queue_;
      last_loss_ = now;
      cut_from_ = window_;
      lost_ = 0;
    }
    lost_ += size;
    if (is_claiming()) flood_ += size / window_;
    slow_start_ = false;
    if (is_claiming())
      window_ = std::max(std::min(window_, cut_from_ * std::clamp(1 - K(LOSSCUT, 0.5) * lost_ / cut_from_, 0.5, K(BETA, 0.85))), K(MINW, 0.5) * packet_);
  } else if (packets.fate == Fate::delivered) {
    got_ += size;
    if (!is_claiming() || draining_ || round_.covers(packets.sent)) return;
    const bool is_short = window_ / trip_ * flows_ < K(SHORT, 0.5) * peak_;
    const bool is_modest = trip_ < K(MODEST, 2.5) * standing_ && window_ < K(CAP, 2) * peak_ * trip_;
    if (!is_short && !is_modest) return;
    window_ += slow_start_ ? size : (K(AI, 1.5) * packet_ * part_ + K(MI, 0) * window_) * size / std::max(window_, 4 * packet_);
  }
}

Allowance Contest::shape(const Allowance& of_law, Time) const {
  Allowance out = of_law;
  if (draining_) {
    out.probe_interval = std::min(out.probe_interval, from_seconds(std::min(trip_, entry_trip_) / K(PROBES, 6)));
    if (K(SOFT, 1) == 1 && !is_claiming() && to_seconds(now_ - began_) < K(HARD, 1.5) * entry_trip_) return out;
    const double rate = entry_rate_ * K(DEPTH, 0.7);
    out.window = Bytes(1) * (rate * base_) + Bytes(1);
    out.rate = Rate::bytes_per_second(rate * base_ < packet_ ? rate * std::min(1.0, base_ / trip_) : rate);
    out.bridge = {};
    return out;
  }
  if (!is_claiming()) return out;
  const double window = window_ * gain_;
  const double most = seen_ > K(SEEN, 10) ? K(MOST, 0.7) * peak_ : nic_;
  out.window = std::max(out.window, Bytes(1) * window);
  out.rate = std::max(out.rate, Rate::bytes_per_second(std::min(most, K(PACE, 1.25) * window / trip_)));
  return out;
}

}  // namespace taketurns
