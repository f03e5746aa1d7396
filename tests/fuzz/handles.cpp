// Any bytes as a peer's handle for the two-class plugin, and as two inner handles. Each is refused or survives whole.
// So do the addresses in a handle of the main plugin.
#include <algorithm>
#include <cstdlib>

#include "nccl/packed_hosts.h"
#include "nccl_classes/handle.h"
#include "taketurns/error.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) try {
  using namespace taketurns::nccl::classes;
  const auto hosts = taketurns::nccl::unpack_hosts({}, std::as_bytes(std::span(data, size)));
  std::vector<std::byte> list(size);
  list.resize(taketurns::nccl::pack_hosts({}, hosts, list));
  const bool repeats =
      std::ranges::adjacent_find(hosts) != hosts.end() || (!hosts.empty() && hosts[0] == taketurns::Address());
  if (!repeats && taketurns::nccl::unpack_hosts({}, list) != hosts) std::abort();

  ByClass<InnerHandle> inner;
  if (Handle packed; size <= packed.runs.size()) {
    std::copy_n(data, size, packed.runs.begin());
    inner = packed.unpack();
  } else {
    for (size_t i = 0; i < std::min(size, sizeof inner); ++i) inner[i % 2].bytes[i / 2] = data[i];
  }
  if (Handle::pack(inner).unpack() != inner) std::abort();
  return 0;
} catch (const taketurns::Error&) {
  return 0;
}
