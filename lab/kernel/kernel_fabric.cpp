#include "kernel/kernel_fabric.h"

#include <fmt/core.h>
#include <net/if.h>

#include <numeric>
#include <set>
#include <thread>

#include "kernel/delay_line.h"
#include "kernel/qdisc_reader.h"
#include "kernel/tcp_loop.h"
#include "workload/worker.h"

namespace taketurns::kernel {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kFirstAddress = 0x0a000001;
constexpr uint16_t kPort = 7000;
constexpr size_t kMaxNodes = 4096;

std::string dotted(uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 0xff, address >> 8 & 0xff, address & 0xff);
}

/// In a job with rails, each NIC has one address for all peers.
uint32_t nic_address(LinkId uplink) { return 0x0a80'0001 + uplink / 2; }

void refuse_what_cannot_be_played(const Scenario& scenario) {
  const auto refuse = [](const std::string& what) {
    throw Error(ErrorCode::invalid_argument, "the kernel fabric cannot play " + what + "; use the software fabric");
  };
  if (scenario.switches.size() + scenario.workers.size() > kMaxNodes) {
    refuse(fmt::format("more than {} workers and switches", kMaxNodes));
  }
  for (const Job& job : scenario.jobs) {
    if (job.has_rails && is_tcp(job.policy))
      throw Error(ErrorCode::invalid_argument,
                  fmt::format("job {} has several NICs, which the kernel's TCP cannot use", job.name));
  }
  for (const Event& event : scenario.events) {
    const Impairment& fault = event.impairment;
    if (fault.corrupt + fault.duplicate + fault.reorder > 0) refuse("random corruption, duplicates or reordering");
  }
}

class TcpWorkerLoop : public WorkerLoop {
 public:
  explicit TcpWorkerLoop(TcpOptions options) : loop_(std::move(options)) {}
  Transport& transport() override { return loop_; }
  void run() override { loop_.run(); }

 private:
  TcpLoop loop_;
};

}  // namespace

KernelFabric::KernelFabric(const Scenario& scenario, double slow, bool polls_links)
    : scenario_(scenario),
      slow_(slow),
      shaper_(scenario, slow),
      samples_(scenario.duration / link_sample_interval(scenario) * scenario.trunk_count() + 1),
      counters_(scenario.switches.size()) {
  refuse_what_cannot_be_played(scenario);
  if (polls_links && scenario.nic_count > scenario.workers.size())
    throw Error(ErrorCode::invalid_argument, "polled links cannot serve a worker with several NICs");
  for (WorkerId worker = 0; worker < scenario.workers.size(); ++worker) {
    if (scenario.jobs[scenario.workers[worker].job].has_rails) continue;
    for (const WorkerId peer : peers_of(scenario, worker)) {
      addresses_.emplace(std::pair(worker, peer), kFirstAddress + addresses_.size());
    }
  }
  spaces_.resize(scenario.switches.size() + scenario.workers.size());
  for (const NetworkNamespace& space : spaces_) set_up_stack(space);
  for (SwitchId id = 0; scenario.routing == Routing::ecmp && id < scenario.switches.size(); ++id) set_up_hashing(id);
  lay_cables();

  std::vector<std::string> commands(spaces_.size(), "link set lo up\n");
  for (LinkId link = 0; link < scenario.links.size(); ++link) {
    const Node from = scenario.links[link].from;
    const bool is_tcp_nic = from.is_worker && is_tcp(scenario.jobs[scenario.workers[from.id].job].policy);
    const Bytes batch = is_tcp_nic && !polls_links ? shaper_.batch_at(scenario.links[link].rate) : kMaxBatch * 2;
    commands[index_of(from)] += fmt::format(
        "link set link{0} addrgenmode none\n"
        "link set link{0} address {1} mtu {2} gso_max_segs {4} up\n"
        "neighbour add {3} lladdr {1} dev link{0} nud permanent\n",
        link, kHardwareAddress, scenario.mtu.count(), kGateway, batch.count() / scenario.mtu.count());
    if (shaper_.is_ever_delayed(link)) delayed_[from.is_worker ? scenario.links[link].to.id : from.id].push_back(link);
  }
  add_routes(commands);
  for (size_t node = 0; node < spaces_.size(); ++node) spaces_[node].run_batch("ip", commands[node]);
  if (polls_links) {
    polled_.emplace(scenario, spaces_, addresses_);
    return;
  }
  std::vector<LinkId> links(scenario.links.size());
  std::iota(links.begin(), links.end(), 0);
  shape(links, -1ns);
}

