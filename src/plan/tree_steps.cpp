#include "plan/tree_steps.h"

#include <bit>
#include <utility>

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
/// One pair of hosts seldom fills a long path, so up to this many share a crossing, each with a few chunks at least.
constexpr size_t kMaxCrossings = 8;
constexpr size_t kLeastChunksOfCrossing = 2;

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

TreeRoute best_route(int nodes, size_t size, const PathModel& path, int per_host, bool may_be_twins) {
  std::vector<TreeRoute> routes;
  for (int radix = 1; radix <= std::min(kMaxRadix, nodes - 1); ++radix)
    routes.push_back(estimate({{.radix = radix}}, tree_depth(nodes, radix), size, path, per_host));
  routes.front().cost = routes.front().cost * 100 / kMostPercentForChain;
  if (may_be_twins) {
    routes.push_back(estimate({{TreeShape::Kind::first_twin, 2}, {TreeShape::Kind::second_twin, 2}},
                              static_cast<int>(std::bit_width<unsigned>(nodes - 1)), size, path, per_host));
  }
  return std::ranges::min(routes, {}, &TreeRoute::cost);
}

Pieces add_children(BulkPlan& bulk, const TreeNode& node, const Pieces& data, int all_ranks) {
  Pieces sum = data;
  int ranks = 1;
  for (const TreeNode::Child& child : node.children) {
    const Operands operands{child.ranks, ranks, child.ranks + ranks == all_ranks};
    sum = bulk.reduce(bulk.receive_like(child.rank, data), sum, operands, operands.completes ? data : Pieces());
    ranks += child.ranks;
  }
  return sum;
}

/// Half of a rank's work on one chunk: it takes the chunk in, or it passes it on.
struct ChunkMove {
  auto operator<=>(const ChunkMove&) const = default;

  size_t round;
  size_t chunk;
  bool is_outward;
};

}  // namespace

uint64_t TreeRoute::hash() const {
  uint64_t hash = extend_hash(0, chunk);
  for (const TreeShape& tree : trees)
    hash = extend_hash(hash, tree.kind, tree.radix, tree.radix_in_host, tree.has_relays, tree.radix_of_sites,
                       tree.crossing.value_or(-1));
  return hash;
}

TreeRoute choose_trees(const Plan& plan, const Topology& topology) {
  if (topology.host_count() == 1) return {{TreeShape()}};
  const bool reduces = plan.kernel != nullptr;
  const size_t size = plan.call.size;
  TreeRoute route = best_route(topology.most_in_a_site(), size, reduces ? kNominalPath : topology.path(plan.megabits),
                               topology.most_on_a_host(), true);
  if (!topology.has_sites()) return route;

  const PathModel crossing = reduces ? kNominalPath : topology.crossing(plan.megabits);
  const int radix_of_sites = best_route(topology.site_count(), size, crossing, 1, false).trees[0].radix;
  // More crossings load the NICs of the root's site, and gain nothing between racks. A sum cannot ask which it is.
  const size_t most = reduces || crossing.is_long() ? std::min<size_t>(topology.most_in_a_site(), kMaxCrossings) : 1;
  route.crossings = std::clamp<size_t>(size / (kLeastChunksOfCrossing * route.chunk * route.trees.size()), 1, most);
  const std::vector<TreeShape> shapes = std::exchange(route.trees, {});
  for (size_t number = 0; number < route.crossings; ++number) {
    for (TreeShape tree : shapes) {
      tree.radix_of_sites = radix_of_sites;
      if (route.crossings > 1 || tree.radix == 1 || shapes.size() > 1) tree.crossing = static_cast<int>(number);
      route.trees.push_back(tree);
    }
  }
  return route;
}

// Trees that enter a site at different hosts share its links, at different depths. So a link takes the chunks in the
// order in which they reach it, or each would wait for one that is still far up its own tree.
void add_tree_steps(Plan& plan, const Topology& topology, const TreeRoute& route) {
  std::vector<TreeNode> nodes;
  nodes.reserve(route.trees.size());
  for (const TreeShape& tree : route.trees) nodes.emplace_back(topology, plan.call.root, tree);
  const Input data = plan.inputs.empty() ? plan.outputs[0] : plan.inputs[0];
  const bool reduces = plan.kernel != nullptr;
  std::vector<Pieces> chunks;
  std::vector<ChunkMove> moves;
  for (size_t offset = 0; offset < data.size(); offset += route.chunk) {
    const TreeNode& node = nodes[chunks.size() % nodes.size()];
    const int above = node.depth - (node.parent != TreeNode::kNone && topology.is_remote(node.parent) ? 1 : 0);
    for (const bool is_outward : {false, true}) {
      const int depth = route.crossings == 1 ? 0 : is_outward == reduces ? above : node.depth;
      moves.push_back({chunks.size() + (reduces ? topology.host_count() - depth : depth), chunks.size(), is_outward});
    }
    chunks.push_back(chunk_at(data, offset, route.chunk));
  }
  std::ranges::sort(moves);

  BulkPlan& bulk = plan.bulk_for(data.size());
  for (const auto& [round, index, is_outward] : moves) {
    bulk.round = round;
    const TreeNode& node = nodes[index % nodes.size()];
    Pieces& chunk = chunks[index];
    if (reduces && !is_outward) {
      chunk = add_children(bulk, node, chunk, topology.size());
    } else if (!reduces && is_outward) {
      for (auto child = node.children.rbegin(); child != node.children.rend(); ++child) bulk.send(child->rank, chunk);
    } else if (node.parent != TreeNode::kNone) {
      reduces ? bulk.send(node.parent, chunk) : void(chunk = bulk.receive(node.parent, chunk));
    }
  }
  if (route.crossings > 1)
    bulk.crossing_part = 1.0 / static_cast<double>(std::min(route.crossings, topology.own_site().size()));
  // The flows from a host's children meet at its link.
  if (reduces)
    bulk.split.bid = static_cast<double>(nodes.size()) / static_cast<double>(route.crossings) / route.trees[0].radix;
}

}  // namespace taketurns::collective
