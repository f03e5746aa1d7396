// A scenario's fabric made of the kernel's own parts: a network namespace for each worker and switch, a veth pair for
// each cable, and either a tbf queue for each port or PolledLinks.
#pragma once

#include <map>
#include <vector>

#include "kernel/link_shaper.h"
#include "kernel/network_namespace.h"
#include "kernel/polled_links.h"
#include "scenario/link_samples.h"
#include "util/shared_array.h"
#include "workload/fabric.h"

namespace taketurns::kernel {

class KernelFabric : public Fabric {
 public:
  /// Takes this process off the machine's network for good. Throws Error(invalid_argument) for a scenario that the
  /// kernel cannot play, or Error(system).
  KernelFabric(const Scenario& scenario, double slow, bool polls_links);

  std::unique_ptr<WorkerLoop> open(WorkerId worker, EndpointOptions options) override;
  Peer address_of(WorkerId from, WorkerId to) const override;
  /// The kernel does the switching. Each switch has a process that samples its queues, and may have one for delays.
  std::vector<SwitchId> switch_processes() const override;
  void run_switch(size_t process, Time origin) override;
  FabricCounters counters() const override;
  void write_links(const std::filesystem::path& folder) const override;
  void apply(const Change& change) override;

 private:
  size_t index_of(Node node) const { return node.is_worker ? scenario_.switches.size() + node.id : node.id; }
  void set_up_stack(const NetworkNamespace& space) const;
  void set_up_hashing(SwitchId id) const;
  void lay_cables() const;
  void add_routes(std::vector<std::string>& commands) const;
  void add_rails(WorkerId from, WorkerId to, std::vector<std::string>& commands) const;
  /// On each switch of any shortest path, but the last.
  void add_multipath_routes(SwitchId first, SwitchId last, uint32_t address, std::vector<std::string>& commands) const;
  /// Gives these links the queues that they should have at `time`.
  void shape(const std::vector<LinkId>& links, Duration time);
  [[noreturn]] void sample_queues(SwitchId id, Time origin);
  [[noreturn]] void delay_packets(SwitchId id, Time origin);

  const Scenario& scenario_;
  double slow_;
  LinkShaper shaper_;
  std::map<SwitchId, std::vector<LinkId>> delayed_;  // The links whose DelayLines each switch serves.
  std::vector<NetworkNamespace> spaces_;             // The switches', then the workers'.
  // A worker has an address for each of its peers to send to, so that plain routes by destination can give each pair
  // its own path. By sender and receiver.
  PairAddresses addresses_;
  SharedArray<LinkSample> samples_;       // By interval, then by link. Those never taken have no time.
  SharedArray<FabricCounters> counters_;  // The DelayLines' counters by switch, or the pollers'.
  std::optional<PolledLinks> polled_;
};

}  // namespace taketurns::kernel
