#include "collective/holds.h"

#include <utility>

namespace taketurns::collective {
namespace {

/// A hold can leave another rank with half of a sum. This is well within the second after which the bindings take that
/// for stalled, and far longer than they hold an operation to look for signals.
constexpr Duration kMaxStandstill = std::chrono::milliseconds(200);

}  // namespace

Holds::Holds(Transport& transport, Runner& collectives, Runner& receives)
    : transport_(transport), collectives_(collectives), receives_(receives), timer_(transport, [this] {
        for (auto& [key, hold] : holds_) check(key, hold);
      }) {}

bool Holds::hold(uint64_t key) {
  std::erase_if(holds_, [](const auto& entry) { return !entry.second.is_in_force && entry.second.in_use.expired(); });
  Hold& hold = holds_[key];
  if (hold.is_in_force) return true;
  if (!runner_of(key).hold(key)) return false;
  hold.is_in_force = true;
  hold.diversion_due = transport_.awake() + kMaxStandstill;
  timer_.fire_by(hold.diversion_due);
  return true;
}

void Holds::release(uint64_t key) {
  const auto entry = holds_.find(key);
  if (entry == holds_.end() || !std::exchange(entry->second.is_in_force, false)) return;
  entry->second.filling.reset();
  for (const auto& report : std::exchange(entry->second.ended, {})) report();
  runner_of(key).release(key);
}

void Holds::release_all() {
  for (const auto& [key, hold] : holds_) release(key);
}

// A second shadow would lack the results that are still in the first. A hold that gets none must not hang the job.
void Holds::check(uint64_t key, Hold& hold) {
  if (!hold.is_in_force || !runner_of(key).has_held(key)) return;
  if (transport_.awake() < hold.diversion_due) return timer_.fire_by(hold.diversion_due);
  if (!hold.in_use.expired()) return release(key);
  try {
    if (!hold.filling) hold.filling = std::make_shared<Shadow>(runner_of(key).memory_of(key));
    if (!hold.filling->fill()) return timer_.fire_by(transport_.awake());
  } catch (const std::bad_alloc&) {
    return release(key);
  }
  divert(key, hold);
}

void Holds::divert(uint64_t key, Hold& hold) {
  const std::shared_ptr<Shadow> shadow = std::move(hold.filling);
  hold.in_use = shadow;
  const auto redirect = [&](Completion& completion, std::vector<Output> written, std::shared_ptr<void> owner) {
    completion.finish = [&hold, shadow, written = std::move(written), owner = std::move(owner),
                         finish = std::move(completion.finish)](const std::optional<Error>& error, int source) {
      const auto report = [shadow, written, owner, finish, error, source] {
        for (const Output& part : error ? std::vector<Output>() : written) shadow->copy_back(part);
        finish(error, source);
      };
      hold.is_in_force ? hold.ended.push_back(report) : report();
    };
  };
  runner_of(key).divert(key, *shadow, redirect);
}

}  // namespace taketurns::collective
