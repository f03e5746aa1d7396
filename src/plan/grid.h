// Which ranks handle which blocks, when a reduction or a gather goes through nested rows of hosts.
#pragma once

#include <memory>

#include "plan/nesting.h"
#include "plan/topology.h"

namespace taketurns::collective {

struct GridShape {
  auto operator<=>(const GridShape&) const = default;
  /// How many of a nesting's items have blocks. Without owners, the last few have none if the rest deal more evenly.
  int items_with_blocks(const Nesting& of) const;
  /// Without owners, there are as many blocks for each host of the largest site as there are sites, so that every site
  /// gets an equal part. This is their number for each rank of a host.
  int hosts_with_blocks(const Topology& topology) const;

  /// With this, the first level's rows are the hosts. Without it, the next begins with all the ranks, in their order.
  bool has_host_level = false;
  std::vector<Nesting> in_sites;  // For each site's hosts. All have as many levels.
  Nesting of_sites;               // It is empty for a single site.
  /// Whether each block must end up on a given rank. Otherwise there are as many for each host, whatever its ranks.
  bool has_owners = false;
  /// Whether a host's ranks handle their blocks in parts, one for each hop of a ring on the next level.
  bool feeds_ring = false;
  /// Whether a rank hands the blocks that it holds for its host to its gateway, which takes its place between hosts.
  bool has_gateways = false;
};

/// One rank's view of a grid. In each member of a row, one rank holds a block. A level reduces the block from those
/// holders to one of them, which then holds it for the whole row. A gather takes the same way back. Rows may differ in
/// length, and hosts in their number of ranks.
class Grid {
 public:
  /// Blocks that have the same holders on a level, and the same target among them.
  struct Bundle {
    /// The rank that is `places` after the target in the row.
    int holder(int places) const { return (*holders)[(target + places) % holders->size()]; }

    std::shared_ptr<const std::vector<int>> holders;  // By member.
    int target = 0;
    std::vector<int> blocks;
  };

  /// Bundles, by how many places this rank is after their target. All their holders list them in the same order.
  using Bundles = std::vector<std::vector<Bundle>>;

  struct Level {
    int length() const { return static_cast<int>(ranks_before.size()) - 1; }
    /// How many ranks there are in so many members from the first on, round the row.
    int ranks_in(int first, int count) const {
      const auto before = [&](int end) { return end / length() * ranks_before.back() + ranks_before[end % length()]; };
      return before(first + count) - before(first);
    }

    int longest = 0;                // Of all the level's rows.
    std::vector<int> ranks_before;  // By member of this rank's row, with one more at the end.
    /// Only the hosts' level has more than one part. They go by the places after the target on the next level.
    std::vector<Bundles> parts;
  };

  Grid(const Topology& topology, const GridShape& shape);

  const std::vector<Level>& levels() const { return levels_; }
  /// By block, the rank where it ends up. A bundle's blocks are adjacent if all rows are alike.
  const std::vector<int>& owners() const { return owners_; }

 private:
  std::vector<Level> levels_;
  std::vector<int> owners_;
};

}  // namespace taketurns::collective
