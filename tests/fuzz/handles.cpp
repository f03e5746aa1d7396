// Any bytes as a peer's handle for the two-class plugin, and as two inner handles. Each is refused or survives whole.
#include <algorithm>
#include <cstdlib>

#include "nccl_classes/handle.h"
#include "taketurns/error.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) try {
  using namespace taketurns::nccl::classes;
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
