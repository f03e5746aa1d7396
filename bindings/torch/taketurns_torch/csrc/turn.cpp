#include "turn.h"

#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "activity.h"
#include "base/per_process.h"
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

/// The turns of all threads that have not ended.
struct Unended {
  std::mutex mutex;
  std::set<const Turn*> turns;
};

}  // namespace

struct Turn::Line {
  std::mutex mutex;
  std::condition_variable changed;
  std::list<Turn*> turns;                    // Those that have not ended.
  std::map<uint64_t, uint64_t> attachments;  // Outside any callback, by their code.
  uint64_t ended = 0;
  pid_t process = getpid();
};

/// Where a callback was attached outside any other.
struct Turn::Outermost {
  explicit Outermost(uint64_t own_site) : site(own_site) {
    for (const auto& group : SharedGroup::all())
      calls_before.emplace_back(group->sequencer().weak_from_this(), group->sequencer().calls_before_attachment());
  }

  Attachment attachment_in(const Sequencer& sequencer) const {
    const auto group = sequencer.weak_from_this();
    for (const auto& [each, calls] : calls_before) {
      if (!each.owner_before(group) && !group.owner_before(each)) return {site, calls};
    }
    return {site, 0};
  }

  uint64_t site;
  std::vector<std::pair<std::weak_ptr<const Sequencer>, uint64_t>> calls_before;
};

std::shared_ptr<Turn::Line> Turn::line_of_this_thread() {
  thread_local std::shared_ptr<Line> own;
  if (innermost != nullptr) return innermost->line_;
  if (!own || own->process != getpid()) own = std::make_shared<Line>();
  return own;
}

Turn::Turn(Source source, uint64_t code, uint64_t site)
    : source_(std::move(source)), stamp_(stamp_now()), line_(line_of_this_thread()) {
  if (const std::shared_ptr<Task> task = source_.task.lock()) task->note_python_callback();
  is_nested_ = innermost != nullptr;
  mark_.site = std::hash<std::string>()(c10::str(is_nested_ ? innermost->mark_.site : 0, ' ', code, ' ', site));
  outermost_ = is_nested_ ? innermost->outermost_ : std::make_shared<Outermost>(mark_.site);
  const std::lock_guard lock(line_->mutex);
  const uint64_t count = ++(innermost != nullptr ? innermost->attachments_ : line_->attachments)[code];
  mark_.name = std::hash<std::string>()(c10::str(is_nested_ ? innermost->mark_.name : 0, ' ', code, ' ', count));
  mark_.outermost_name = is_nested_ ? innermost->mark_.outermost_name : mark_.name;
  if (innermost != nullptr) overtaken_in_ = innermost->overtaken_in_;  // A chain of callbacks is waited for only once.
  place_ = line_->turns.insert(innermost != nullptr ? innermost->place_ : line_->turns.end(), this);
  auto& unended = per_process<Unended>();
  const std::lock_guard all_lock(unended.mutex);
  unended.turns.insert(this);
}

Turn::~Turn() { set_state(State::ended); }

void Turn::allow_early_start(std::function<void()> start) {
  auto shared = std::make_shared<std::function<void()>>(std::move(start));
  const std::lock_guard lock(line_->mutex);
  if (state_ == State::attached) early_start_ = std::move(shared);
}

void Turn::set_state(State state) {
  if (line_->process != getpid()) return;
  std::shared_ptr<std::function<void()>> early_start;  // It is freed after the lock.
  const std::lock_guard lock(line_->mutex);
  if (state_ == State::ended) return;
  early_start = std::move(early_start_);
  state_ = state;
  if (state == State::ended) {
    line_->turns.erase(place_);
    ++line_->ended;
    auto& unended = per_process<Unended>();
    const std::lock_guard all_lock(unended.mutex);
    unended.turns.erase(this);
  }
  line_->changed.notify_all();
}

void Turn::begin() {
  Activity::begin();
  set_state(State::running);
  outer_ = std::exchange(innermost, this);
  if (outer_ != nullptr && outer_->line_ == line_) outer_->set_state(State::suspended);
}

void Turn::end() {
  innermost = outer_;
  if (outer_ != nullptr) outer_->set_state(State::running);
  set_state(State::ended);
  Activity::end();
}

Turn* Turn::current() { return innermost; }

bool Turn::may_run_much_later(const Attachment& attachment, const Sequencer& sequencer) {
  auto& unended = per_process<Unended>();
  const std::lock_guard lock(unended.mutex);
  return std::ranges::any_of(unended.turns, [&](const Turn* turn) {
    return turn->source_.group == nullptr && turn->state_ == State::attached &&
           turn->outermost_->attachment_in(sequencer) == attachment;
  });
}

uint64_t Turn::stamp_now() {
  static std::atomic<uint64_t> clock = 0;
  return innermost != nullptr ? innermost->stamp_ : ++clock;
}

bool Turn::is_queued_behind() const { return state_ == State::attached && Task::runs_callbacks_here(source_.task); }

bool Turn::holds_up(const Turn& later, const SharedGroup& group, const Waited& waited) const {
  if (state_ == State::suspended) return false;
  if (source_.group == nullptr) return state_ == State::running;
  // A nested one may hang on the future of the very callback that waits.
  if (is_queued_behind()) return !is_nested_ && !source_.is_collected && waited.stuck < kWaitForChains;
  if (source_.group == &group || source_.group == later.source_.group) return true;
  return !overtaken_in_.contains(&group) &&
         waited.in_all < (is_nested_ ? kWaitForChains : std::min(kWaitForOtherGroups, waited.timeout / 2));
}

std::optional<Permit> Turn::wait(SharedGroup& group, Duration timeout) {
  std::optional<Permit> outcome;
  Waited waited{timeout};
  uint64_t ended = 0;
  const Turn* started = nullptr;
  const auto is_free = [&] {
    if (std::exchange(ended, line_->ended) != line_->ended) waited.stuck = {};
    const auto first = std::find_if(line_->turns.begin(), place_,
                                    [&](const Turn* turn) { return turn->holds_up(*this, group, waited); });
    if (first == place_) return true;
    if ((*first)->is_queued_behind() && (*first)->early_start_ && std::exchange(started, *first) != *first)
      Task::run_callback_elsewhere((*first)->early_start_);
    return false;
  };
  const auto is_decided_within = [&](Duration limit) {
    std::unique_lock lock(line_->mutex);
    for (Duration left = limit; !is_free() && !group.has_failed(); left -= kStep) {
      if (left <= Duration(0)) return false;
      if (line_->changed.wait_for(lock, kStep, is_free)) break;
      started = nullptr;  // Its future may not have been done yet.
      waited.in_all += kStep;
      waited.stuck += kStep;
      if (waited.stuck >= timeout) return true;
    }
    outcome = Permit{mark_, outermost_->attachment_in(group.sequencer())};
    std::for_each(line_->turns.begin(), place_, [&](Turn* turn) {
      turn->overtaken_in_.insert(&group);
      if (turn->state_ != State::suspended) outcome->overtaken.push_back(turn->mark_.name);
    });
    return true;
  };
  if (is_decided_within(Duration(0))) return outcome;
  Completer::make_way();
  group.wait({is_decided_within}, kForever);
  return outcome;
}

}  // namespace taketurns::pytorch
