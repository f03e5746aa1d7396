// The interface behind which each policy decides how fast one flow may send.
#pragma once

#include <memory>

#include "control/burst_tracker.h"
#include "control/path_delay.h"
#include "taketurns/settings.h"

namespace taketurns {

/// Sizes and rates here count whole IP packets.
struct Allowance {
  Bytes window;  // A flow may send while it has less than this in flight, so it can be far below one packet.
  Rate rate;
  Duration probe_interval = kForever;  // While it waits with nothing in flight.
};

/// What a controller may look at. All of it outlives the controller.
struct FlowView {
  const Settings& settings;
  Rate nic_rate;
  Bytes packet;
  const PathDelay& path;
  const BurstTracker& bursts;
  const BurstPart& part;
  int routers = 0;  // On the way to the peer, or 0 if unknown.

  /// The most that the flow sends at.
  Rate full_rate() const { return std::min(nic_rate, bursts.rate().ceiling()); }
  /// What it could have alone, as far as it knows.
  Rate path_rate() const { return std::min(nic_rate, bursts.rate().path()); }
  /// The links between routers that it crosses, where it may meet other jobs. Few paths have more busy ones than this.
  int trunks() const { return std::clamp(routers - 1, 1, 4); }
};

class Controller {
 public:
  virtual ~Controller() = default;

  /// There is data again after a pause.
  virtual void on_resume(Time now, Duration pause) = 0;
  /// The path has a new sample, of a packet sent at `sent`.
  virtual void on_delay(Time sent, Time now) = 0;
  virtual void on_received(Bytes size, Time sent) = 0;
  virtual void on_lost(Time sent, Time now) = 0;
  /// A packet that was reported lost has arrived after all.
  virtual void on_found(Time sent) = 0;

  virtual Allowance allowance(Time now) = 0;
  /// Relative to a flow that shares fairly. Only for statistics.
  virtual double weight() const = 0;
};

std::unique_ptr<Controller> make_controller(const FlowView& flow);

}  // namespace taketurns
