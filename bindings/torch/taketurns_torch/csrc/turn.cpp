#include "turn.h"

#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "completer.h"
#include "shared_group.h"
#include "task.h"

namespace taketurns::pytorch {
namespace {

/// A collective of an unrelated group may be meant to stay open, so its callback is waited for only this long, or for
/// half the timeout.
constexpr Duration kWaitForOtherGroups = std::chrono::seconds(60);
/// One that was attached within a callback which has returned may be a link of a chain that never ends.
constexpr Duration kWaitForChains = std::chrono::seconds(5);
/// Time is counted in these steps, which leaves out the time in which the process was frozen.
constexpr Duration kStep = std::chrono::milliseconds(50);

thread_local Turn* innermost = nullptr;

}  // namespace

struct Turn::Line {
  std::mutex mutex;
  std::condition_variable changed;
  std::list<Turn*> turns;                    // Those that have not ended.
  std::map<uint64_t, uint64_t> attachments;  // Outside any callback, by their code.
  uint64_t ended = 0;
  pid_t process = getpid();
};

std::shared_ptr<Turn::Line> Turn::line_of_this_thread() {
  thread_local std::shared_ptr<Line> own;
  if (innermost != nullptr) return innermost->line_;
  if (!own || own->process != getpid()) own = std::make_shared<Line>();
  return own;
}

bool Turn::Mark::agree(std::span<const Mark> marks) {
  const auto is_common = [&](uint64_t Mark::*part) {
    return std::ranges::all_of(marks, [&](const Mark& mark) { return mark.*part == marks[0].*part; });
  };
  return is_common(&Mark::name) || is_common(&Mark::overtaken);
}

Turn::Turn(Source source, uint64_t code)
    : source_(std::move(source)), stamp_(stamp_now()), line_(line_of_this_thread()) {
  if (const std::shared_ptr<Task> task = source_.task.lock()) task->note_python_callback();
  const std::lock_guard lock(line_->mutex);
  is_nested_ = innermost != nullptr;
  const uint64_t count = ++(innermost != nullptr ? innermost->attachments_ : line_->attachments)[code];
  name_ = std::hash<std::string>()(c10::str(innermost != nullptr ? innermost->name_ : 0, ' ', code, ' ', count));
  if (innermost != nullptr) overtaken_in_ = innermost->overtaken_in_;  // A chain of callbacks is waited for only once.
  place_ = line_->turns.insert(innermost != nullptr ? innermost->place_ : line_->turns.end(), this);
}

Turn::~Turn() { set_state(State::ended); }

void Turn::set_state(State state) {
  if (line_->process != getpid()) return;
  const std::lock_guard lock(line_->mutex);
  if (state_ == State::ended) return;
  state_ = state;
  if (state == State::ended) {
    line_->turns.erase(place_);
    ++line_->ended;
  }
  line_->changed.notify_all();
}

void Turn::begin() {
  set_state(State::running);
  outer_ = std::exchange(innermost, this);
  if (outer_ != nullptr && outer_->line_ == line_) outer_->set_state(State::suspended);
}

void Turn::end() {
  innermost = outer_;
  if (outer_ != nullptr) outer_->set_state(State::running);
  set_state(State::ended);
}

Turn* Turn::current() { return innermost; }

uint64_t Turn::stamp_now() {
  static std::atomic<uint64_t> clock = 0;
  return innermost != nullptr ? innermost->stamp_ : ++clock;
}

bool Turn::holds_up(const Turn& later, const SharedGroup& group, Duration waited, Duration timeout) const {
  if (state_ == State::suspended) return false;
  if (source_.group == nullptr) return state_ == State::running;
  if (state_ == State::attached && Task::runs_callbacks_here(source_.task)) return false;  // It is queued behind.
  if (source_.group == &group || source_.group == later.source_.group) return true;
  return !overtaken_in_.contains(&group) &&
         waited < (is_nested_ ? kWaitForChains : std::min(kWaitForOtherGroups, timeout / 2));
}

std::optional<Turn::Mark> Turn::wait(SharedGroup& group, Duration timeout) {
  std::optional<Mark> outcome;
  Duration waited{};
  Duration stuck{};  // Since a callback last returned.
  uint64_t ended = 0;
  const auto is_free = [&] {
    return std::none_of(line_->turns.begin(), place_,
                        [&](Turn* turn) { return turn->holds_up(*this, group, waited, timeout); });
  };
  const auto is_decided_within = [&](Duration limit) {
    std::unique_lock lock(line_->mutex);
    for (Duration left = limit; !is_free() && !group.has_failed(); left -= kStep) {
      if (left <= Duration(0)) return false;
      if (line_->changed.wait_for(lock, kStep, is_free)) break;
      waited += kStep;
      stuck = std::exchange(ended, line_->ended) == line_->ended ? stuck + kStep : Duration(0);
      if (stuck >= timeout) return true;
    }
    outcome = Mark{name_};
    std::for_each(line_->turns.begin(), place_, [&](Turn* turn) {
      turn->overtaken_in_.insert(&group);
      outcome->overtaken += turn->state_ != State::suspended ? 1 : 0;
    });
    return true;
  };
  if (is_decided_within(Duration(0))) return outcome;
  Completer::make_way();
  group.wait({is_decided_within}, kForever);
  return outcome;
}

}  // namespace taketurns::pytorch
