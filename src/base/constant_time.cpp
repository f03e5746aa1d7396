#include "base/constant_time.h"

extern "C" {
#include <mbedtls/constant_time.h>
}

namespace taketurns {

bool equal_in_constant_time(std::span<const std::byte, 16> a, std::span<const std::byte, 16> b) {
  return mbedtls_ct_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace taketurns
