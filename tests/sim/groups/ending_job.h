// A job that has joined, and whose ranks a test ends in one way or another.
#pragma once

#include "collective/simulated_job.h"

namespace taketurns::collective {

inline constexpr Duration kSilence = 4s;

struct EndingJob : SimulatedJob {
  explicit EndingJob(int size, bool tcp_passes = true)
      : SimulatedJob(size, 1, {.timeout = kTimeout, .silence = kSilence}, tcp_passes) {
    pass(1s);
  }

  void expect_a_message_to_pass() {
    send(10);
    pass(500ms);
    EXPECT_TRUE(has_succeeded(0) && has_succeeded(1)) << error_of(0);
  }

  void expect_to_sum() {
    all_reduce_except(-1, 10);
    pass(1500ms);
    expect_sums(10);
  }

  /// The ranks close and exit in a scattered order.
  void close_all_but(const std::set<int>& survivors, Duration spread) {
    for (int rank = 0; rank < size(); ++rank) {
      if (!survivors.contains(rank)) after(spread * (rank * rank * 37 % 101) / 101, [this, rank] { close(rank); });
    }
  }

  int64_t running() const { return std::ranges::count_if(hosts, &sim::Host::is_alive); }

  void kill_all_but(int survivor) {
    for (int rank = 0; rank < size(); ++rank) {
      if (rank != survivor) kill_visibly(rank);
    }
  }
};

}  // namespace taketurns::collective
