#pragma once

#include <stop_token>
#include <vector>

#include "base/random.h"
#include "trial/job_transport.h"

namespace taketurns::trial {

struct Load {
  Bytes size;  ///< Of each sum. It is rounded up to whole numbers for each host.
  Duration compute{};
  Duration length{};  ///< The job ends with the first burst that any host begins after this.
};

/// One host's part of a job that sums and computes by turns. To compute, it checks the sum, makes its next numbers and
/// sleeps for the rest of the time.
class PeriodicJob {
 public:
  /// All hosts of a job must give the same seed, and no other job may.
  PeriodicJob(const Load& load, int rank, int hosts, uint64_t seed);

  /// Throws Error(diverged) at a wrong sum.
  void play(JobTransport& transport, Time start, const std::stop_token& stop);

  /// When each burst began and ended, in seconds from the start.
  const std::vector<double>& times() const { return times_; }
  /// The processor time of the checks.
  Duration checking() const { return checking_; }

 private:
  /// Returns whether the numbers were the right sums.
  bool renew_numbers();

  Load load_;
  uint32_t rank_;
  uint32_t hosts_;
  Random random_;
  /// The first counts the hosts whose time is up, so all stop together with no common clock. Of the others, number i is
  /// (i + salt_) * (2 * rank_ + 1).
  std::vector<uint32_t> numbers_;
  uint32_t salt_ = 0;
  std::vector<double> times_;
  Duration checking_{};
};

}  // namespace taketurns::trial
