// Times the kernel fabric's links from processes that poll, in place of tbf. A tbf sets a timer for each batch, and at
// true rates those interrupts take most of a worker's core. See journal/polled-links.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "kernel/core_shares.h"
#include "kernel/network_namespace.h"
#include "kernel/packet_hold.h"
#include "os/transport_clock.h"
#include "scenario/link_samples.h"
#include "workload/fabric.h"

namespace taketurns::kernel {

/// The address at which a worker receives from a peer, by sender and receiver.
using PairAddresses = std::map<std::pair<WorkerId, WorkerId>, uint32_t>;

/// Whether every link is so fast that tbf's timers would load the workers, and there is a core to spare for polling.
bool polling_pays(const Scenario& scenario, double slow, double cores);

/// Each packet waits in the kernel at its last switch until it would have reached its receiver.
class PolledLinks {
 public:
  /// `switches` are the switches' namespaces. Throws Error(system).
  PolledLinks(const Scenario& scenario, std::span<const NetworkNamespace> switches, const PairAddresses& addresses);

  /// Packets that can meet on a link need the same poller, so only the simplest fabrics have several.
  size_t poller_count() const { return parts_.size(); }
  /// Called in a worker's own process, to keep it off the pollers' cores.
  void bind_worker(WorkerId worker) const { bind_to(shares().of_worker(worker)); }
  /// The body of one poller's process. It fills in its links' `samples`, which are by interval and then by link.
  [[noreturn]] void run(size_t poller, TransportClock clock, Time origin, std::span<LinkSample> samples,
                        FabricCounters& counters);

 private:
  /// Some switches, and the links that packets for their workers may cross.
  struct Part {
    std::vector<SwitchId> switches;
    std::vector<bool> links;
  };
  class Poller;

  void add_part(Part part);
  CoreShares shares() const { return {scenario_, cores_, parts_.size()}; }

  const Scenario& scenario_;
  const PairAddresses& addresses_;
  const std::vector<int> cores_ = cores_from_here();
  std::vector<Part> parts_;
  // A worker can send before its poller runs, and a SYN that found no hold would be dropped and cost TCP a second.
  std::map<SwitchId, PacketHold> holds_;
};

}  // namespace taketurns::kernel
