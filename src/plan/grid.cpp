#include "plan/grid.h"

#include <map>
#include <numeric>
#include <utility>

namespace taketurns::collective {
namespace {

int modulo(int number, int count) { return (number % count + count) % count; }

/// The rows of all levels. The items of the first are the ranks, by their places in Topology::order().
class Rows {
 public:
  /// A block has a number on each level: that of the item in which it ends up. Every row deals the numbers round its
  /// members, starting with its own first item's. So each member gets about as many, and each item gets its own.
  using Block = std::vector<int>;

  Rows(const Topology& topology, const GridShape& shape) : topology_(topology), has_gateways_(shape.has_gateways) {
    if (shape.has_host_level) {
      std::vector<int>& firsts = firsts_.emplace_back(1, 0);
      for (const std::vector<int>& host : topology.hosts())
        firsts.push_back(firsts.back() + static_cast<int>(host.size()));
    }
    const auto append = [this](const Partition& partition) {
      for (int row = 0; row < partition.rows; ++row)
        firsts_.back().push_back(firsts_.back().back() + partition.length_of(row));
    };
    for (size_t level = 0; level < shape.in_sites[0].size(); ++level) {
      firsts_.emplace_back(1, 0);
      for (const Nesting& site : shape.in_sites) append(site[level]);
    }
    for (const Partition& partition : shape.of_sites) {
      firsts_.emplace_back(1, 0);
      append(partition);
    }
  }

  int levels() const { return static_cast<int>(firsts_.size()); }
  int first(int level, int row) const { return firsts_[level][row]; }
  int length(int level, int row) const { return first(level, row + 1) - first(level, row); }
  int row_of(int level, int item) const {
    return static_cast<int>(std::ranges::upper_bound(firsts_[level], item) - firsts_[level].begin()) - 1;
  }

  int longest(int level) const {
    int most = 0;
    for (int row = 0; row + 1 < std::ssize(firsts_[level]); ++row) most = std::max(most, length(level, row));
    return most;
  }

  int ranks_before(int level, int item) const {
    while (level-- > 0) item = first(level, item);
    return item;
  }

  Block block_at(int place) const {
    Block block{place};
    for (int level = 0; level + 1 < levels(); ++level) block.push_back(row_of(level, block.back()));
    return block;
  }

  int target(int level, int row, const Block& block) const {
    return modulo(block[level] - first(level, row), length(level, row));
  }

  int holder(int level, int item, const Block& block) const {
    while (level-- > 0) item = first(level, item) + target(level, item, block);
    return topology_.order()[item];
  }

  int stand_in_for(int rank) const { return has_gateways_ ? topology_.gateway_of(rank) : rank; }

  std::vector<int> holders(int level, int row, const Block& block) const {
    std::vector<int> ranks(length(level, row));
    for (int member = 0; member < std::ssize(ranks); ++member) {
      const int rank = holder(level, first(level, row) + member, block);
      ranks[member] = level > 0 ? stand_in_for(rank) : rank;
    }
    return ranks;
  }

