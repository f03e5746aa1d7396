#pragma once

#include <set>
#include <vector>

#include "taketurns/address.h"

namespace taketurns::collective {

/// The ranks whose numbers are a power of two away, in either direction round the group.
std::set<int> first_neighbours(int rank, int size);

/// The order in which a group's ranks pass data on, as one rank sees it. Ranks that listen on the same address are
/// adjacent, so a ring leaves by each NIC only once, however the ranks are numbered.
class Ring {
 public:
  Ring(int rank, const std::vector<Address>& members);

  int rank() const { return order_[position_]; }
  int size() const { return static_cast<int>(order_.size()); }
  /// The rank that is `distance` places further round the ring. The distance may be negative.
  int ahead(int distance) const { return order_[((position_ + distance) % size() + size()) % size()]; }
  /// How many places this rank lies ahead of `other`.
  int distance_from(int other) const;
  /// Every rank, in the same order on all of them.
  const std::vector<int>& order() const { return order_; }
  /// The number of addresses that the ranks listen on.
  int hosts() const { return hosts_; }

 private:
  std::vector<int> order_;
  int position_;
  int hosts_;
};

}  // namespace taketurns::collective
