// The commands that make one end of a veth pair behave as a scenario's link does.
#pragma once

#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace taketurns::kernel {

/// Every interface knows the far end of its cable as this gateway.
inline constexpr std::string_view kGateway = "169.254.0.1";
inline constexpr Bytes kMaxBatch{65'536};

/// The name of the interface that the link leaves by.
std::string interface_of(LinkId link);
/// As Scenario::impairment(), but a link is cut as well while the switch that it leaves is dead or paused.
Impairment impairment_or_outage(const Scenario& scenario, LinkId link, Duration time);

class LinkShaper {
 public:
  LinkShaper(const Scenario& scenario, double slow)
      : scenario_(scenario), slow_(slow), has_tbf_(scenario.links.size()) {}

  /// For tc at the link's near end, to give it the queue that it should have at `time`. They must be run, since the
  /// next ones build on them.
  std::string queue_commands(LinkId link, Duration time);
  /// For tc at its far end, so that a lost packet has used the link. None if it is never lossy.
  std::string loss_commands(LinkId link, Duration time) const;
  /// For ip at its near end. They send its packets through its DelayLine, or straight across.
  std::string delay_commands(LinkId link, Duration time) const;

  /// What a DelayLine must add. A delay that is about veth's own counts as none.
  Duration delay(LinkId link, Duration time) const;
  bool is_ever_delayed(LinkId link) const;
  /// In scenario time, and with the Ethernet header that tbf counts.
  Rate charged_rate(LinkId link, Duration time) const;
  /// The most that is sent at once at this rate.
  Bytes batch_at(Rate rate) const;

 private:
  Bytes quantum_of(int weight) const;
  std::string class_commands(LinkId link, Bytes limit, bool is_new) const;

  const Scenario& scenario_;
  double slow_;
  std::vector<bool> has_tbf_;
};

}  // namespace taketurns::kernel
