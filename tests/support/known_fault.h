// Checks that are expected to fail.
#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <iostream>
#include <string_view>

namespace taketurns {

enum class Shows : uint8_t { always, by_chance };

/// Judges a promise that an open bug breaks. `is_broken` compares with the promise's own limit, and
/// tests/open-faults.md must name the test. While the promise is broken, the test passes and CTest counts it under the
/// label `expected-failure`. Once it is kept, the test fails, unless the fault shows only by chance.
inline void expect_known_fault(bool is_broken, std::string_view evidence, Shows shows = Shows::always) {
  if (is_broken) {
    std::cout << "Expected failure: " << evidence << "\n<CTestLabel>expected-failure</CTestLabel>\n";
  } else if (shows == Shows::always) {
    ADD_FAILURE() << "A known fault no longer shows (" << evidence
                  << "). Make this a plain check, and remove it from tests/open-faults.md.";
  }
}

}  // namespace taketurns
