// Any bytes as a list of hosts. It is refused with an Error, or gives a list that reads the same when written out.
#include <fmt/ranges.h>

#include <cstdlib>

#include "taketurns/error.h"
#include "trial/host_list.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace taketurns;
  std::vector<std::string> hosts;
  try {
    hosts = trial::parse_host_list(std::string(data, data + size));
  } catch (const Error&) {
    return 0;
  }
  if (hosts.empty() || hosts.size() > trial::kMaxHosts) std::abort();
  if (trial::parse_host_list(fmt::format(",{}", fmt::join(hosts, ","))) != hosts) std::abort();
  return 0;
}
