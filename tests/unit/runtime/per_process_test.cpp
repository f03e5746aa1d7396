#include "base/per_process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <optional>

#include "os/home_process.h"

namespace taketurns {
namespace {

/// A fork that has begun skips the handlers that are registered meanwhile. So this makes the process's first use in the
/// midst of one, as another thread might, and exits with 0 if the child can tell that it is one.
[[noreturn]] void use_first_within_a_fork(void (*use)(), bool (*knows_of_the_fork)()) {
  pthread_atfork(use, nullptr, nullptr);
  const pid_t child = fork();
  if (child == 0) _exit(knows_of_the_fork() ? 0 : 1);
  int status = -1;
  waitpid(child, &status, 0);
  _exit(status == 0 && !knows_of_the_fork() ? 0 : 1);
}

class FirstUseDeathTest : public testing::Test {
 protected:
  void SetUp() override { GTEST_FLAG_SET(death_test_style, "threadsafe"); }
};

TEST_F(FirstUseDeathTest, AChildIsNotAtHome) {
  static std::optional<HomeProcess> home;
  const auto use = [] { home.emplace(); };
  const auto is_away = [] { return !home->is_current(); };
  EXPECT_EXIT(use_first_within_a_fork(use, is_away), testing::ExitedWithCode(0), "");
}

TEST_F(FirstUseDeathTest, AChildStartsAfresh) {
  struct State {
    bool is_used = false;
  };
  const auto use = [] { per_process<State>().is_used = true; };
  const auto is_fresh = [] { return !per_process<State>().is_used; };
  EXPECT_EXIT(use_first_within_a_fork(use, is_fresh), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace taketurns
