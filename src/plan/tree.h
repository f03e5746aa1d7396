// The trees along which broadcast and reduce pass their data. Each enters a site, and a host, only once.
#pragma once

#include <optional>

#include "plan/topology.h"

namespace taketurns::collective {

struct TreeShape {
  /// Of the tree of a site's hosts.
  enum class Kind : uint8_t {
    plain,  // A host has up to `radix` children. With one, that is a chain.
    // Two binary trees of all hosts but the first. A host has children in only one of them, so if each tree carries
    // half of the data, no host sends more than a chain would.
    first_twin,
    second_twin,
  };

  Kind kind = Kind::plain;
  int radix = 1;
  int radix_in_host = 1;
  /// Whether a host's second rank deals with the hosts below it, so that its first need not both send and receive.
  bool has_relays = false;
  int radix_of_sites = 1;  // With zero, the tree stays within its site.
  /// With this, a site is left from the end of its tree, and not from its top. Trees with different numbers then cross
  /// between different hosts.
  std::optional<int> crossing;
};

/// One rank's links in a tree.
struct TreeNode {
  static constexpr int kNone = -1;
  struct Child {
    int rank;
    int ranks;  // In its subtree.
  };

  TreeNode(const Topology& topology, int root, const TreeShape& shape);
  /// In a tree of this rank's site alone, from its first rank. Its subtree is a run of Topology::order().
  static TreeNode in_site(const Topology& topology, int radix, int radix_in_host);

  int parent = kNone;
  std::vector<Child> children;  // The nearest come first, since their sums are the first to be ready.
  int depth = 0;                // The hops between hosts that lie above it.
};

/// The hops from the root of a plain tree to its furthest node.
int tree_depth(int nodes, int radix);

}  // namespace taketurns::collective
