// Reads the counters of the kernel's queues, as `tc -s` does, but quickly enough to do it every few milliseconds.
#pragma once

#include <map>

#include "os/descriptor.h"
#include "taketurns/units.h"

namespace taketurns::kernel {

struct QueueCounters {
  Bytes sent;
  Bytes waiting;
  uint64_t drops = 0;
};

/// For the network namespace that it was made in. Throws Error(system).
class QdiscReader {
 public:
  QdiscReader();
  /// By interface index.
  std::map<int, QueueCounters> read() const;

 private:
  Descriptor socket_;
};

}  // namespace taketurns::kernel
