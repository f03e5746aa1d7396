#include "footprint_index.h"

#include <bit>

namespace taketurns::pytorch {

void FootprintIndex::add(uint64_t call, const Footprint& footprint) {
  const Key key(std::bit_width<uint64_t>(footprint.end() - footprint.start()), footprint.start());
  by_call_.emplace(call, entries_.emplace(key, std::pair(call, footprint)));
}

void FootprintIndex::remove(uint64_t call) {
  while (const auto node = by_call_.extract(call)) entries_.erase(node.mapped());
}

void FootprintIndex::find(const Footprint& footprint, std::set<uint64_t>& calls) const {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const int bits = entry->first.first;
    entry = entries_.lower_bound({bits, footprint.start() - (int64_t{1} << bits)});
    for (; entry != entries_.end() && entry->first < Key(bits, footprint.end()); ++entry) {
      if (entry->second.second.may_overlap(footprint)) calls.insert(entry->second.first);
    }
    entry = entries_.lower_bound({bits + 1, INT64_MIN});
  }
}

}  // namespace taketurns::pytorch
