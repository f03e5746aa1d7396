#pragma once

#include <gtest/gtest.h>
#include <sched.h>

#include <cstdlib>
#include <functional>
#include <string>
#include <thread>

namespace taketurns {

/// Runs `action` on a thread with a network namespace of its own, after the shell commands in `setup`. Returns false
/// if namespaces are not permitted, and the test should then be skipped.
inline bool in_own_network(const std::string& setup, const std::function<void()>& action) {
  bool permitted = false;
  std::thread([&] {
    permitted = unshare(CLONE_NEWNET) == 0;
    if (!permitted) return;
    const std::string script = "set -e; PATH=$PATH:/usr/sbin:/sbin; ip link set lo up; " + setup;
    ASSERT_EQ(std::system(script.c_str()), 0) << setup;  // NOLINT(cert-env33-c): the tests' own text
    action();
  }).join();
  return permitted;
}

}  // namespace taketurns
