// The fabric of switch processes, on one machine or many.
#pragma once

#include <deque>

#include "launch/cluster.h"
#include "launch/core_balancer.h"
#include "launch/placement.h"
#include "switch/switch_process.h"
#include "util/shared_array.h"
#include "workload/fabric.h"

namespace taketurns {

class SoftwareFabric : public Fabric {
 public:
  /// Binds this host's sockets. `cluster` is null on a single machine. Throws Error(invalid_argument) or Error(system).
  SoftwareFabric(const Scenario& scenario, const Placement& placement, const Cluster* cluster, uint64_t run,
                 double slow, bool is_crowded);

  std::unique_ptr<WorkerLoop> open(WorkerId worker, EndpointOptions options) override;
  Peer address_of(WorkerId from, WorkerId to) const override;
  std::vector<SwitchId> switch_processes() const override;
  void run_switch(size_t process, Time origin) override;
  void between_bursts(WorkerId worker) override;
  void tick(Duration now) override;
  FabricCounters counters() const override;
  void write_links(const std::filesystem::path& folder) const override;

 private:
  const Scenario& scenario_;
  const Placement& placement_;
  uint64_t run_;
  Key key_;
  double slow_;
  PortRange source_ports_;
  /// Reserves a port number on 127.0.0.1 against other runs. This run's workers listen on it at their own addresses.
  UdpSocket reservation_;
  std::vector<PartId> parts_;  // This host's, as are the sockets and counters.
  std::deque<SwitchSockets> sockets_;
  std::optional<CoreBalancer> cores_;
  LocalTrunks local_trunks_;
  SharedArray<SwitchCounters> switch_counters_;
  SharedArray<LinkSample> link_samples_;
  std::vector<Address> trunks_;  // By PartId, or empty if shared memory carries every bundle.
};

}  // namespace taketurns
