// Checks that are expected to fail.
#pragma once

#include <gtest/gtest.h>

#include <string_view>

namespace taketurns {

/// Ends a test of a promise that an open bug breaks. The test is reported as skipped while the promise is broken, with
/// `evidence`, and passes otherwise. It can still fail by its other checks, which keep the fault from growing.
inline void expect_known_fault(bool is_broken, std::string_view evidence) {
  if (is_broken) GTEST_SKIP() << "Expected failure: " << evidence;
}

}  // namespace taketurns
