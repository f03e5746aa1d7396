#pragma once

#include <atomic>

namespace taketurns {

/// Counts an endpoint among those of this process for as long as it lives.
class EndpointCount {
 public:
  EndpointCount() { ++count_; }
  EndpointCount(const EndpointCount&) = delete;
  ~EndpointCount() { --count_; }

  static int now() { return count_; }

 private:
  static inline std::atomic<int> count_ = 0;
};

}  // namespace taketurns