void KernelFabric::set_up_stack(const NetworkNamespace& space) const {
  space.set("ipv4/ip_forward", "1");
  space.set("ipv4/ip_default_ttl", "255");
  space.set("ipv4/conf/all/rp_filter", "0");
  space.set("ipv4/conf/default/rp_filter", "0");
  // TCP is tuned as it would be in a data centre.
  space.set("ipv4/tcp_rmem", "4096 4194304 67108864");
  space.set("ipv4/tcp_wmem", "4096 4194304 67108864");
  space.set("ipv4/tcp_slow_start_after_idle", "0");
}

// Policy 1 is said to hash on ports, but takes any hash that the packet already has. A connected socket gives it a
// random one, which veth passes on, and TCP draws that anew after a timeout. Policy 3 reads only the headers.
void KernelFabric::set_up_hashing(SwitchId id) const {
  constexpr int kAddressesProtocolAndPorts = 0x37;
  const NetworkNamespace& space = spaces_[id];
  if (space.has("ipv4/fib_multipath_hash_fields")) {  // From Linux 5.14.
    space.set("ipv4/fib_multipath_hash_fields", std::to_string(kAddressesProtocolAndPorts));
    space.set("ipv4/fib_multipath_hash_policy", "3");
  } else {
    space.set("ipv4/fib_multipath_hash_policy", "1");
  }
  // From Linux 6.11. With one seed for all, a second tier of switches would repeat the choices of the first.
  if (space.has("ipv4/fib_multipath_hash_seed")) {
    const uint64_t seed = 1 + Random(scenario_.seed).branch("hash", id).below(INT32_MAX);
    space.set("ipv4/fib_multipath_hash_seed", std::to_string(seed));
  }
}

void KernelFabric::lay_cables() const {
  std::string commands;
  for (LinkId link = 0; link < scenario_.links.size(); link += 2) {
    const Link& ends = scenario_.links[link];
    commands += fmt::format("link add name link{} netns {} type veth peer name link{} netns {}\n", link,
                            spaces_[index_of(ends.from)].path(), link + 1, spaces_[index_of(ends.to)].path());
  }
  spaces_.front().run_batch("ip", commands);
}

void KernelFabric::add_routes(std::vector<std::string>& commands) const {
  for (WorkerId id = 0; id < scenario_.workers.size(); ++id) {
    const Worker& worker = scenario_.workers[id];
    if (!scenario_.jobs[worker.job].has_rails) continue;
    for (uint32_t nic = 0; nic < worker.nics; ++nic) {
      const LinkId uplink = worker.uplink_of(nic);
      commands[index_of({true, id})] +=
          fmt::format("address add {}/32 dev link{}\n", dotted(nic_address(uplink)), uplink);
    }
    for (const WorkerId peer : peers_of(scenario_, id)) add_rails(id, peer, commands);
  }
  for (const auto& [pair, address] : addresses_) {
    commands[index_of({true, pair.second})] += fmt::format("address add {}/32 dev lo\n", dotted(address));
  }
  // The kernel's 200 ms would cost TCP a whole iteration for each lost tail.
  const auto min_timeout = std::chrono::ceil<std::chrono::milliseconds>((5ms + 2 * scenario_.buffer) * slow_);
  for (const auto& [pair, address] : addresses_) {
    Route route = scenario_.route(pair.first, pair.second);
    if (scenario_.routing == Routing::ecmp) {
      add_multipath_routes(scenario_.workers[pair.first].attached_to, scenario_.workers[pair.second].attached_to,
                           address, commands);
      route = {route.front(), route.back()};
    }
    for (const LinkId link : route) {
      const Node from = scenario_.links[link].from;
      std::string& text = commands[index_of(from)];
      text += fmt::format("route add {}/32 via {} dev link{} onlink", dotted(address), kGateway, link);
      if (from.is_worker) {
        text +=
            fmt::format(" src {} rto_min {}ms", dotted(addresses_.at({pair.second, pair.first})), min_timeout.count());
      }
      text += '\n';
    }
  }
}

