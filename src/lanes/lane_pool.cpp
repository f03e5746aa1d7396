#include "lanes/lane_pool.h"

#include <algorithm>
#include <cassert>

#include "base/despite_exceptions.h"
#include "lanes/lane_count.h"
#include "os/background_thread.h"
#include "os/core_claims.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

// A thread polls for about as long as a sleep and a wake-up would cost it.
constexpr Duration kSpin = 50us;
// A lane that has been working may poll for as long again, up to this. In a fast flow a short gap is soon over, and a
// lane that sleeps through it can take milliseconds to get a core back.
constexpr Duration kMaxEarnedSpin = 500us;
// The same for the serving thread, while it keeps several lanes at work.
constexpr Duration kSpinInFastFlow = 300us;
// So many tasks keep a lane busy while the serving thread makes a pass and runs tasks of its own.
constexpr int kMaxLoad = 6;
// Behind so many, a task waits for longer than another lane takes to wake.
constexpr int kLongQueue = 3;
// With so many lanes awake, a task that the idle serving thread took would gain less than they lose by waiting for it.
constexpr int kManyLanes = 3;
// One pass of the core submits at most this many tasks.
constexpr size_t kTasksPerPass = 4;
// A paced sender that wakes late has a short backlog, which would be gone before a second lane had woken.
constexpr Duration kBacklogWorthALane = 100us;
// The serving thread wakes a lane after handling this many batches in a row by itself.
constexpr int kBatchesWorthALane = 8;

/// Takes the mailbox slot of a task that was taken back.
struct Recalled final : Task {
  void run(LaneIndex /*lane*/) override {}
  void on_finished() override {}
};
Task* recalled() {
  static auto* const marker = new Recalled;  // Never destroyed, since lanes may outlive the exit handlers.
  return marker;
}

void pause_briefly() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

}  // namespace

LanePool::LanePool(int count, std::function<void()> wake_server, Time (*now)())
    : now_(now), count_(count), max_started_(count - 1), wake_server_(std::move(wake_server)) {
  recalled();
  lanes_.reserve(max_started_);
}

LanePool::~LanePool() {
  assert(submitted_.empty());
  stopping_ = true;
  for (std::unique_ptr<Lane>& lane : lanes_) {
    // A forked child has no thread to join.
    home_.is_current() ? wake(*lane) : void(lane.release());  // NOLINT(bugprone-unused-return-value)
  }
  lanes_.clear();
}

void LanePool::execute(Task& task, LaneIndex lane) noexcept {
  try {
    task.run(lane);
  } catch (...) {
    task.failure_ = std::current_exception();
  }
  task.has_run_ = true;  // The serving thread may destroy the task from here on.
}

void LanePool::work(Lane& lane, LaneIndex index) {
  allow_moves();
  claim_core(now_());
  lane.state = Lane::awake;
  Duration earned{};
  for (size_t slot = 0; Task* task = await_task(lane, lane.mailbox[slot % Lane::kSlots], earned); ++slot) {
    if (task == recalled()) continue;
    const Time began = now_();
    execute(*task, index);
    if (server_sleeps_ && server_sleeps_.exchange(false)) wake_server_();
    const Time now = now_();
    earned = std::min(earned + (now - began), kMaxEarnedSpin);
    claim_core(now);
  }
}

// The lane announces its sleep and then looks again, and give() fills the slot and then looks at the state. So one of
// them always sees the other. Returns null once the pool is stopping.
Task* LanePool::await_task(Lane& lane, std::atomic<Task*>& slot, Duration& earned) {
  const Duration patience = kSpin + earned;
  for (Time idle_since = kNever; slot == nullptr;) {
    if (stopping_) return nullptr;
    const Time now = now_();
    idle_since = std::min(idle_since, now);
    earned = std::clamp(patience - (now - idle_since), Duration{}, earned);
    if (now - idle_since < kSpin || earned > Duration{} || more_will_come_) {
      claim_core(now);
      // After a longer gap, the thread that would end it may be waiting for this core.
      now - idle_since < kSpin ? pause_briefly() : std::this_thread::yield();
      continue;
    }
    release_core();
    lane.state = Lane::asleep;
    if (slot == nullptr && !stopping_) lane.state.wait(Lane::asleep);
    claim_core(now_());
    lane.state = Lane::awake;
    idle_since = kNever;
  }
  return slot.exchange(nullptr);
}

