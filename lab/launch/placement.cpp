#include "launch/placement.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <map>

#include "launch/demand.h"
#include "launch/slicing.h"
#include "scenario/load.h"

namespace taketurns {
namespace {

/// The average share of one core that a part may use. Coinciding bursts raise its load severalfold.
constexpr double kMaxWorkPerPart = 0.45;
/// A port between switches costs this much more when its bundles cross a network.
constexpr double kNetworkCost = 2;
/// CPU seconds that each end of a real network spends on a packet and its share of the acknowledgements.
constexpr double kCrossingPerPacket = 6e-6;
/// That cost is per datagram. A host with fewer workers than this sends smaller bundles, so each packet costs more.
constexpr double kWorkersForFullBundles = 30;
constexpr double kMaxSmallBundleCost = 4;  // The factor when each bundle holds a single batch.

/// A worker with its two links, or one link between switches.
struct Piece {
  LinkId link;  // Leaves a switch.
  double host_work;
  double part_work;
};

/// Lists the pieces in the order in which packets pass them. For each switch, that is the ports that lead to it from
/// switches without workers, then its workers, then its own ports. Wherever the list is split between hosts, a ring
/// then crosses the split only once.
std::vector<Piece> list_pieces(const Scenario& scenario, bool crosses_network) {
  const CpuDemand demand = cpu_demand(scenario);
  std::vector<std::deque<Piece>> near(scenario.switches.size());
  std::vector<bool> has_workers(near.size());
  for (WorkerId id = 0; id < scenario.workers.size(); ++id) {
    const Worker& worker = scenario.workers[id];
    const double ports = demand.ports[worker.uplink] + demand.ports[worker.downlink];
    near[worker.attached_to].push_back({worker.downlink, demand.workers[id] + ports, ports});
    has_workers[worker.attached_to] = true;
  }
  for (LinkId id = 0; id < scenario.trunk_count(); ++id) {
    const Link& link = scenario.links[id];
    const Piece port{id, demand.ports[id], demand.ports[id] * (crosses_network ? kNetworkCost : 1)};
    const bool follows_target = !has_workers[link.from.id] && has_workers[link.to.id];
    follows_target ? near[link.to.id].push_front(port) : near[link.from.id].push_back(port);
  }
  std::vector<Piece> pieces;
  for (const auto& own : near) pieces.insert(pieces.end(), own.begin(), own.end());
  return pieces;
}

/// The CPU cost, in cores, to each of two pieces if they are on different hosts. The key is their indices.
std::map<std::pair<size_t, size_t>, double> crossing_work(const Scenario& scenario, const std::vector<Piece>& pieces,
                                                          size_t hosts) {
  const double workers_on_a_host = static_cast<double>(scenario.workers.size()) / static_cast<double>(hosts);
  const double small_bundle_cost = std::clamp(kWorkersForFullBundles / workers_on_a_host, 1.0, kMaxSmallBundleCost);
  std::vector<size_t> piece_of(scenario.links.size());
  for (size_t index = 0; index < pieces.size(); ++index) piece_of[pieces[index].link] = index;
  for (const Worker& worker : scenario.workers) piece_of[worker.uplink] = piece_of[worker.downlink];
  const std::vector<Rate> offered = offered_load(scenario).links;
  std::map<std::pair<size_t, size_t>, double> work;
  for (const Job& job : scenario.jobs) {
    for (const Flow& flow : job.flows) {
      const Rate rate = std::min(offered[flow.route.front()], scenario.links[flow.route.front()].rate) * flow.part;
      const double packets = rate.bytes_per_second() / static_cast<double>(scenario.mtu.count());
      for (size_t hop = 1; hop < flow.route.size(); ++hop) {
        const LinkId from = flow.route[hop - 1];
        const LinkId to = flow.route[hop];
        const bool joins_trunks = std::max(from, to) < scenario.trunk_count();
        work[{piece_of[from], piece_of[to]}] += packets * kCrossingPerPacket * (joins_trunks ? 1 : small_bundle_cost);
      }
    }
  }
  return work;
}

/// Returns the index at which each host's pieces begin, followed by the size of the list.
std::vector<size_t> share_out(const Scenario& scenario, const std::vector<Piece>& pieces, size_t hosts) {
  if (hosts == 1) return {0, pieces.size()};
  const auto crossings = crossing_work(scenario, pieces, hosts);
  double total = 1e-9;
  for (const Piece& piece : pieces) total += piece.host_work;
  for (const auto& [ends, work] : crossings) total += 2 * work;
  const auto whole = [&](double work) { return static_cast<int64_t>(work / total * (kMaxLineCost / 2.0)); };

  std::vector<PieceCosts> line;
  line.reserve(pieces.size());
  for (const Piece& piece : pieces) line.push_back({1 + whole(piece.host_work)});
  for (const auto& [ends, work] : crossings) {
    line[ends.first].crossing_costs[ends.second] += whole(work);
    line[ends.second].crossing_costs[ends.first] += whole(work);
  }
  return slice_evenly(line, hosts);
}

/// For each switch, the one whose processes serve its ports. Switches that have no workers, and that no event kills or
/// pauses, all use the first of them. With a process for each of 15 spines, a rack's bundles would be a fifteenth the
/// size, and every host would run all 15.
std::vector<SwitchId> servers_of(const Scenario& scenario) {
  std::vector<bool> needs_own(scenario.switches.size());
  for (const Worker& worker : scenario.workers) needs_own[worker.attached_to] = true;
  for (const Event& event : scenario.events) {
    for (const SwitchId id : event.switches) needs_own[id] = true;
  }
  const auto first = static_cast<SwitchId>(std::ranges::find(needs_own, false) - needs_own.begin());
  std::vector<SwitchId> servers(needs_own.size());
  for (SwitchId id = 0; id < servers.size(); ++id) servers[id] = needs_own[id] ? id : first;
  return servers;
}

}  // namespace

std::vector<PartId> Placement::parts_on(HostIndex host) const {
  std::vector<PartId> found;
  for (PartId part = 0; part < parts.size(); ++part) {
    if (parts[part].host == host) found.push_back(part);
  }
  return found;
}

std::vector<WorkerId> Placement::workers_on(HostIndex host) const {
  std::vector<WorkerId> found;
  for (WorkerId worker = 0; worker < hosts.size(); ++worker) {
    if (hosts[worker] == host) found.push_back(worker);
  }
  return found;
}

Placement place(const Scenario& scenario, size_t hosts, double slow) {
  const std::vector<Piece> pieces = list_pieces(scenario, hosts > 1);
  const std::vector<size_t> cuts = share_out(scenario, pieces, hosts);
  const std::vector<SwitchId> servers = servers_of(scenario);
  std::map<std::pair<HostIndex, SwitchId>, std::vector<Piece>> groups;
  for (HostIndex host = 0; host < hosts; ++host) {
    for (size_t index = cuts[host]; index < cuts[host + 1]; ++index) {
      groups[{host, servers[scenario.links[pieces[index].link].from.id]}].push_back(pieces[index]);
    }
  }

  Placement placement{{}, std::vector<PartId>(scenario.links.size()), std::vector<HostIndex>(scenario.workers.size())};
  std::vector<uint32_t> parts_on(hosts);
  for (const auto& [key, group] : groups) {
    const auto [host, of_switch] = key;
    double work = 0;
    for (const Piece& piece : group) work += piece.part_work / slow;
    const double share = work / std::ceil(work / kMaxWorkPerPart);
    double given = 0;
    for (double due = 0; const Piece& piece : group) {
      if (&piece == &group.front() || given + piece.part_work / slow / 2 > due) {
        placement.parts.push_back({of_switch, host, parts_on[host]++});
        due += share;
      }
      given += piece.part_work / slow;
      const auto part = static_cast<PartId>(placement.parts.size() - 1);
      placement.owners[piece.link] = part;
      if (const Node end = scenario.links[piece.link].to; end.is_worker) {
        placement.owners[scenario.workers[end.id].uplink] = part;
        placement.hosts[end.id] = host;
      }
    }
  }
  return placement;
}

}  // namespace taketurns
