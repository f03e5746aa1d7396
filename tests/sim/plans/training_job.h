// A job that computes and calls a collective by turns, on a simulated cluster.
#pragma once

#include "plans/checked_call.h"
#include "plans/cluster.h"

namespace taketurns::collective {

struct JobShape {
  std::string call = "all_reduce";
  int hosts_per_rack = 1;  // In each of two racks.
  int ranks_per_host = 1;
  size_t size = 0;
  int calls = 1;  // In an iteration. They are started together, as a model's buckets nearly are.
};

/// The cluster must not run after it is gone. A wrong answer is thrown.
class TrainingJob {
 public:
  TrainingJob(Cluster& cluster, const JobShape& shape) : cluster_(cluster) {
    std::vector<int> placement;
    for (int host = 0; host < 2 * shape.hosts_per_rack; ++host)
      placement.insert(placement.end(), shape.ranks_per_host, cluster.add_machine(host / shape.hosts_per_rack));
    ranks_ = cluster.add_job(placement);
    for (int index = 0; index < shape.calls; ++index)
      calls_.emplace_back(shape.call, shape.size, static_cast<int>(placement.size()), Random(index));
    cluster.time_barrier(ranks_);
  }

  void start(Duration computing, int iterations) {
    if (iterations == 0) return;
    left_ = calls_.size() * ranks_.size();
    const auto on_done = [=, this, began = cluster_.now()] {
      if (--left_ > 0) return;
      bursts.push_back(cluster_.now() - began);
      if (!std::ranges::all_of(calls_, &CheckedCall::is_right)) throw std::runtime_error("the answer is wrong");
      cluster_.after(computing, [=, this] { start(computing, iterations - 1); });
    };
    for (CheckedCall& call : calls_) {
      call.prepare();
      for (int rank = 0; rank < std::ssize(ranks_); ++rank)
        cluster_.submit(*ranks_[rank], call.plan(ranks_[rank]->planner, rank), on_done);
    }
  }

  /// Runs the cluster until this job has ended so many bursts.
  void await(size_t count) {
    while (bursts.size() < count) cluster_.pass(1ms);
  }

  /// Of the bursts from `first` up to `end`.
  Duration mean_burst(size_t first, size_t end) const {
    return std::reduce(bursts.data() + first, bursts.data() + end) / (end - first);
  }

  std::vector<Duration> bursts;

 private:
  Cluster& cluster_;
  Cluster::Job ranks_;
  std::vector<CheckedCall> calls_;
  size_t left_ = 0;
};

}  // namespace taketurns::collective
