#include "telemetry/nic_load.h"

#include <algorithm>
#include <fstream>
#include <sstream>
#include <utility>

namespace taketurns::telemetry {
namespace {

constexpr Duration kHalfWindow = std::chrono::seconds(10);

std::map<std::string, Bytes> read_counters() {
  constexpr int kCountersOfADirection = 8;
  std::map<std::string, Bytes> counters;
  std::ifstream file("/proc/thread-self/net/dev");
  for (std::string line; std::getline(file, line);) {
    std::ranges::replace(line, ':', ' ');
    std::istringstream fields(line);
    std::string name;
    fields >> name;
    int64_t count = 0;
    for (int index = 0; name != "lo" && fields >> count; ++index) {
      if (index % kCountersOfADirection == 0) counters[name + (index == 0 ? " in" : " out")] = Bytes(count);
    }
  }
  return counters;
}

}  // namespace

NicLoad NicLoadMeter::read(const Snapshot& snapshot, Time now) {
  EndpointActivity own = snapshot.retired;
  for (const EndpointActivity& endpoint : snapshot.endpoints) add_counters(own, endpoint);
  const Reading latest{now, read_counters(), own.total.delivered + own.total.retransmitted, own.received};
  if (older_.time == Time()) older_ = newer_ = latest;
  if (now - newer_.time >= kHalfWindow) older_ = std::exchange(newer_, latest);
  if (now <= older_.time) return {};
  Bytes most;
  for (const auto& [name, bytes] : latest.nics) {
    if (const auto before = older_.nics.find(name); before != older_.nics.end())
      most = std::max(most, bytes - before->second);
  }
  const Bytes mine = std::max({Bytes(), latest.sent - older_.sent, latest.received - older_.received});
  return {most / (now - older_.time), mine / (now - older_.time)};
}

}  // namespace taketurns::telemetry
