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
  int depth = 0;
};

template <class Split>
Links find_links(int node, int nodes, Split children_of) {
  Links links;
  for (Subtree tree{0, 0, nodes};;) {
    links.children = children_of(tree);
    if (tree.top == node) return links;
    links.parent = tree.top;
    ++links.depth;
    tree = *std::ranges::find_if(links.children, [node](const Subtree& child) { return node < child.end; });
  }
}

Links plain_links(int node, int nodes, int radix) {
  if (radix == 1) return {node - 1, std::vector(node + 1 < nodes ? 1 : 0, Subtree{node + 1, node + 1, nodes}), node};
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

/// The hosts of one site as the nodes of its tree. Sites are numbered from the root's zero.
class SiteTree {
 public:
  SiteTree(const Topology& topology, int root, const TreeShape& shape, int number)
      : shape_(shape),
        root_(root),
        hosts_(topology.hosts_in_site((topology.site_of(root) + number) % topology.site_count())),
        top_(number == 0 ? static_cast<int>(&topology.hosts()[topology.host_of(root)] - hosts_.data())
                         : shape.crossing.value_or(0)),
        exit_(shape.crossing ? size() - 1 - (number == 0 ? *shape.crossing % size() : 0) : 0) {}

  int size() const { return static_cast<int>(hosts_.size()); }
  /// The node that deals with the sites below.
  int exit() const { return exit_; }
  Links links(int node) const {
    return shape_.kind == TreeShape::Kind::plain ? plain_links(node, size(), shape_.radix) : twin_links(node, size());
  }

  const std::vector<int>& ranks_at(int node) const {
    const int shift = shape_.kind == TreeShape::Kind::second_twin ? 1 : 0;
    return hosts_[(top_ + (node == 0 ? 0 : (node - 1 + shift) % (size() - 1) + 1)) % size()];
  }
  int ranks_in(int begin, int end) const {
    int ranks = 0;
    for (int node = begin; node < end; ++node) ranks += static_cast<int>(ranks_at(node).size());
    return ranks;
  }
  /// A host's places begin at the root, or else at its first rank.
  int rank_at(int node, int place) const {
    const std::vector<int>& ranks = ranks_at(node);
    return ranks[(std::ranges::find(ranks, root_) - ranks.begin() + place) % ranks.size()];
  }
  int relay_at(int node) const { return rank_at(node, shape_.has_relays && rank_at(node, 0) != root_ ? 1 : 0); }

 private:
  const TreeShape& shape_;
  int root_;
  std::span<const std::vector<int>> hosts_;
  int top_;
  int exit_;
};

}  // namespace

TreeNode::TreeNode(const Topology& topology, int root, const TreeShape& shape) {
  const int sites = shape.radix_of_sites > 0 ? topology.site_count() : 1;
  const auto tree_of = [&](int site) { return SiteTree(topology, root, shape, site); };
  const auto links_of = [&](int site) { return plain_links(site, sites, std::max(shape.radix_of_sites, 1)); };
  const auto ranks_in_sites = [&](const Subtree& subtree) {
    int ranks = 0;
    for (int site = subtree.begin; site < subtree.end; ++site) ranks += tree_of(site).ranks_in(0, tree_of(site).size());
    return ranks;
  };

  const int site = (topology.site_of(topology.rank()) - topology.site_of(root) + sites) % sites;
  const SiteTree tree = tree_of(site);
  int node = 0;
  while (&tree.ranks_at(node) != &topology.own_host()) ++node;
  int place = 0;
  while (tree.rank_at(node, place) != topology.rank()) ++place;
  const Links across = links_of(site);
  const Links between = tree.links(node);
  const Links within = plain_links(place, static_cast<int>(topology.own_host().size()), shape.radix_in_host);

  if (within.parent != kNone) {
    parent = tree.rank_at(node, within.parent);
  } else if (between.parent != kNone) {
    parent = tree.relay_at(between.parent);
  } else if (across.parent != kNone) {
    parent = tree_of(across.parent).relay_at(tree_of(across.parent).exit());
  }
  depth = between.depth;
  for (int above = across.parent; above != kNone; above = links_of(above).parent)
    depth += tree_of(above).links(tree_of(above).exit()).depth + 1;

  for (const Subtree& child : within.children)
    children.push_back({tree.rank_at(node, child.top), child.end - child.begin});
  const auto add_remote = [&](int rank, int ranks) {
    if (topology.rank() == tree.relay_at(node)) {
      children.push_back({rank, ranks});
    } else if (place == 0) {
      std::ranges::find(children, tree.relay_at(node), &Child::rank)->ranks += ranks;
    }
  };
  const int beyond = across.children.empty() ? 0 : ranks_in_sites({site, site + 1, across.children.back().end});
  for (const Subtree& child : between.children) {
    const bool has_exit = child.begin <= tree.exit() && tree.exit() < child.end;
    add_remote(tree.rank_at(child.top, 0), tree.ranks_in(child.begin, child.end) + (has_exit ? beyond : 0));
  }
  if (node != tree.exit()) return;
  for (const Subtree& child : across.children) add_remote(tree_of(child.top).rank_at(0, 0), ranks_in_sites(child));
}

TreeNode TreeNode::in_site(const Topology& topology, int radix, int radix_in_host) {
  return {topology, topology.own_site()[0][0], {.radix = radix, .radix_in_host = radix_in_host, .radix_of_sites = 0}};
}

int tree_depth(int nodes, int radix) {
  int depth = 0;
  for (; nodes > 1; nodes = divide_up(nodes - 1, radix)) ++depth;
  return depth;
}

}  // namespace taketurns::collective
