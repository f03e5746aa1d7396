#include "plan/ring.h"

#include <algorithm>
#include <cassert>
#include <map>
#include <numeric>

namespace taketurns::collective {

std::set<int> first_neighbours(int rank, int size) {
  std::set<int> ranks;
  for (int distance = 1; distance < size; distance *= 2)
    ranks.insert({(rank + distance) % size, (rank + size - distance) % size});
  return ranks;
}

// Hosts are ordered by their lowest rank and not by address, since two ranks may know one host by different addresses.
Ring::Ring(int rank, const std::vector<Address>& members) : order_(members.size()) {
  assert(rank >= 0 && rank < size());
  std::iota(order_.begin(), order_.end(), 0);
  std::map<decltype(Address::host), int> lowest_rank;
  for (const int member : order_) lowest_rank.try_emplace(members[member].host, member);
  std::ranges::stable_sort(order_, {}, [&](int member) { return lowest_rank[members[member].host]; });
  position_ = static_cast<int>(std::ranges::find(order_, rank) - order_.begin());
  hosts_ = static_cast<int>(lowest_rank.size());
}

int Ring::distance_from(int other) const {
  const auto position = static_cast<int>(std::ranges::find(order_, other) - order_.begin());
  return (position_ - position + size()) % size();
}

}  // namespace taketurns::collective