// A flow that one thread keeps up with stays on that thread, and lets the lanes fall asleep.
bool LanePool::wants(Bytes batch) {
  if (batch < kMinTask) return false;
  batches_in_a_row_ = batches_in_a_row_ % (1 << 30) + 1;
  if (awake_count() > 0) return has_tasks() || batches_in_a_row_ > 1;
  if (batches_in_a_row_ % kBatchesWorthALane == 0) wake_another();
  return false;
}

void LanePool::submit(Task& task, LaneIndex near) {
  task.has_run_.store(false, std::memory_order_relaxed);
  if (submitted_.empty()) last_change_ = now_();
  submitted_.push_back({.task = &task, .prefers_lane = near != kAnyLane});
  if (near == kServingLane) return execute(task, kServingLane);
  if (near != kAnyLane && lanes_[near - 1]->state == Lane::awake && give(task, *lanes_[near - 1])) return;
  try {
    backlog_.push_back(&task);
  } catch (const std::bad_alloc&) {
    return execute(task, kServingLane);
  }
  distribute();
  if (backlog_.size() > kTasksPerPass + awake_count()) run_oldest();
}

// While other lanes are awake it runs one task at most, since they need the core to go on making more.
void LanePool::dispatch(bool core_is_idle) {
  claim_core(now_());
  distribute();
  if (backlog_.size() < 2) backlogged_since_ = kNever;
  // Rather than sleep, it takes any task that has not begun. Its lane has a long one, or has lost its core.
  if (backlog_.empty() && now_() - last_change_ >= kSpin) return steal(0);
  if (backlog_.empty() && core_is_idle && awake_count() < kManyLanes) return steal(kLongQueue);
  while (!backlog_.empty()) {
    run_oldest();
    if (awake_count() > 0) return;
  }
}

// The newest task has the longest to wait.
void LanePool::steal(int min_load) {
  for (size_t left = submitted_.size(); left > 0; --left) {
    const Submitted& submitted = submitted_[left - 1];
    const bool is_spare =
        submitted.lane != nullptr && submitted.lane->load >= min_load && (min_load == 0 || !submitted.prefers_lane);
    if (is_spare && !submitted.task->has_run_ && recall(*submitted.task)) return execute(*submitted.task, kServingLane);
  }
}

void LanePool::run_oldest() {
  if (backlog_.size() >= 2) {
    const Time now = now_();
    backlogged_since_ = std::min(backlogged_since_, now);
    if (now - backlogged_since_ >= kBacklogWorthALane || awake_count() > 0) wake_another();
  }
  Task& task = *backlog_.pop_front();
  more_will_come_.store(!backlog_.empty(), std::memory_order_relaxed);
  execute(task, kServingLane);
  more_will_come_.store(false, std::memory_order_relaxed);
  distribute();
}

void LanePool::distribute() {
  if (backlog_.empty() || lanes_.empty()) return;
  for (Submitted& submitted : submitted_) {
    if (submitted.lane != nullptr && submitted.task->has_run_) unload(submitted);
  }
  while (!backlog_.empty()) {
    Lane* const lane = least_loaded();
    if (lane == nullptr || !give(*backlog_.front(), *lane)) return;
    backlog_.pop_front();
    if (lane->load > kLongQueue) wake_another();
  }
}

// Ties go to the first lane, so that lanes which are not needed run out of work and sleep.
LanePool::Lane* LanePool::least_loaded() {
  Lane* best = nullptr;
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    if (lane->load < (best != nullptr ? best->load : kMaxLoad) && lane->state == Lane::awake) best = lane.get();
  }
  return best;
}

LaneIndex LanePool::first_with_room() const {
  if (lanes_.size() < 2) return kAnyLane;
  const auto found = std::ranges::find_if(
      lanes_, [](const auto& lane) { return lane->load < kLongQueue && lane->state == Lane::awake; });
  return found == lanes_.end() ? kAnyLane : static_cast<LaneIndex>(found - lanes_.begin() + 1);
}

bool LanePool::give(Task& task, Lane& lane) {
  Task* vacant = nullptr;
  if (!lane.mailbox[lane.next_slot].compare_exchange_strong(vacant, &task)) return false;
  lane.next_slot = (lane.next_slot + 1) % Lane::kSlots;
  ++lane.load;
  find(task)->lane = &lane;
  wake(lane);
  return true;
}

void LanePool::wake(Lane& lane) {
  Lane::State asleep = Lane::asleep;
  if (lane.state == asleep && lane.state.compare_exchange_strong(asleep, Lane::waking)) lane.state.notify_one();
}

