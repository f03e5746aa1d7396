#pragma once

#include <cstdint>
#include <utility>
#include <vector>

namespace taketurns::sim {

/// A hash table that only grows, and whose look-ups mostly touch one cache line. No key may be UINT64_MAX.
template <class Value>
class FlatMap {
 public:
  /// A new key gets Value(). The reference lasts until the next call.
  Value& operator[](uint64_t key) {
    if (Entry& entry = find(key); entry.key == key) return entry.value;
    if (2 * ++size_ > entries_.size()) {
      for (const Entry& entry : std::exchange(entries_, std::vector<Entry>(2 * entries_.size()))) {
        if (entry.key != kVacant) find(entry.key) = entry;
      }
    }
    return (find(key) = {key}).value;
  }

 private:
  static constexpr uint64_t kVacant = UINT64_MAX;
  struct Entry {
    uint64_t key = kVacant;
    Value value{};
  };

  Entry& find(uint64_t key) {
    for (uint64_t place = (key ^ key >> 32) * 0x9e3779b97f4a7c15 >> 32;; ++place) {
      Entry& entry = entries_[place & (entries_.size() - 1)];
      if (entry.key == key || entry.key == kVacant) return entry;
    }
  }

  std::vector<Entry> entries_ = std::vector<Entry>(4);
  size_t size_ = 0;
};

}  // namespace taketurns::sim