 private:
  const Topology& topology_;
  bool has_gateways_;
  std::vector<std::vector<int>> firsts_;  // By level and row, with one more at the end.
};

/// Their numbers within a site are those of the largest site's hosts. For each further site these run on, so that they
/// spread over the hosts of smaller sites too.
std::vector<Rows::Block> blocks_without_owners(const Rows& rows, const Topology& topology, const GridShape& shape) {
  const Nesting& model = shape.in_sites[topology.largest_site()];
  const int lowest = shape.has_host_level ? 1 : 0;
  const int top = lowest + static_cast<int>(model.size());
  const int per_host = shape.has_host_level ? topology.most_on_a_host() : 1;
  const int first_host = topology.host_of(topology.hosts_in_site(topology.largest_site())[0][0]);
  std::vector<Rows::Block> blocks;
  for (int site = 0; site < shape.items_with_blocks(shape.of_sites); ++site) {
    const Rows::Block of_site = rows.block_at(rows.ranks_before(top, site));
    for (int number = 0; number < shape.items_with_blocks(model) * per_host; ++number) {
      Rows::Block block = rows.block_at(rows.ranks_before(lowest, first_host + number / per_host));
      if (shape.has_host_level) block[0] = static_cast<int>(blocks.size());
      for (int level = lowest; level < rows.levels(); ++level)
        block[level] = level < top ? block[level] + site * model[level - lowest].items : of_site[level];
      blocks.push_back(std::move(block));
    }
  }
  return blocks;
}

/// They are sorted by their targets in the first rows of the largest site, level after level.
std::vector<Rows::Block> make_blocks(const Rows& rows, const Topology& topology, const GridShape& shape) {
  std::vector<Rows::Block> blocks;
  if (!shape.has_owners) blocks = blocks_without_owners(rows, topology, shape);
  for (int place = 0; shape.has_owners && place < topology.size(); ++place) blocks.push_back(rows.block_at(place));
  const int first_rank = topology.hosts_in_site(topology.largest_site())[0][0];
  const Rows::Block first =
      rows.block_at(static_cast<int>(std::ranges::find(topology.order(), first_rank) - topology.order().begin()));
  for (int level = rows.levels(); level-- > 0;) {
    const int row = rows.row_of(level, first[level]);
    std::ranges::stable_sort(blocks, {}, [&](const Rows::Block& block) { return rows.target(level, row, block); });
  }
  return blocks;
}

}  // namespace

// The member of a row that holds the most blocks sends each of them to all the others.
int GridShape::items_with_blocks(const Nesting& of) const {
  if (of.empty()) return 1;
  const Partition& level = of.front();
  const int fewer = level.items - level.items % level.length_of(level.rows - 1);
  const bool is_more_even = level.most_sent(fewer) * level.items < level.most_sent(level.items) * fewer;
  return !has_owners && is_more_even ? fewer : level.items;
}

int GridShape::hosts_with_blocks(const Topology& topology) const {
  return items_with_blocks(in_sites[topology.largest_site()]) * items_with_blocks(of_sites);
}

Grid::Grid(const Topology& topology, const GridShape& shape) {
  const Rows rows(topology, shape);
  const std::vector<Rows::Block> blocks = make_blocks(rows, topology, shape);
  for (const Rows::Block& block : blocks) owners_.push_back(rows.holder(rows.levels(), 0, block));

  const Rows::Block own = rows.block_at(topology.place());
  const auto places_after_target = [&](int level, int block) {
    return modulo(own[level] - blocks[block][level], rows.length(level, rows.row_of(level, own[level])));
  };
  std::vector<int> held(blocks.size());
  std::iota(held.begin(), held.end(), 0);
  for (int index = 0; index < rows.levels(); ++index) {
    const int row = rows.row_of(index, own[index]);
    Level& level = levels_.emplace_back(Level{.longest = rows.longest(index)});
    for (int item = rows.first(index, row); item <= rows.first(index, row + 1); ++item)
      level.ranks_before.push_back(rows.ranks_before(index, item) - rows.ranks_before(index, rows.first(index, row)));
    const bool has_parts = index == 0 && shape.feeds_ring;
    level.parts.assign(has_parts ? rows.length(1, rows.row_of(1, own[1])) : 1, Bundles(level.length()));

    // Bundles share their lists of holders, which could otherwise take memory by the square of the ranks.
    std::map<std::vector<int>, std::shared_ptr<const std::vector<int>>> lists;
    std::shared_ptr<const std::vector<int>> holders;
    for (const int block : held) {
      if (index > 0 || !holders) {
        const auto [entry, is_new] = lists.try_emplace(rows.holders(index, row, blocks[block]));
        if (is_new) entry->second = std::make_shared<const std::vector<int>>(entry->first);
        holders = entry->second;
      }
      std::vector<Bundle>& bundles =
          level.parts[has_parts ? places_after_target(1, block) : 0][places_after_target(index, block)];
      auto bundle = std::ranges::find(bundles, holders, &Bundle::holders);
      if (bundle == bundles.end()) bundle = bundles.insert(bundle, {holders, rows.target(index, row, blocks[block])});
      bundle->blocks.push_back(block);
    }
    std::erase_if(held, [&](int block) {
      return rows.stand_in_for(rows.holder(index + 1, row, blocks[block])) != topology.rank();
    });
  }
}

}  // namespace taketurns::collective
