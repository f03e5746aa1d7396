#pragma once

#include <map>
#include <set>

#include "footprint.h"

namespace taketurns::pytorch {

/// Finds the calls that use some memory, without looking at those that use memory elsewhere.
class FootprintIndex {
 public:
  void add(uint64_t call, const Footprint& footprint);
  void remove(uint64_t call);
  /// Adds those with a footprint that may overlap this one.
  void find(const Footprint& footprint, std::set<uint64_t>& calls) const;

 private:
  /// The number of bits in the extent's length, and its start. So an entry that overlaps a footprint starts at most
  /// that power of two before it.
  using Key = std::pair<int, int64_t>;
  using Entries = std::multimap<Key, std::pair<uint64_t, Footprint>>;

  Entries entries_;
  std::multimap<uint64_t, Entries::iterator> by_call_;
};

}  // namespace taketurns::pytorch
