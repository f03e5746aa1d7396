// Lengthens a veth cable, on kernels that have no netem.
//
// While a link has a delay, its near end writes to kDelayLineAddress. The far end's kernel ignores such frames. A delay
// line reads them there, holds them, and sends them down the same cable again to the right address, past its queue.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "kernel/network_namespace.h"
#include "os/transport_clock.h"
#include "workload/fabric.h"

namespace taketurns::kernel {

/// Every interface has the first hardware address, and none the second.
inline constexpr std::string_view kHardwareAddress = "02:00:00:00:00:01";
inline constexpr std::string_view kDelayLineAddress = "02:00:00:00:00:02";

struct CableEnd {
  const NetworkNamespace& space;
  std::string interface;
};

/// It throws Error(system).
class DelayLine {
 public:
  /// Enters both namespaces. `delay_at` gives the link's delay at a time.
  DelayLine(const CableEnd& near, const CableEnd& far, std::function<Duration(Time)> delay_at);

  /// Serves them until the process is killed.
  [[noreturn]] static void run(std::vector<DelayLine>& lines, TransportClock clock, FabricCounters& counters);

 private:
  /// Takes in what has come, sends what is due, and returns when more will be.
  Time serve(std::span<std::byte> buffer, TransportClock clock, FabricCounters& counters);

  Descriptor out_;
  Descriptor in_;
  std::function<Duration(Time)> delay_at_;
  std::deque<std::pair<Time, std::vector<std::byte>>> frames_;
};

}  // namespace taketurns::kernel
