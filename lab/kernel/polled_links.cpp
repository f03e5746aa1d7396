#include "kernel/polled_links.h"

#include <poll.h>

#include <algorithm>
#include <unordered_map>

#include "kernel/link_model.h"
#include "kernel/link_shaper.h"

namespace taketurns::kernel {

bool polling_pays(const Scenario& scenario, double slow, double cores) {
  constexpr Rate kLeastRate = Rate::bits_per_second(4e9);
  constexpr double kLeastCores = 4;
  if (scenario.nic_count > scenario.workers.size()) return false;  // The poller knows one NIC for each worker.
  return cores >= kLeastCores && std::ranges::min(scenario.links, {}, &Link::rate).rate / slow >= kLeastRate;
}

class PolledLinks::Poller {
 public:
  Poller(PolledLinks& links, const Part& part, TransportClock clock, Time origin, FabricCounters& counters)
      : scenario_(links.scenario_), clock_(clock), origin_(origin), counters_(counters), model_(scenario_) {
    for (const auto& [pair, address] : links.addresses_) pairs_[address] = pair;
    for (const SwitchId id : part.switches) {
      inputs_.push_back({holds_.emplace_back(std::move(links.holds_.at(id))).descriptor(), POLLIN});
    }
    for (LinkId link = 0; link < scenario_.trunk_count(); ++link) {
      if (part.links[link]) meters_.try_emplace(link, link, Time());
    }
  }

  [[noreturn]] void run(std::span<LinkSample> samples) {
    const Duration interval = link_sample_interval(scenario_);
    for (int64_t taken = 0;;) {
      const Time now = take_batches();
      settle_batches(now);
      if (const Duration due = (taken + 1) * interval; now < Time(due) || due > scenario_.duration) continue;
      for (auto& [link, meter] : meters_) {
        samples[taken * scenario_.trunk_count() + link] = meter.sample(model_.port(link), now, now.time_since_epoch());
      }
      taken = now.time_since_epoch() / interval;
    }
  }

 private:
  Time in_scenario(Time real) const { return Time(clock_.from_real(real) - origin_); }

  /// Returns the time up to which all batches have been taken. Reading an empty socket would take a lock that the
  /// senders need, which poll() does not.
  Time take_batches() {
    Time complete_until = in_scenario(std::chrono::steady_clock::now());
    if (poll(inputs_.data(), inputs_.size(), 0) <= 0) return complete_until;
    uint64_t overflows = 0;
    for (uint64_t hold = 0; hold < holds_.size(); ++hold) {
      const std::span<const HeldBatch> batches =
          inputs_[hold].revents != 0 ? holds_[hold].take() : std::span<const HeldBatch>();
      for (const HeldBatch& batch : batches) {
        model_.add({hold << 32 | batch.id, &route_of(batch), size_of(batch), batch.dscp}, in_scenario(batch.arrived));
      }
      if (batches.size() == PacketHold::kBatchesAtOnce)
        complete_until = std::min(complete_until, in_scenario(batches.back().arrived));
      overflows += holds_[hold].overflows();
    }
    counters_.overflowed = overflows;
    return complete_until;
  }

  void settle_batches(Time until) {
    arrivals_.clear();
    while (const std::optional<LinkModel::Outcome> outcome = model_.next(until)) {
      holds_[outcome->id >> 32].decide(static_cast<uint32_t>(outcome->id), outcome->has_arrived);
      if (outcome->has_arrived) arrivals_.push_back(outcome->time);
    }
    for (PacketHold& hold : holds_) hold.flush();
    if (arrivals_.empty()) return;
    const Time delivered = in_scenario(std::chrono::steady_clock::now());
    for (const Time due : arrivals_) counters_.lateness.add(delivered - due);
    counters_.delivered += arrivals_.size();
  }

  // The kernel does not say where it will cut a batch. Both transports fill the MTU.
  Bytes size_of(const HeldBatch& batch) const {
    return batch.payload + batch.headers * std::max(std::ceil(batch.payload / (scenario_.mtu - batch.headers)), 1.0);
  }

  const Route& route_of(const HeldBatch& batch) {
    const bool is_hashed = scenario_.routing == Routing::ecmp;
    const uint32_t ports = is_hashed ? uint32_t{batch.source_port} << 16 | batch.target_port : 0;
    Route& route = routes_[uint64_t{batch.target_address} << 32 | ports];
    if (!route.empty()) return route;
    const auto [from, to] = pairs_.at(batch.target_address);
    route =
        is_hashed ? scenario_.hashed_route(from, to, batch.source_port, batch.target_port) : scenario_.route(from, to);
    return route;
  }

  const Scenario& scenario_;
  const TransportClock clock_;
  const Time origin_;
  FabricCounters& counters_;
  LinkModel model_;
  std::vector<PacketHold> holds_;
  std::vector<pollfd> inputs_;
  std::map<uint32_t, std::pair<WorkerId, WorkerId>> pairs_;  // By the receiver's address.
  std::unordered_map<uint64_t, Route> routes_;               // By that address and the ports.
  std::map<LinkId, LinkMeter> meters_;
  std::vector<Time> arrivals_;
};

PolledLinks::PolledLinks(const Scenario& scenario, std::span<const NetworkNamespace> switches,
                         const PairAddresses& addresses)
    : scenario_(scenario), addresses_(addresses) {
  std::map<SwitchId, std::vector<bool>> crossed;
  for (const auto& [pair, address] : addresses) {
    std::vector<bool>& links = crossed[scenario.workers[pair.second].attached_to];
    links.resize(scenario.links.size(), scenario.routing == Routing::ecmp);
    for (const LinkId link : scenario.route(pair.first, pair.second)) links[link] = true;
  }
  for (auto& [id, links] : crossed) {
    std::vector<std::string> interfaces;
    for (const Worker& worker : scenario.workers) {
      if (worker.attached_to == id) interfaces.push_back(interface_of(worker.downlink));
    }
    hold_packets_for(switches[id], interfaces);
    holds_.try_emplace(id, switches[id]);
    add_part({{id}, std::move(links)});
  }
}

void PolledLinks::add_part(Part part) {
  constexpr size_t kCoresPerPoller = 4;
  const bool has_spare_core = parts_.size() < cores_.size() / kCoresPerPoller;
  std::erase_if(parts_, [&](const Part& other) {
    const auto is_apart = [](bool one, bool another) { return !(one && another); };
    if (std::ranges::equal(part.links, other.links, is_apart) && has_spare_core) return false;
    part.switches.insert(part.switches.end(), other.switches.begin(), other.switches.end());
    std::transform(part.links.begin(), part.links.end(), other.links.begin(), part.links.begin(), std::logical_or());
    return true;
  });
  parts_.push_back(std::move(part));
}

void PolledLinks::run(size_t poller, TransportClock clock, Time origin, std::span<LinkSample> samples,
                      FabricCounters& counters) {
  bind_to(shares().of_poller(poller));
  Poller(*this, parts_[poller], clock, origin, counters).run(samples);
}

}  // namespace taketurns::kernel
