#include "sim/shard_runner.h"

namespace taketurns::sim {
namespace {

/// A round takes some microseconds. A thread that waits longer steals the shards of threads that were descheduled.
constexpr Duration kStealAfter = std::chrono::microseconds(50);

}  // namespace

ShardRunner::ShardRunner(Fabric& fabric, Duration min_delay, size_t threads)
    : fabric_(fabric),
      round_length_(min_delay),
      threads_(std::clamp<size_t>(threads, 1, fabric.shard_count())),
      claimed_(fabric.shard_count()),
      failures_(fabric.shard_count()),
      barrier_(static_cast<ptrdiff_t>(threads_)) {
  for (size_t thread = 1; thread < threads_; ++thread) {
    helpers_.emplace_back([this, thread] {
      for (barrier_.arrive_and_wait(); !closing_; barrier_.arrive_and_wait()) {
        work(thread);
        barrier_.arrive_and_wait();
      }
    });
  }
}

ShardRunner::~ShardRunner() {
  closing_ = true;
  barrier_.arrive_and_wait();
}

void ShardRunner::run_until(Time end) {
  if (fabric_.shard_count() == 1) return fabric_.queue().run_until(end);
  begin_ = fabric_.queue().now();
  end_ = end;
  rounds_ = (end_ - begin_ + round_length_ - Duration(1)) / round_length_;
  done_.value = 0;
  for (Count& count : claimed_) count.value = 0;
  barrier_.arrive_and_wait();
  work(0);
  barrier_.arrive_and_wait();
  for (const std::exception_ptr& failure : failures_) {
    if (failure) std::rethrow_exception(failure);
  }
}

void ShardRunner::work(size_t thread) {
  const size_t shards = claimed_.size();
  for (uint64_t round = 0; (round = done_.value / shards) < rounds_;) {
    // Its own shards first, since their memory is in its cache.
    done_.value += run_unclaimed(round, thread * shards / threads_, (thread + 1) * shards / threads_);
    const Time began_waiting = std::chrono::steady_clock::now();
    while (done_.value / shards == round) {
      if (std::chrono::steady_clock::now() - began_waiting < kStealAfter) continue;
      if (const size_t count = run_unclaimed(round, 0, shards)) {
        done_.value += count;
      } else {
        std::this_thread::yield();
      }
    }
  }
}

size_t ShardRunner::run_unclaimed(uint64_t round, ShardId first, ShardId end) {
  size_t count = 0;
  for (ShardId shard = first; shard < end; ++shard) {
    std::atomic<uint64_t>& claimed = claimed_[shard].value;
    uint64_t expected = round;
    if (claimed != round || !claimed.compare_exchange_strong(expected, round + 1)) continue;
    if (!failures_[shard]) run(round, shard);
    ++count;
  }
  return count;
}

void ShardRunner::run(uint64_t round, ShardId shard) {
  try {
    fabric_.begin_round(shard);
    fabric_.queue(shard).run_until(std::min(begin_ + static_cast<int64_t>(round + 1) * round_length_, end_));
  } catch (...) {
    failures_[shard] = std::current_exception();
  }
}

}  // namespace taketurns::sim
