#include "plan/direct_steps.h"

#include <numeric>

#include "plan/chunk_pool.h"
#include "plan/nesting.h"

namespace taketurns::collective {
namespace {

/// A NIC may have the bytes of so many round trips in flight,
constexpr double kRoundTripsInFlight = 2;
/// and of this part of the queue budget, so that it keeps its share behind the queue of other jobs.
constexpr double kQueueInFlight = 0.25;

/// Virtual machines state no rate, and clouds commonly give one flow this much.
constexpr uint32_t kUnstatedMegabits = 5000;

/// The control law alone holds so many flows through one NIC to their share.
constexpr size_t kMaxFlowsWithoutBudget = 8;
/// It holds this many if each opens at its part of a stated rate, and the call lasts so many round trips. Under a
/// budget they would send by fits and starts, and could not follow their weights.
constexpr size_t kMaxPacedFlows = 64;
constexpr double kMinPacedRoundTrips = 16;
/// A longer path may jitter by more than the queue that such small bids hold, and they would yield to it.
constexpr Duration kMaxPacedRoundTrip = std::chrono::milliseconds(1);
/// A group without sites knows no racks. It takes them to hold half of its hosts, but no more than this.
constexpr int kMostHostsInRack = 8;

struct Block {
  int peer;
  Input bytes;
};

double budget_of_nic(const PathModel& path, Duration queue_budget) {
  return kRoundTripsInFlight * 2 * static_cast<double>(path.bytes_per_hop()) +
         kQueueInFlight * to_seconds(queue_budget) *
             Rate::bits_per_second(1e6 * path.megabits_per_second).bytes_per_second();
}

bool needs_budget(const PathModel& path, bool is_rate_stated, size_t flows_on_nic, double bytes_on_nic) {
  const bool can_pace = is_rate_stated && path.round_trip < kMaxPacedRoundTrip &&
                        bytes_on_nic >= kMinPacedRoundTrips * 2 * static_cast<double>(path.bytes_per_hop());
  return flows_on_nic > (can_pace ? kMaxPacedFlows : kMaxFlowsWithoutBudget);
}

/// Every host of a rack sends across its uplink, where a ring has one flow. So they divide one bid there.
double bid_of_all_to_all(const Topology& topology) {
  const int hosts = topology.host_count();
  const int in_rack =
      topology.has_sites() ? static_cast<int>(topology.own_site().size()) : std::min(hosts / 2, kMostHostsInRack);
  return (hosts - 1.0) / (in_rack * (hosts - in_rack));
}

FlowSplit split_of_rank(const Signature& call, const Topology& topology) {
  if (call.kind == CallKind::scatter) return {};
  if (call.kind == CallKind::all_to_all)
    return {1.0 / topology.ranks_on_nic(),
            bid_of_all_to_all(topology) * topology.ranks_on_nic() / static_cast<double>(topology.own_host().size())};
  // The flows of a gather all meet at the root's link.
  return {.bid = 1.0 / static_cast<double>(topology.size() - topology.hosts()[topology.host_of(call.root)].size())};
}

/// The order in which this rank sends to the others. It goes from host to host, and a host's ranks begin evenly spaced.
/// So what a NIC has in flight is spread over many hosts, and little of it meets at any one.
std::vector<int> peers_in_order(const Topology& topology) {
  const std::vector<int>& own_host = topology.own_host();
  const size_t index = std::ranges::find(own_host, topology.rank()) - own_host.begin();
  const size_t hosts = topology.hosts().size();
  const size_t first = topology.host_of(topology.rank()) + index * hosts / own_host.size();
  std::vector<int> peers;
  for (int pass = 0; pass < topology.most_on_a_host(); ++pass) {
    for (size_t step = 0; step < hosts; ++step) {
      const std::vector<int>& host = topology.hosts()[(first + step) % hosts];
      if (pass < std::ssize(host)) peers.push_back(host[(index + pass) % host.size()]);
    }
  }
  std::erase(peers, topology.rank());
  return peers;
}

/// Each block's chunks are spread evenly over the call, so the rank that is sent the most is kept busy throughout.
void add_sends(Plan& plan, const std::vector<Block>& blocks) {
  struct Chunk {
    double due;
    const Block* block;
    size_t offset;
  };
  std::vector<Chunk> chunks;
  for (const Block& block : blocks) {
    const double phase = static_cast<double>(&block - blocks.data()) / static_cast<double>(blocks.size());
    const size_t count = divide_up(block.bytes.size(), kChunkSize);
    for (size_t index = 0; index < count; ++index)
      chunks.push_back({(static_cast<double>(index) + phase) / static_cast<double>(count), &block, index * kChunkSize});
  }
  std::ranges::stable_sort(chunks, {}, &Chunk::due);
  for (const auto& [due, block, offset] : chunks)
    plan.bulk_for(block->bytes.size()).send(block->peer, chunk_at(block->bytes, offset));
}

}  // namespace

void add_direct_steps(Plan& plan, const Topology& topology, Duration queue_budget) {
  const int rank = topology.rank();
  const CallKind kind = plan.call.kind;
  const auto moves = [&](int from, int to) {
    return kind == CallKind::all_to_all || (kind == CallKind::gather ? to : from) == plan.call.root;
  };
  const auto input_for = [&](int peer) { return plan.inputs[kind == CallKind::gather ? 0 : peer]; };
  const auto output_for = [&](int peer) { return plan.outputs[kind == CallKind::scatter ? 0 : peer]; };
  // Both ends must decide alike, and know only their own block. So it is small if all the blocks that could pass
  // through one NIC with it would be small together, or if it adds little to the signature that goes anyway.
  const size_t blocks_on_nic = (topology.size() - 1) * (kind == CallKind::all_to_all ? topology.most_on_a_host() : 1);
  const auto is_small = [&](int peer, size_t size) {
    return size <= sizeof(Signature) || size * (topology.is_remote(peer) ? blocks_on_nic : 1) <= kMaxEagerBytes;
  };

  const std::vector<int> peers = peers_in_order(topology);
  std::vector<Block> large;
  for (const int peer : peers) {
    if (!moves(rank, peer)) continue;
    const Input block = input_for(peer);
    is_small(peer, block.size()) ? plan.eager.push_back({Step::Kind::send, peer, block.size(), block.data()})
                                 : large.push_back({peer, block});
  }
  add_sends(plan, large);
  for (const int peer : peers) {
    if (!moves(peer, rank)) continue;
    const Output block = output_for(peer);
    if (is_small(peer, block.size())) {
      plan.eager.push_back({Step::Kind::receive, peer, block.size(), nullptr, block.data()});
      continue;
    }
    for (size_t offset = 0; offset < block.size(); offset += kChunkSize)
      plan.bulk_for(block.size()).receive(peer, chunk_at(block, offset));
  }
  if (moves(rank, rank)) plan.copy_own_block(input_for(rank), output_for(rank));

  // A budget only caps what the control law sends, and the flows open by the stated rate too.
  const uint32_t stated = topology.stated_megabits();
  const PathModel path{topology.crossing().round_trip, stated > 0 ? stated : kUnstatedMegabits};
  std::array<double, kSizeClasses> sent{};
  const int senders = kind == CallKind::scatter ? 1 : topology.ranks_on_nic();
  size_t flows = 0;
  for (const Block& block : large) {
    if (!topology.is_remote(block.peer)) continue;
    ++flows;
    sent[&plan.bulk_for(block.bytes.size()) - plan.bulk.data()] += static_cast<double>(block.bytes.size());
  }
  for (size_t index = 0; index < kSizeClasses; ++index) {
    if (sent[index] == 0) continue;
    const double all_sent = std::reduce(sent.begin(), sent.end());
    const double part = sent[index] / all_sent;
    const FlowSplit whole = split_of_rank(plan.call, topology);
    plan.bulk[index].split = {whole.part * part, whole.bid};
    plan.bulk[index].sends_side_by_side = !needs_budget(path, stated > 0, flows * senders, all_sent * senders);
    if (plan.bulk[index].sends_side_by_side) continue;
    plan.bulk[index].split = {.bid = whole.part * part * whole.bid};
    plan.bulk[index].budget = static_cast<size_t>(part * budget_of_nic(path, queue_budget) / senders) + 1;
  }
}

}  // namespace taketurns::collective