void KernelFabric::add_rails(WorkerId from, WorkerId to, std::vector<std::string>& commands) const {
  for (const Route& rail : scenario_.rails(from, to)) {
    const uint32_t address = nic_address(rail.back());
    add_multipath_routes(scenario_.links[rail.front()].to.id, scenario_.links[rail.back()].from.id, address, commands);
    for (const LinkId link : {rail.front(), rail.back()}) {
      commands[index_of(scenario_.links[link].from)] +=
          fmt::format("route replace {0}/32 via {1} dev link{2} onlink metric {2}\n", dotted(address), kGateway, link);
    }
  }
}

void KernelFabric::add_multipath_routes(SwitchId first, SwitchId last, uint32_t address,
                                        std::vector<std::string>& commands) const {
  for (std::set<SwitchId> tier{first}; !tier.contains(last);) {
    for (const SwitchId here : std::exchange(tier, {})) {
      std::string& text = commands[here];
      text += fmt::format("route replace {}/32", dotted(address));
      for (const LinkId link : scenario_.next_hops(here, last)) {
        text += fmt::format(" nexthop via {} dev link{} onlink", kGateway, link);
        tier.insert(scenario_.links[link].to.id);
      }
      text += '\n';
    }
  }
}

void KernelFabric::shape(const std::vector<LinkId>& links, Duration time) {
  std::map<size_t, std::string> for_tc;
  std::map<size_t, std::string> for_ip;
  for (const LinkId link : links) {
    const Link& ends = scenario_.links[link];
    for_tc[index_of(ends.from)] += shaper_.queue_commands(link, time);
    for_tc[index_of(ends.to)] += shaper_.loss_commands(link, time);
    if (shaper_.is_ever_delayed(link)) for_ip[index_of(ends.from)] += shaper_.delay_commands(link, time);
  }
  for (const auto& [node, text] : for_tc) spaces_[node].run_batch("tc", text);
  for (const auto& [node, text] : for_ip) spaces_[node].run_batch("ip", text);
}

void KernelFabric::apply(const Change& change) {
  if (polled_) return;  // The pollers follow the scenario's events themselves.
  const Event& event = scenario_.events[change.event];
  std::vector<LinkId> links = event.links;
  for (const SwitchId id : event.switches) {
    for (LinkId link = 0; link < scenario_.links.size(); ++link) {
      if (scenario_.links[link].from == Node{.id = id}) links.push_back(link);
    }
  }
  shape(links, change.at);
}

std::vector<SwitchId> KernelFabric::switch_processes() const {
  if (polled_) return std::vector(polled_->poller_count(), kNoSwitch);
  std::vector<SwitchId> switches(scenario_.switches.size());
  std::iota(switches.begin(), switches.end(), 0);
  for (const auto& [id, links] : delayed_) switches.push_back(id);
  return switches;
}

void KernelFabric::run_switch(size_t process, Time origin) {
  if (polled_) polled_->run(process, TransportClock(slow_), origin, samples_, counters_[process]);
  const SwitchId id = switch_processes()[process];
  process < scenario_.switches.size() ? sample_queues(id, origin) : delay_packets(id, origin);
}

