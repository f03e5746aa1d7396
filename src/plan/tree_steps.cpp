#include "plan/tree_steps.h"

#include <bit>

#include "plan/chunk_pool.h"
#include "plan/hash.h"

namespace taketurns::collective {
namespace {

constexpr int kMaxRadix = 8;
constexpr int kLongestChainInHost = 8;
/// Handling a message costs about as much as moving these bytes. Chunks are multiples of it.
constexpr size_t kLeastChunk = kChunkSize / 16;
/// A chain leaves each rack once, so it is chosen unless it takes longer than this, compared with a tree.
constexpr uint64_t kMostPercentForChain = 120;

/// A chunk is passed on only once it is whole, so deep trees want small ones. At this size, waiting for so many chunks
/// costs as much as handling all the messages.
size_t best_chunk(size_t size, size_t waits) {
  const size_t waits_in_percent = std::max<size_t>(100 * waits, 1);
  size_t chunk = kChunkSize;
  while (chunk > kLeastChunk && waits_in_percent * chunk * (chunk / kLeastChunk) > 100 * size) chunk -= kLeastChunk;
  return chunk;
}

TreeRoute estimate(std::vector<TreeShape> trees, int depth, size_t size, const PathModel& path, int per_host) {
  const int radix = trees[0].radix;
  const size_t waits = (depth - 1) * radix + per_host - 1;
  const size_t chunk = best_chunk(size, waits);
  const size_t sent = size * radix / trees.size();
  for (TreeShape& tree : trees) {
    tree.radix_in_host = per_host > kLongestChainInHost ? 2 : 1;
    tree.has_relays = chunk == kChunkSize;
  }
  return {std::move(trees), chunk, sent + depth * path.bytes_per_hop() + waits * chunk};
}

void pass_down(BulkPlan& bulk, const TreeNode& node, const Pieces& data) {
  const Pieces arrived = node.parent == TreeNode::kNone ? data : bulk.receive(node.parent, data);
  for (auto child = node.children.rbegin(); child != node.children.rend(); ++child) bulk.send(child->rank, arrived);
}

void pass_up(BulkPlan& bulk, const TreeNode& node, const Pieces& data, int all_ranks) {
  Pieces sum = data;
  int ranks = 1;
  for (const TreeNode::Child& child : node.children) {
    const Operands operands{child.ranks, ranks, child.ranks + ranks == all_ranks};
    sum = bulk.reduce(bulk.receive_like(child.rank, data), sum, operands, operands.completes ? data : Pieces());
    ranks += child.ranks;
  }
  if (node.parent != TreeNode::kNone) bulk.send(node.parent, sum);
}

}  // namespace

uint64_t TreeRoute::hash() const {
  uint64_t hash = extend_hash(0, chunk);
  for (const TreeShape& tree : trees)
    hash = extend_hash(hash, tree.kind, tree.radix, tree.radix_in_host, tree.has_relays);
  return hash;
}

TreeRoute choose_trees(const Plan& plan, const Topology& topology) {
  const int hosts = topology.host_count();
  if (hosts == 1) return {{TreeShape()}};
  const auto route = [&](std::vector<TreeShape> trees, int depth) {
    return estimate(std::move(trees), depth, plan.call.size,
                    plan.kernel != nullptr ? kNominalPath : topology.path(plan.megabits), topology.most_on_a_host());
  };
  std::vector<TreeRoute> routes;
  for (int radix = 1; radix <= std::min(kMaxRadix, hosts - 1); ++radix)
    routes.push_back(route({{.radix = radix}}, tree_depth(hosts, radix)));
  routes.front().cost = routes.front().cost * 100 / kMostPercentForChain;
  routes.push_back(route({{TreeShape::Kind::first_twin, 2}, {TreeShape::Kind::second_twin, 2}},
                         static_cast<int>(std::bit_width<unsigned>(hosts - 1))));
  return std::ranges::min(routes, {}, &TreeRoute::cost);
}

void add_tree_steps(Plan& plan, const Topology& topology, const TreeRoute& route) {
  std::vector<TreeNode> nodes;
  nodes.reserve(route.trees.size());
  for (const TreeShape& tree : route.trees) nodes.emplace_back(topology, plan.call.root, tree);
  const Input data = plan.inputs.empty() ? plan.outputs[0] : plan.inputs[0];
  BulkPlan& bulk = plan.bulk_for(data.size());
  for (size_t offset = 0; offset < data.size(); offset += route.chunk) {
    const TreeNode& node = nodes[bulk.round++ % nodes.size()];
    const Pieces chunk = chunk_at(data, offset, route.chunk);
    plan.kernel != nullptr ? pass_up(bulk, node, chunk, topology.size()) : pass_down(bulk, node, chunk);
  }
  // The flows from a host's children meet at its link.
  if (plan.kernel != nullptr) bulk.split.bid = static_cast<double>(nodes.size()) / route.trees[0].radix;
}

}  // namespace taketurns::collective
