#include "lanes/lane_placement.h"

#include <sched.h>

namespace taketurns {
namespace {

// A move costs tens of microseconds, and on a crowded machine the scheduler may undo it.
constexpr Duration kTimeBetweenMoves = std::chrono::microseconds(500);

}  // namespace

LanePlacement::LanePlacement(int count) : count_(count) {
  for (std::atomic<int>& core : cores_) core = kNoCore;
}

void LanePlacement::note(LaneIndex lane) {
  if (const int core = sched_getcpu(); core != core_of(lane)) cores_[lane].store(core, std::memory_order_relaxed);
}

void LanePlacement::keep_apart(LaneIndex lane, Time now) {
  thread_local Time may_move_at;
  note(lane);
  for (LaneIndex other = 0; other < lane && now >= may_move_at; ++other) {
    if (core_of(other) != core_of(lane)) continue;
    may_move_at = now + kTimeBetweenMoves;
    move_to_free_core();
    note(lane);
  }
}

// Narrowing a thread's own mask moves it at once, and widening the mask again leaves it where it is.
void LanePlacement::move_to_free_core() const {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) return;
  cpu_set_t free = allowed;
  for (LaneIndex lane = 0; lane < count_; ++lane) {
    if (const int core = core_of(lane); core != kNoCore) CPU_CLR(core, &free);
  }
  if (CPU_COUNT(&free) > 0 && sched_setaffinity(0, sizeof free, &free) == 0) {
    sched_setaffinity(0, sizeof allowed, &allowed);
  }
}

}  // namespace taketurns
