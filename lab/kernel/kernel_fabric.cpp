#include "kernel/kernel_fabric.h"

#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/pkt_cls.h>
#include <net/if.h>

#include <numeric>
#include <set>
#include <thread>

#include "kernel/queue_watch.h"
#include "kernel/tcp_loop.h"
#include "workload/worker.h"

namespace taketurns::kernel {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kFirstAddress = 0x0a000001;
constexpr uint16_t kPort = 7000;
constexpr size_t kMostNodes = 4096;
/// Every interface has this hardware address, and knows the far end of its cable as this gateway.
constexpr std::string_view kHardwareAddress = "02:00:00:00:00:01";
constexpr std::string_view kGateway = "169.254.0.1";
/// tbf counts it, and the scenario's links do not.
constexpr int64_t kEthernetHeader = 14;
/// A veth hop takes about this long by itself, and tbf can add no more.
constexpr Duration kLongestDelay = 50us;
/// How late tbf's timer may come without costing the link any of its rate.
constexpr Duration kBurstTime = 100us;
/// The kernel queues and drops a segmented send as one, and has no CPU to spare for single packets. So TCP is held to
/// the batches that the transport sends: a twentieth of the buffer, up to 64 KB.
constexpr int kBatchesPerBuffer = 20;
constexpr Bytes kLargestBatch{65'536};

Bytes batch_at(Rate rate, const Scenario& scenario) {
  return std::clamp(rate * (scenario.buffer / kBatchesPerBuffer), scenario.mtu, kLargestBatch);
}

std::string dotted(uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 0xff, address >> 8 & 0xff, address & 0xff);
}

void refuse_what_tbf_cannot_play(const Scenario& scenario) {
  const auto refuse = [](const std::string& what) {
    throw Error(ErrorCode::invalid_argument, "the kernel fabric cannot play " + what + "; use the software fabric");
  };
  if (scenario.switches.size() + scenario.workers.size() > kMostNodes) {
    refuse(fmt::format("more than {} workers and switches", kMostNodes));
  }
  if (scenario.delay > kLongestDelay) refuse("a delay of more than " + to_string(kLongestDelay));
  for (const Event& event : scenario.events) {
    const Impairment& fault = event.impairment;
    if (fault.corrupt + fault.duplicate + fault.reorder > 0) refuse("random corruption, duplicates or reordering");
    if (fault.delay > kLongestDelay) refuse("a delay of more than " + to_string(kLongestDelay));
  }
}

/// A classic BPF program for tc that drops packets with this probability. Kernels often lack netem.
std::string dropping_program(double loss) {
  constexpr uint32_t kRandomNumber = SKF_AD_OFF + SKF_AD_RANDOM;
  return fmt::format("4,{} 0 0 {},{} 1 0 {},{} 0 0 {},{} 0 0 {}", BPF_LD | BPF_W | BPF_ABS, kRandomNumber,
                     BPF_JMP | BPF_JGE | BPF_K, static_cast<uint32_t>(loss * UINT32_MAX), BPF_RET | BPF_K, TC_ACT_SHOT,
                     BPF_RET | BPF_K, TC_ACT_OK);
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

KernelFabric::KernelFabric(const Scenario& scenario, double slow)
    : scenario_(scenario),
      slow_(slow),
      samples_(scenario.duration / link_sample_interval(scenario) * scenario.trunk_count() + 1) {
  refuse_what_tbf_cannot_play(scenario);
  for (WorkerId worker = 0; worker < scenario.workers.size(); ++worker) {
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
    const Bytes batch = is_tcp_nic ? batch_at(scenario.links[link].rate, scenario) : kLargestBatch * 2;
    commands[index_of(from)] += fmt::format(
        "link set link{0} addrgenmode none\n"
        "link set link{0} address {1} mtu {2} gso_max_segs {4} up\n"
        "neighbour add {3} lladdr {1} dev link{0} nud permanent\n",
        link, kHardwareAddress, scenario.mtu.count(), kGateway, batch.count() / scenario.mtu.count());
  }
  add_routes(commands);
  for (size_t node = 0; node < spaces_.size(); ++node) spaces_[node].run_batch("ip", commands[node]);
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
  for (const auto& [pair, address] : addresses_) {
    commands[index_of({true, pair.second})] += fmt::format("address add {}/32 dev lo\n", dotted(address));
  }
  // The kernel's 200 ms would cost TCP a whole iteration for each lost tail.
  const auto least_timeout = std::chrono::ceil<std::chrono::milliseconds>((5ms + 2 * scenario_.buffer) * slow_);
  for (const auto& [pair, address] : addresses_) {
    Route route = scenario_.route(pair.first, pair.second);
    if (scenario_.routing == Routing::ecmp) {
      add_multipath_routes(pair.first, pair.second, commands);
      route = {route.front(), route.back()};
    }
    for (const LinkId link : route) {
      const Node from = scenario_.links[link].from;
      std::string& text = commands[index_of(from)];
      text += fmt::format("route add {}/32 via {} dev link{} onlink", dotted(address), kGateway, link);
      if (from.is_worker) {
        text += fmt::format(" src {} rto_min {}ms", dotted(addresses_.at({pair.second, pair.first})),
                            least_timeout.count());
      }
      text += '\n';
    }
  }
}

void KernelFabric::add_multipath_routes(WorkerId from, WorkerId to, std::vector<std::string>& commands) const {
  const SwitchId last = scenario_.workers[to].attached_to;
  for (std::set<SwitchId> tier{scenario_.workers[from].attached_to}; !tier.contains(last);) {
    for (const SwitchId here : std::exchange(tier, {})) {
      std::string& text = commands[here];
      text += fmt::format("route add {}/32", dotted(addresses_.at({from, to})));
      for (const LinkId link : scenario_.next_hops(here, last)) {
        text += fmt::format(" nexthop via {} dev link{} onlink", kGateway, link);
        tier.insert(scenario_.links[link].to.id);
      }
      text += '\n';
    }
  }
}

std::string KernelFabric::queue_of(LinkId link, Duration time) const {
  const Node owner = scenario_.links[link].from;
  const bool is_switch_down = !owner.is_worker && (scenario_.is_dead(owner, time) || scenario_.is_paused(owner, time));
  if (scenario_.impairment(link, time).cut || is_switch_down) return "pfifo limit 0";
  const Rate rate = charged_rate(link, time);
  const Bytes packet = scenario_.mtu + Bytes(kEthernetHeader);
  return fmt::format("tbf rate {:.0f}bit burst {} limit {}", (rate / slow_).bits_per_second(),
                     (batch_at(rate, scenario_) + packet * 2 + rate / slow_ * kBurstTime).count(),
                     std::min<int64_t>((packet + rate * scenario_.buffer).count(), INT32_MAX));
}

Rate KernelFabric::charged_rate(LinkId link, Duration time) const {
  const Rate rate = scenario_.impairment(link, time).rate.value_or(scenario_.links[link].rate);
  return rate * ((scenario_.mtu + Bytes(kEthernetHeader)) / scenario_.mtu);
}

void KernelFabric::shape(const std::vector<LinkId>& links, Duration time) const {
  std::map<size_t, std::string> commands;
  for (const LinkId link : links) {
    commands[index_of(scenario_.links[link].from)] +=
        fmt::format("qdisc replace dev link{} root {}\n", link, queue_of(link, time));
    const auto is_lossy = [link](const Event& event) {
      return event.impairment.loss > 0 && std::ranges::count(event.links, link) > 0;
    };
    if (std::ranges::none_of(scenario_.events, is_lossy)) continue;
    // At the far end, so that a lost packet has used the link.
    commands[index_of(scenario_.links[link].to)] += fmt::format(
        "qdisc replace dev link{0} ingress\n"
        "filter replace dev link{0} ingress protocol all pref 1 handle 1 bpf da bytecode \"{1}\"\n",
        link ^ 1, dropping_program(scenario_.impairment(link, time).loss));
  }
  for (const auto& [node, text] : commands) spaces_[node].run_batch("tc", text);
}

void KernelFabric::apply(const Change& change) {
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
  std::vector<SwitchId> switches(scenario_.switches.size());
  std::iota(switches.begin(), switches.end(), 0);
  return switches;
}

void KernelFabric::run_switch(size_t process, Time origin) {
  spaces_[process].enter();
  std::map<int, LinkId> trunks;  // By interface index.
  for (LinkId link = 0; link < scenario_.trunk_count(); ++link) {
    if (scenario_.links[link].from.id == process) trunks[if_nametoindex(fmt::format("link{}", link).c_str())] = link;
  }
  const QueueWatch watch;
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
      const Rate rate = charged_rate(link, time);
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
  spaces_[index_of({true, worker})].enter();
  options.listen = Address::ipv4(0, kPort);
  const LabPolicy policy = scenario_.jobs[scenario_.workers[worker].job].policy;
  if (!is_tcp(policy)) return std::make_unique<UdpWorkerLoop>(options);
  const std::string_view name = to_string(policy);
  return std::make_unique<TcpWorkerLoop>(TcpOptions{options.listen, std::string(name.substr(name.find('-') + 1)),
                                                    options.slow_motion, std::max(options.settings.paths, 1)});
}

Address KernelFabric::address_of(WorkerId from, WorkerId to) const {
  return Address::ipv4(addresses_.at({from, to}), kPort);
}

}  // namespace taketurns::kernel
