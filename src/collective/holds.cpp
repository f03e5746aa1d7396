#include "collective/holds.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace taketurns::collective {
namespace {

/// A hold can leave another rank with half of a sum. This is well within the second after which the bindings take that
/// for stalled, and far longer than they hold an operation to look for signals.
constexpr Duration kMaxStandstill = std::chrono::milliseconds(200);
/// How often to look whether a thread asks for an operation that has ended under a hold.
constexpr Duration kAskerCheck = std::chrono::milliseconds(10);

}  // namespace

Holds::Holds(Transport& transport, Runner& collectives, Runner& receives, std::function<void(const Error&)> fail)
    : transport_(transport),
      collectives_(collectives),
      receives_(receives),
      fail_(std::move(fail)),
      timer_(transport, [this] {
        for (auto& [key, hold] : holds_) {
          check_ended(hold);
          check_standing(key, hold);
        }
      }) {}

bool Holds::hold(uint64_t key, Duration limit) {
  std::erase_if(holds_, [](const auto& entry) { return !entry.second.is_in_force && entry.second.running == 0; });
  Hold& hold = holds_[key];
  if (hold.is_in_force) return true;
  if (!runner_of(key).hold(key)) return false;
  hold.is_in_force = true;
  hold.holder = std::this_thread::get_id();
  hold.limit = std::min(limit, kForever);
  hold.diversion_due = transport_.awake() + kMaxStandstill;
  timer_.fire_by(hold.diversion_due);
  return true;
}

void Holds::release(uint64_t key) {
  const auto entry = holds_.find(key);
  if (entry == holds_.end() || !std::exchange(entry->second.is_in_force, false)) return;
  entry->second.filling.reset();
  while (!entry->second.ended.empty()) report_first(entry->second);
  runner_of(key).release(key);
}

void Holds::release_all() {
  for (const auto& [key, hold] : holds_) release(key);
}

void Holds::forget(uint64_t key) {
  release(key);
  holds_.erase(key);
}

// A thread that asks for an operation may be what the holder waits for. So may a callback, hence the limit.
void Holds::check_ended(Hold& hold) {
  const auto is_asked_for = [&](const Diverted& operation) {
    const Attention attention = operation.completion.attention();
    return attention.has_waiter || (attention.looks != operation.looks && attention.looker != hold.holder);
  };
  auto asked = std::find_if(hold.ended.rbegin(), hold.ended.rend(), is_asked_for).base() - hold.ended.begin();
  for (; asked > 0; --asked) report_first(hold);
  if (hold.ended.empty()) return;
  const Time now = transport_.awake();
  if (now - hold.ended.front().ended_at < hold.limit) return timer_.fire_by(now + kAskerCheck);
  const Error error(ErrorCode::deadline, fmt::format("a signal handler has held back an operation and its callbacks "
                                                     "for {}, and may be waiting for one of them",
                                                     to_string(hold.limit)));
  fail_(error);
  for (; !hold.ended.empty(); report_first(hold)) hold.ended.front().error = error;
}

void Holds::report_first(Hold& hold) {
  const Diverted operation = std::move(hold.ended.front());
  hold.ended.pop_front();
  hold.filling.reset();
  if (!operation.error) {
    for (const Output& part : operation.written) operation.shadow->copy_back(part);
  }
  operation.completion.finish(operation.error, operation.source);
}

// A shadow must start from the results of the operations that were diverted before, so those must have ended. Without
// memory for one, the operations stand still until their own timeouts.
void Holds::check_standing(uint64_t key, Hold& hold) {
  if (!hold.is_in_force || hold.running > 0 || !runner_of(key).has_held(key)) return;
  if (transport_.awake() < hold.diversion_due) return timer_.fire_by(hold.diversion_due);
  try {
    if (!hold.filling) {
      std::vector<Input> parts = runner_of(key).memory_of(key);
      for (const Diverted& earlier : hold.ended)
        parts.insert(parts.end(), earlier.written.begin(), earlier.written.end());
      hold.filling = std::make_shared<Shadow>(parts);
    }
    if (!hold.filling->fill()) return timer_.fire_by(transport_.awake());
  } catch (const std::bad_alloc&) {
    hold.filling.reset();
    hold.diversion_due = transport_.awake() + kMaxStandstill;
    return timer_.fire_by(hold.diversion_due);
  }
  divert(key, hold);
}

void Holds::divert(uint64_t key, Hold& hold) {
  const std::shared_ptr<Shadow> shadow = std::move(hold.filling);
  for (const Diverted& earlier : hold.ended) {
    for (const Output& part : earlier.written) shadow->copy_from(*earlier.shadow, part);
  }
  const auto redirect = [&](Completion& completion, std::vector<Output> written, std::shared_ptr<void> owner) {
    completion.finish = [this, &hold, operation = Diverted{completion, shadow, std::move(written), std::move(owner)}](
                            const std::optional<Error>& error, int source) {
      Diverted& ended = hold.ended.emplace_back(operation);
      ended.error = error;
      ended.source = source;
      ended.ended_at = transport_.awake();
      ended.looks = ended.completion.attention().looks;
      --hold.running;
      hold.is_in_force ? timer_.fire_by(ended.ended_at) : report_first(hold);
    };
    ++hold.running;
  };
  runner_of(key).divert(key, *shadow, redirect);
}

}  // namespace taketurns::collective
