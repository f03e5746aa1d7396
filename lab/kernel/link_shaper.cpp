#include "kernel/link_shaper.h"

#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/pkt_cls.h>

#include "kernel/delay_line.h"

namespace taketurns::kernel {
namespace {

using namespace std::chrono_literals;

/// tbf charges for this header, and the scenario's links do not.
constexpr Bytes kEthernetHeader{14};
/// A veth hop takes up to about this long by itself.
constexpr Duration kVethDelay = 50us;
/// How late tbf's timer may come without costing the link any of its rate.
constexpr Duration kBurstTime = 100us;
/// The kernel queues and drops a segmented send as one, and has no CPU to spare for single packets. So TCP is held to
/// a twentieth of the buffer.
constexpr int kBatchesPerBuffer = 20;

/// A classic BPF program for tc that drops packets with this probability. Kernels often lack netem.
std::string dropping_program(double loss) {
  constexpr uint32_t kRandomNumber = SKF_AD_OFF + SKF_AD_RANDOM;
  return fmt::format("4,{} 0 0 {},{} 1 0 {},{} 0 0 {},{} 0 0 {}", BPF_LD | BPF_W | BPF_ABS, kRandomNumber,
                     BPF_JMP | BPF_JGE | BPF_K, static_cast<uint32_t>(loss * UINT32_MAX), BPF_RET | BPF_K, TC_ACT_SHOT,
                     BPF_RET | BPF_K, TC_ACT_OK);
}

bool hits(const Event& event, LinkId link) { return std::ranges::count(event.links, link) > 0; }
Bytes within_tc_range(Bytes size) { return std::min(size, Bytes(INT32_MAX)); }

}  // namespace

std::string interface_of(LinkId link) { return fmt::format("link{}", link); }

Impairment impairment_or_outage(const Scenario& scenario, LinkId link, Duration time) {
  const Node owner = scenario.links[link].from;
  Impairment impairment = scenario.impairment(link, time);
  impairment.cut |= !owner.is_worker && (scenario.is_dead(owner, time) || scenario.is_paused(owner, time));
  return impairment;
}

Bytes LinkShaper::batch_at(Rate rate) const {
  return std::clamp(rate * (scenario_.buffer / kBatchesPerBuffer), scenario_.mtu, kMaxBatch);
}

Rate LinkShaper::charged_rate(LinkId link, Duration time) const {
  const Rate rate = scenario_.impairment(link, time).rate.value_or(scenario_.links[link].rate);
  return rate * ((scenario_.mtu + kEthernetHeader) / scenario_.mtu);
}

std::string LinkShaper::queue_commands(LinkId link, Duration time) {
  const std::string replace = "qdisc replace dev " + interface_of(link);
  const bool had_tbf = has_tbf_[link];
  has_tbf_[link] = !impairment_or_outage(scenario_, link, time).cut;
  if (!has_tbf_[link]) return replace + " root handle 9: pfifo limit 0\n";

  const Rate rate = charged_rate(link, time);
  const Bytes packet = scenario_.mtu + kEthernetHeader;
  const std::optional<Duration> policer = scenario_.links[link].policer;
  const Bytes burst = std::max(batch_at(rate) + packet * 2 + rate / slow_ * kBurstTime, rate * policer.value_or(0s));
  const Bytes limit = within_tc_range(packet + rate * scenario_.buffer);
  std::string text = fmt::format("{} root handle 1: tbf rate {:.0f}bit burst {} limit {}\n", replace,
                                 (rate / slow_).bits_per_second(), within_tc_range(burst).count(), limit.count());
  // Kernels often lack tc's own policer. With a queue of one batch, tbf comes close.
  if (policer) return text + replace + " parent 1:1 handle 2: pfifo limit 1\n";
  return text + class_commands(link, limit, !had_tbf);
}

// htb serves a class at least one batch in each round, so a quantum below the largest batch would falsify the weights.
Bytes LinkShaper::quantum_of(int weight) const {
  const Rate fastest = std::ranges::max(scenario_.links, {}, &Link::rate).rate;
  const Bytes batch = std::clamp(fastest / slow_ * kBurstTime, batch_at(fastest), kMaxBatch) + scenario_.mtu;
  return batch * (static_cast<double>(weight) / std::ranges::min(scenario_.class_weights));
}

// Kernels often lack the prio and drr queues too. htb, with rates that never bind, serves its classes in order of
// priority, and those of one priority by deficit round robin.
std::string LinkShaper::class_commands(LinkId link, Bytes limit, bool is_new) const {
  const bool is_weighted = !scenario_.class_weights.empty() && !scenario_.links[link].from.is_worker;
  const int classes = is_weighted ? static_cast<int>(scenario_.class_weights.size()) : scenario_.classes;
  if (classes == 1) return {};
  const std::string device = "dev " + interface_of(link);
  std::string text = is_new ? fmt::format("qdisc replace {} parent 1:1 handle 2: htb default 1\n", device) : "";
  for (int number = 1; number <= classes; ++number) {
    if (is_new) {
      const Bytes quantum = is_weighted ? quantum_of(scenario_.class_weights[number - 1]) : kMaxBatch;
      text += fmt::format("class add {} parent 2: classid 2:{} htb rate 10tbit burst 1g cburst 1g quantum {} prio {}\n",
                          device, number, quantum.count(), is_weighted ? 0 : classes - number);
    }
    text += fmt::format("qdisc replace {0} parent 2:{1} handle 1{1}: bfifo limit {2}\n", device, number, limit.count());
  }
  for (int dscp = 0; is_new && dscp <= kMaxDscp; dscp += 8) {
    if (const int own = class_of(dscp, classes); own > 0) {
      text += fmt::format("filter add {} parent 2: protocol ip pref 1 u32 match ip dsfield {:#x} 0xe0 flowid 2:{}\n",
                          device, dscp << 2, own + 1);
    }
  }
  return text;
}

std::string LinkShaper::loss_commands(LinkId link, Duration time) const {
  const auto is_lossy = [link](const Event& event) { return event.impairment.loss > 0 && hits(event, link); };
  if (std::ranges::none_of(scenario_.events, is_lossy)) return {};
  return fmt::format(
      "qdisc replace dev {0} ingress\n"
      "filter replace dev {0} ingress protocol all pref 1 handle 1 bpf da bytecode \"{1}\"\n",
      interface_of(link ^ 1), dropping_program(scenario_.impairment(link, time).loss));
}

Duration LinkShaper::delay(LinkId link, Duration time) const {
  const Duration whole = scenario_.delay_of(link) + scenario_.impairment(link, time).delay;
  return whole > kVethDelay ? whole : 0s;
}

bool LinkShaper::is_ever_delayed(LinkId link) const {
  return scenario_.delay_of(link) > kVethDelay || std::ranges::any_of(scenario_.events, [&](const Event& event) {
           return hits(event, link) && delay(link, event.at) > 0s;
         });
}

std::string LinkShaper::delay_commands(LinkId link, Duration time) const {
  return fmt::format("neighbour replace {} lladdr {} dev {} nud permanent\n", kGateway,
                     delay(link, time) > 0s ? kDelayLineAddress : kHardwareAddress, interface_of(link));
}

}  // namespace taketurns::kernel
