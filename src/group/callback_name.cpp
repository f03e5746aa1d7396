#include "group/callback_name.h"

#include <algorithm>
#include <utility>

#include "group/group_state.h"
#include "plan/hash.h"

namespace taketurns::collective {
namespace {

struct Running {
  explicit Running(const CallbackName& given) : name(given), outer(std::exchange(current, &name)) {}
  Running(const Running&) = delete;
  ~Running() { current = outer; }

  static inline thread_local CallbackName* current = nullptr;
  CallbackName name;
  CallbackName* outer;
};

bool has_ended(const std::shared_ptr<GroupState>& group) {
  if (!group || group->is_closed) return true;
  const std::lock_guard lock(group->mutex);
  return group->error.has_value();
}

}  // namespace

std::function<void()> CallbackName::given_to(std::function<void()> action) const {
  return [name = *this, action = std::move(action)] {
    const Running running(name);
    action();
  };
}

void CallbackName::sign(Signature& call, const GroupState& group) {
  const CallbackName* const name = Running::current;
  if (name == nullptr) return;
  call.caller = name->ordered_by == &group ? Caller::ordered_callback : Caller::callback;
  call.callback = extend_hash(name->value, name->source == &group ? 0 : name->source_number + 1);
}

CallbackName CallbackNames::next(const std::shared_ptr<GroupState>& group, bool is_collective) {
  const GroupState* const keeper = is_collective ? group.get() : nullptr;
  if (CallbackName* const parent = Running::current) {
    CallbackName name = *parent;
    name.seed = extend_hash(parent->seed, 1);
    if (name.ordered_by != keeper) name.ordered_by = nullptr;
    parent->value = parent->seed = extend_hash(parent->seed, 2);
    return name;
  }
  const std::lock_guard lock(mutex_);
  const auto group_of = [](const Source& source) { return source.group.lock(); };
  auto source = std::ranges::find(sources_, group, group_of);
  if (source == sources_.end()) {
    source = std::ranges::find_if(sources_, has_ended, group_of);
    if (source == sources_.end()) source = sources_.emplace(source);
    *source = {group};
  }
  uint64_t& chains = is_collective ? source->chains_from_collectives : source->chains_from_messages;
  const uint64_t value = extend_hash(0, is_collective, chains++);
  return {value, value, group.get(), static_cast<size_t>(source - sources_.begin()), keeper};
}

}  // namespace taketurns::collective
