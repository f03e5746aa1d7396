#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace taketurns {

/// The UDP numbers that one PortIndex has lately had. See Network::revisit_port().
class FormerNumbers {
 public:
  void add(uint16_t number) {
    std::erase(numbers_, number);
    numbers_.push_back(number);
    if (numbers_.size() > kMost) numbers_.erase(numbers_.begin());
  }

  /// Zero if it has had none.
  uint16_t oldest_among_last(size_t count) const {
    return numbers_.empty() ? 0 : numbers_[numbers_.size() - std::clamp<size_t>(count, 1, numbers_.size())];
  }

 private:
  static constexpr size_t kMost = 32;

  std::vector<uint16_t> numbers_;
};

}  // namespace taketurns
