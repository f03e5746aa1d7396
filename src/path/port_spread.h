#pragma once

#include <cstdint>

#include "taketurns/units.h"

namespace taketurns {

/// Decides how many ports carry a flow's data on one rail.
///
/// Where ports take different paths, all of them do. Elsewhere, as few as keep the flow's rate: a link with a queue for
/// each pair of ports would give the flow a share for each, at its neighbours' cost. A cap for each pair still gets as
/// many ports as fill the link. See journal/many-paths.md.
class PortSpread {
 public:
  explicit PortSpread(int ports) : ports_(ports), width_(ports) {}

  int width() const { return has_several_paths_ ? ports_ : width_; }
  bool is_narrow() const { return width() < ports_; }
  /// When the latest packet that was overtaken was sent. Probes can tell whether another path was the cause.
  Time last_overtaken() const { return last_overtaken_; }
  bool has_been_overtaken() const { return last_overtaken_ > Time::min(); }

  /// `arrival` is by the peer's clock, in Ticks. Less overtaking than `margin` may be the hosts' doing.
  void on_arrival(Time sent, uint32_t arrival, bool is_path_probe, Duration margin);
  /// One port stays silent while others are answered.
  void on_dead_path() { has_several_paths_ = true; }
  /// Takes bulk data that the peer has acknowledged.
  void on_received(Bytes size, Time now, Duration round_trip);

 private:
  /// Takes the rate of a span that has ended, and returns the width for the next.
  int width_after(Rate rate);

  const int ports_;
  int width_;
  bool has_several_paths_ = false;

  Time latest_sent_ = Time::min();  // These two are of the last sent among the packets that have arrived.
  uint32_t latest_arrival_ = 0;
  Time last_overtaken_ = Time::min();
  int overtaken_probes_ = 0;

  Time last_received_ = Time::min();
  Time settled_at_;
  Duration span_{};  // The time for which data has been arriving, without its pauses.
  Bytes received_;
  int spans_until_trial_ = 0;
  Rate before_trial_;       // It is zero unless the width has just been halved.
  Rate port_rate_;          // The most that one port has carried since the last trial began,
  Rate earlier_port_rate_;  // and before that, since the one before.
};

}  // namespace taketurns
