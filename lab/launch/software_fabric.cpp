#include "launch/software_fabric.h"

#include <fmt/core.h>

#include <algorithm>

#include "launch/demand.h"
#include "switch/addresses.h"

namespace taketurns {
namespace {

const Address kAnyLoopbackPort = Address::ipv4(0x7f000001, 0);
/// Each worker has its own address, so all can use the same port numbers. The range lies below the system's ephemeral
/// ports, which thousands of workers would otherwise exhaust.
constexpr PortRange kSourcePorts{24'576, 26'623};

/// `first` has the port of the host's rendezvous.
Address trunk_address(Address first, const Part& part, const Cluster& cluster) {
  const size_t needed = part.number_on_host + 2;
  if (needed > cluster.ports || first.port + needed - 1 > UINT16_MAX) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("{} has more switch processes than ports: widen --ports", cluster.describe(part.host)));
  }
  first.port += part.number_on_host + 1;
  return first;
}

bool is_ever_paused(const Scenario& scenario, SwitchId id) {
  return std::any_of(scenario.events.begin(), scenario.events.end(), [&](const Event& event) {
    return event.action == Action::pause && std::count(event.switches.begin(), event.switches.end(), id) > 0;
  });
}

}  // namespace

SoftwareFabric::SoftwareFabric(const Scenario& scenario, const Placement& placement, const Cluster* cluster,
                               uint64_t run, double slow, bool is_crowded)
    : scenario_(scenario),
      placement_(placement),
      run_(run),
      key_(cluster != nullptr ? cluster->secret.key.derive(fmt::format("lab run {}", run)) : Key::generate()),
      slow_(slow),
      source_ports_(cluster != nullptr ? cluster->worker_ports.value_or(kSourcePorts) : kSourcePorts),
      reservation_(kAnyLoopbackPort),
      parts_(placement.parts_on(cluster != nullptr ? cluster->index : 0)),
      local_trunks_(scenario, placement.owners, parts_),
      switch_counters_(parts_.size()),
      link_samples_(scenario.trunk_count() * (scenario.duration / link_sample_interval(scenario))) {
  scenario.refuse_policies({LabPolicy::tcp_cubic, LabPolicy::tcp_reno, LabPolicy::tcp_bbr});
  if (scenario.nic_count > scenario.workers.size())
    throw Error(ErrorCode::invalid_argument, "a worker with several NICs needs `taketurns run --fabric kernel`");
  const HostIndex host = cluster != nullptr ? cluster->index : 0;
  if (const auto plan = is_crowded ? plan_cores(scenario, placement, host, allowed_cores()) : std::nullopt) {
    cores_.emplace(scenario, placement, host, *plan, slow);
  }
  if (scenario.mtu > Bytes(kMaxBundledPacket + kIpUdpHeaderSize)) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("the software fabric carries an mtu of at most {}", kMaxBundledPacket + kIpUdpHeaderSize));
  }
  for (const Part& part : placement.parts) {
    if (cluster == nullptr) {
      const Address trunk = sockets_.emplace_back(kAnyLoopbackPort).trunk.address();
      if (!scenario.events.empty()) trunks_.push_back(trunk);  // A bypass joins parts that no cable does.
      continue;
    }
    trunks_.push_back(trunk_address(cluster->hosts[part.host].address, part, *cluster));
    if (part.host == cluster->index) sockets_.emplace_back(trunk_address(cluster->listen, part, *cluster));
  }
}

std::unique_ptr<WorkerLoop> SoftwareFabric::open(WorkerId worker, EndpointOptions options) {
  if (cores_) cores_->bind_worker(worker);
  options.listen = worker_address(worker, reservation_.address().port);
  options.settings.ports = source_ports_;
  return std::make_unique<UdpWorkerLoop>(options);
}

Peer SoftwareFabric::address_of(WorkerId from, WorkerId to) const {
  const Part& edge = placement_.parts[placement_.owners[scenario_.workers[from].uplink]];
  return worker_address(to, sockets_[edge.number_on_host].edge.address().port);
}

std::vector<SwitchId> SoftwareFabric::switch_processes() const {
  std::vector<SwitchId> switches;
  switches.reserve(parts_.size());
  for (const PartId part : parts_) switches.push_back(placement_.parts[part].of_switch);
  return switches;
}

void SoftwareFabric::run_switch(size_t process, Time origin) {
  if (cores_) cores_->bind_part(parts_[process]);
  const SwitchSetup setup{.part = parts_[process],
                          .owners = placement_.owners,
                          .neighbours = local_trunks_.end_of(parts_[process]),
                          .trunks = trunks_,
                          .link_samples = link_samples_,
                          .worker_port = reservation_.address().port,
                          .run = run_,
                          .key = key_,
                          .origin = origin,
                          .slow = slow_};
  SwitchProcess(scenario_, setup, sockets_[process], switch_counters_[process]).run();
}

void SoftwareFabric::between_bursts(WorkerId worker) {
  if (cores_) cores_->bind_worker(worker);
}

void SoftwareFabric::tick(Duration now) {
  if (cores_) cores_->tick(now);
}

FabricCounters SoftwareFabric::counters() const {
  FabricCounters total;
  for (size_t process = 0; process < parts_.size(); ++process) {
    const SwitchCounters& own = switch_counters_[process];
    total.lateness += own.lateness;
    total.transit += own.transit;
    total.delivered += own.delivered;
    if (!is_ever_paused(scenario_, placement_.parts[parts_[process]].of_switch)) total.overflowed += own.overflowed;
  }
  return total;
}

void SoftwareFabric::write_links(const std::filesystem::path& folder) const {
  std::vector<LinkSample> taken;
  std::copy_if(link_samples_.begin(), link_samples_.end(), std::back_inserter(taken),
               [](const LinkSample& sample) { return sample.time > Duration::zero(); });
  write_link_samples(folder, scenario_, taken);
}

}  // namespace taketurns