void KernelFabric::delay_packets(SwitchId id, Time origin) {
  std::vector<DelayLine> lines;
  for (const LinkId link : delayed_.at(id)) {
    const auto end_of = [&](LinkId out) {
      return CableEnd{spaces_[index_of(scenario_.links[out].from)], interface_of(out)};
    };
    lines.emplace_back(end_of(link), end_of(link ^ 1),
                       [this, link, origin](Time now) { return shaper_.delay(link, now - origin); });
  }
  DelayLine::run(lines, TransportClock(slow_), counters_[id]);
}

FabricCounters KernelFabric::counters() const {
  FabricCounters all;
  for (const FabricCounters& each : counters_) {
    all.lateness += each.lateness;
    all.delivered += each.delivered;
    all.overflowed += each.overflowed;
  }
  return all;
}

void KernelFabric::sample_queues(SwitchId id, Time origin) {
  spaces_[id].enter();
  std::map<int, LinkId> trunks;  // By interface index.
  for (LinkId link = 0; link < scenario_.trunk_count(); ++link) {
    if (scenario_.links[link].from.id == id) trunks[if_nametoindex(interface_of(link).c_str())] = link;
  }
  const QdiscReader watch;
  const TransportClock clock(slow_);
  const Duration interval = link_sample_interval(scenario_);
  std::map<int, QueueCounters> before = watch.read();
  for (Duration last = clock.now() - origin;;) {
    const int64_t number = std::max<int64_t>(last / interval, 0);
    if ((number + 1) * interval > scenario_.duration) break;
    std::this_thread::sleep_until(clock.to_real(origin + (number + 1) * interval));
    std::map<int, QueueCounters> now = watch.read();
    const Duration time = clock.now() - origin;
    for (const auto& [interface, link] : trunks) {
      // An event that replaces the queue resets its counters.
      const Rate rate = shaper_.charged_rate(link, time);
      const double use = (now[interface].sent - before[interface].sent) / (time - last) / rate;
      const uint64_t drops = now[interface].drops - std::min(before[interface].drops, now[interface].drops);
      samples_[number * scenario_.trunk_count() + link] = {time, link, std::clamp(use, 0.0, 1.0),
                                                           now[interface].waiting / rate, drops};
    }
    before = std::move(now);
    last = time;
  }
  while (true) pause();
}

void KernelFabric::write_links(const std::filesystem::path& folder) const {
  const std::span<const LinkSample> all = samples_;
  std::vector<LinkSample> taken;
  std::copy_if(all.begin(), all.end(), std::back_inserter(taken),
               [](const LinkSample& sample) { return sample.time > 0s; });
  write_link_samples(folder, scenario_, taken);
}

std::unique_ptr<WorkerLoop> KernelFabric::open(WorkerId worker, EndpointOptions options) {
  if (polled_) polled_->bind_worker(worker);
  spaces_[index_of({true, worker})].enter();
  options.listen = Address::ipv4(0, kPort);
  const Worker& own = scenario_.workers[worker];
  for (uint32_t nic = 0; scenario_.jobs[own.job].has_rails && nic < own.nics; ++nic)
    options.interfaces += interface_of(own.uplink_of(nic)) + ',';
  const LabPolicy policy = scenario_.jobs[scenario_.workers[worker].job].policy;
  if (!is_tcp(policy)) return std::make_unique<UdpWorkerLoop>(options);
  const std::string_view name = to_string(policy);
  return std::make_unique<TcpWorkerLoop>(TcpOptions{options.listen, std::string(name.substr(name.find('-') + 1)),
                                                    options.slow_motion, std::max(options.settings.paths, 1),
                                                    options.settings.dscp});
}

Peer KernelFabric::address_of(WorkerId from, WorkerId to) const {
  const Worker& peer = scenario_.workers[to];
  if (!scenario_.jobs[peer.job].has_rails) return Address::ipv4(addresses_.at({from, to}), kPort);
  std::string text;
  for (uint32_t nic = 0; nic < peer.nics; ++nic)
    text += fmt::format("{}{}:{}", nic > 0 ? "," : "", dotted(nic_address(peer.uplink_of(nic))), kPort);
  return text;
}

}  // namespace taketurns::kernel
