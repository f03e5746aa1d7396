#include "collective/closing_barrier.h"

#include <algorithm>
#include <bit>
#include <cassert>
#include <numeric>

#include "collective/rate_book.h"
#include "plan/tree.h"

namespace taketurns::collective {
namespace {

constexpr size_t kMaxRadix = 8;
/// On a short path, sending more than three tokens at once takes longer than the crossings that it saves.
constexpr size_t kRadixOnShortPaths = 4;

size_t rounds_for(size_t ranks, size_t radix) {
  size_t rounds = 0;
  for (size_t reach = 1; reach < ranks; reach *= radix) ++rounds;
  return rounds;
}

void disseminate(BarrierPattern& pattern, const std::vector<int>& ranks, size_t own, size_t radix) {
  const size_t size = ranks.size();
  for (size_t stride = 1; stride < size; stride *= radix) {
    const size_t earlier = pattern.sources.size();
    for (size_t distance = stride; distance < std::min(size, stride * radix); distance += stride) {
      pattern.recipients.push_back({ranks[(own + distance) % size], earlier});
      pattern.sources.push_back(ranks[(own + size - distance) % size]);
    }
  }
}

/// The least radix that needs no more rounds than `most` would.
size_t radix_for(size_t ranks, size_t most) {
  size_t radix = 2;
  while (rounds_for(ranks, radix) > rounds_for(ranks, most)) ++radix;
  return radix;
}

BarrierPattern pattern_for_sites(const Topology& topology) {
  const TreeNode node = TreeNode::in_site(topology, kMaxRadix, kMaxRadix);
  BarrierPattern pattern;
  for (const TreeNode::Child& child : node.children) pattern.sources.push_back(child.rank);
  if (node.parent != TreeNode::kNone) {
    pattern.recipients.push_back({node.parent, pattern.sources.size()});
    pattern.sources.push_back(node.parent);
  } else {
    std::vector<int> speakers(topology.site_count());
    for (int site = 0; site < topology.site_count(); ++site) speakers[site] = topology.hosts_in_site(site)[0][0];
    disseminate(pattern, speakers, topology.site_of(topology.rank()), radix_for(speakers.size(), kMaxRadix));
  }
  for (const TreeNode::Child& child : node.children) pattern.recipients.push_back({child.rank, pattern.sources.size()});
  return pattern;
}

}  // namespace

BarrierPattern BarrierPattern::for_calls(const Topology& topology) {
  if (topology.has_sites() && topology.crossing().is_long() && topology.order().size() > kMaxRadix)
    return pattern_for_sites(topology);
  const size_t most_in_cell = topology.order().size() <= kMaxRadix ? 1 : kMaxRadix;
  BarrierPattern pattern;
  std::vector<int> speakers;
  size_t in_cell = 0;
  for (const int rank : topology.order()) {
    if (speakers.empty() || in_cell == most_in_cell || topology.host_of(rank) != topology.host_of(speakers.back())) {
      speakers.push_back(rank);
      in_cell = 0;
    } else if (rank == topology.rank()) {
      return {{speakers.back()}, {{speakers.back(), 0}}};
    } else if (speakers.back() == topology.rank()) {
      pattern.sources.push_back(rank);
    }
    ++in_cell;
  }
  const std::vector<int> cell = pattern.sources;
  const size_t radix = radix_for(speakers.size(), topology.crossing().is_long() ? kMaxRadix : kRadixOnShortPaths);
  disseminate(pattern, speakers, std::ranges::find(speakers, topology.rank()) - speakers.begin(), radix);
  for (const int rank : cell) pattern.recipients.push_back({rank, pattern.sources.size()});
  return pattern;
}

BarrierPattern BarrierPattern::for_join(int rank, int size) {
  std::vector<int> ranks(size);
  std::iota(ranks.begin(), ranks.end(), 0);
  BarrierPattern pattern;
  disseminate(pattern, ranks, rank, 2);
  return pattern;
}

ClosingBarrier::ClosingBarrier(const BarrierPattern& pattern) : pattern_(pattern) {
  assert(pattern.sources.size() <= std::numeric_limits<decltype(heard_)>::digits);
}

uint64_t ClosingBarrier::bit_of(int peer) const {
  const auto source = std::ranges::find(pattern_.sources, peer);
  return source == pattern_.sources.end() ? 0 : uint64_t{1} << (source - pattern_.sources.begin());
}

bool ClosingBarrier::has_heard(size_t sources) const {
  return is_excused_ || static_cast<size_t>(std::countr_one(heard_)) >= sources;
}

bool ClosingBarrier::take(int peer, const Token& token) {
  const uint64_t bit = bit_of(peer) & ~heard_;
  if (bit == 0) return false;
  heard_ |= bit;
  state_rate(token.megabits);
  return true;
}

void ClosingBarrier::excuse_all() {
  if (!has_heard(pattern_.sources.size())) state_rate(RateBook::kNotAgreed);
  is_excused_ = true;
}

std::optional<int> ClosingBarrier::next_to_tell() {
  if (told_ == pattern_.recipients.size() || !has_heard(pattern_.recipients[told_].after)) return std::nullopt;
  return pattern_.recipients[told_++].rank;
}

}  // namespace taketurns::collective
