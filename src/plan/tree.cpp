#include "plan/tree.h"

#include <bit>

#include "plan/nesting.h"

namespace taketurns::collective {
namespace {

/// Nodes are numbered from the root's zero. A subtree is a run of them, so that few links leave a rack.
struct Subtree {
  int top;
  int begin;
  int end;
};

struct Links {
  int parent = TreeNode::kNone;
  std::vector<Subtree> children;
};

template <class Split>
Links find_links(int node, int nodes, Split children_of) {
  Links links;
  for (Subtree tree{0, 0, nodes};;) {
    links.children = children_of(tree);
    if (tree.top == node) return links;
    links.parent = tree.top;
    tree = *std::ranges::find_if(links.children, [node](const Subtree& child) { return node < child.end; });
  }
}

Links plain_links(int node, int nodes, int radix) {
  if (radix == 1) return {node - 1, std::vector(node + 1 < nodes ? 1 : 0, Subtree{node + 1, node + 1, nodes})};
  return find_links(node, nodes, [radix](const Subtree& tree) {
    const int below = tree.end - tree.top - 1;
    const Partition parts{below, std::min(radix, below)};
    std::vector<Subtree> children;
    for (int part = 0; part < parts.rows; ++part) {
      const int first = tree.top + 1 + parts.first_of(part);
      children.push_back({first, first, first + parts.length_of(part)});
    }
    return children;
  });
}

/// Below the root, nodes are numbered from left to right, and all odd ones are leaves.
Links twin_links(int node, int nodes) {
  return find_links(node, nodes, [](const Subtree& tree) {
    std::vector<Subtree> children;
    for (const auto& [begin, end] : {std::pair(tree.begin, tree.top), std::pair(tree.top + 1, tree.end)}) {
      if (begin < end)
        children.push_back({begin - 1 + static_cast<int>(std::bit_floor<unsigned>(end - begin)), begin, end});
    }
    return children;
  });
}

}  // namespace

TreeNode::TreeNode(const Topology& topology, int root, const TreeShape& shape) {
  const int hosts = topology.host_count();
  const int shift = shape.kind == TreeShape::Kind::second_twin ? 1 : 0;
  const auto ranks_at = [&](int node) -> const std::vector<int>& {
    const int after_root = node == 0 ? 0 : (node - 1 + shift) % (hosts - 1) + 1;
    return topology.hosts()[(topology.host_of(root) + after_root) % hosts];
  };
  const auto index_of = [](const std::vector<int>& ranks, int rank) {
    return static_cast<int>(std::ranges::find(ranks, rank) - ranks.begin());
  };
  const auto first_at = [&](int node) { return node == 0 ? index_of(ranks_at(0), root) : 0; };
  const auto rank_at = [&](int node, int place) {
    return ranks_at(node)[(first_at(node) + place) % ranks_at(node).size()];
  };
  const auto relay_at = [&](int node) { return rank_at(node, shape.has_relays && node != 0 ? 1 : 0); };

  int node = 0;
  while (&ranks_at(node) != &topology.own_host()) ++node;
  const Links between =
      shape.kind == TreeShape::Kind::plain ? plain_links(node, hosts, shape.radix) : twin_links(node, hosts);
  const auto count = static_cast<int>(topology.own_host().size());
  const int place = (index_of(topology.own_host(), topology.rank()) - first_at(node) + count) % count;
  const Links within = plain_links(place, count, shape.radix_in_host);

  if (within.parent != kNone) {
    parent = rank_at(node, within.parent);
  } else if (between.parent != kNone) {
    parent = relay_at(between.parent);
  }
  for (const Subtree& child : within.children) children.push_back({rank_at(node, child.top), child.end - child.begin});
  for (const Subtree& child : between.children) {
    int ranks = 0;
    for (int below = child.begin; below < child.end; ++below) ranks += static_cast<int>(ranks_at(below).size());
    if (topology.rank() == relay_at(node)) {
      children.push_back({rank_at(child.top, 0), ranks});
    } else if (place == 0) {
      std::ranges::find(children, relay_at(node), &Child::rank)->ranks += ranks;
    }
  }
}

int tree_depth(int nodes, int radix) {
  int depth = 0;
  for (; nodes > 1; nodes = divide_up(nodes - 1, radix)) ++depth;
  return depth;
}

}  // namespace taketurns::collective