void LanePool::wake_another() {
  claim_core(now_());
  // As many lanes may be waking as are awake, so their number doubles with each wake-up latency.
  int may_be_waking = std::max(1, awake_count());
  for (const std::unique_ptr<Lane>& lane : lanes_) {
    if (lane->state == Lane::asleep) return wake(*lane);
    if (lane->state == Lane::waking && --may_be_waking == 0) return;
  }
  // A new thread inherits this one's cores, and a caller that serves the endpoint may be pinned to a few.
  if (std::ssize(lanes_) >= max_started_ || std::ssize(lanes_) >= cores_of_this_thread() - 1) {
    backlogged_since_ = kNever;
    return;
  }
  const bool started = despite_exceptions([this] {
    auto lane = std::make_unique<Lane>();
    const auto index = static_cast<LaneIndex>(lanes_.size() + 1);
    lane->thread = start_background_thread("taketurns-lane", [this, &lane = *lane, index] { work(lane, index); });
    lanes_.push_back(std::move(lane));
  });
  if (!started) max_started_ = static_cast<int>(lanes_.size());  // The lanes that exist can do all the work.
}

int LanePool::awake_count() const {
  return static_cast<int>(std::ranges::count_if(lanes_, [](const auto& lane) { return lane->state == Lane::awake; }));
}

std::vector<LanePool::Submitted>::iterator LanePool::find(const Task& task) {
  const auto found = std::ranges::find(submitted_, &task, &Submitted::task);
  assert(found != submitted_.end());
  return found;
}

void LanePool::unload(Submitted& submitted) {
  if (submitted.lane != nullptr) --std::exchange(submitted.lane, nullptr)->load;
}

bool LanePool::recall(Task& task) {
  Submitted& submitted = *find(task);
  if (Lane* const lane = submitted.lane) {
    const bool is_back = std::ranges::any_of(lane->mailbox, [&](std::atomic<Task*>& slot) {
      Task* expected = &task;
      return slot == expected && slot.compare_exchange_strong(expected, recalled());
    });
    if (is_back) unload(submitted);
    return is_back;
  }
  const size_t before = backlog_.size();
  for (size_t left = before; left > 0; --left) {
    if (Task* other = backlog_.pop_front(); other != &task) backlog_.push_back(other);
  }
  return backlog_.size() < before;
}

void LanePool::wait(Task& task) {
  if (task.has_run_) return;
  if (recall(task)) return execute(task, kServingLane);
  if (!home_.is_current()) task.has_run_ = true;  // A forked child has no thread that would finish it.
  for (const Time began = now_(); !task.has_run_;) {
    // A task that takes longer has probably lost its core, and may need this one.
    now_() - began < kSpin ? pause_briefly() : std::this_thread::sleep_for(kSpin);
  }
}

void LanePool::withdraw(Task& task) {
  if (!task.has_run_ && !recall(task)) wait(task);
  const auto found = find(task);
  unload(*found);
  submitted_.erase(found);
  task.failure_ = nullptr;
}

void LanePool::report_finished() {
  if (submitted_.empty()) return;
  if (server_sleeps_.load(std::memory_order_relaxed)) server_sleeps_ = false;
  bool has_reported = false;
  // A report may submit and withdraw tasks. One that this skips is reported by the next call.
  for (size_t index = 0; index < submitted_.size();) {
    Task& task = *submitted_[index].task;
    if (!task.has_run_) {
      ++index;
      continue;
    }
    unload(submitted_[index]);
    submitted_.erase(submitted_.begin() + static_cast<ptrdiff_t>(index));
    has_reported = true;
    const std::exception_ptr failure = std::exchange(task.failure_, nullptr);
    task.on_finished();
    if (failure) std::rethrow_exception(failure);
  }
  if (has_reported) last_change_ = now_();
}

bool LanePool::busy() const {
  if (!backlog_.empty()) return true;
  const Duration patience = awake_count() > 1 ? kSpinInFastFlow : has_tasks() ? kSpin : Duration{};
  return patience > Duration{} && now_() - last_change_ < patience;
}

bool LanePool::may_sleep() {
  if (submitted_.empty()) return true;
  server_sleeps_ = true;
  return backlog_.empty() &&
         std::ranges::none_of(submitted_, [](const Submitted& each) -> bool { return each.task->has_run_; });
}

}  // namespace taketurns
