#include "group/callback_name.h"

#include <algorithm>
#include <utility>

#include "group/group_state.h"
#include "plan/hash.h"

namespace taketurns::collective {

/// A callback's position among the unfinished ones of its thread, and among those of its group on any thread.
class Turn {
 public:
  /// The last of both, or else the one just before `next`.
  Turn(const GroupState& group, const Turn* next, CallbackKind kind, bool may_call)
      : queues_(next != nullptr ? next->queues_ : std::array{own_queue(), group.callbacks}),
        census_(next != nullptr ? next->census_ : group.census),
        source_(next != nullptr ? next->source_ : group.source.load()),
        is_counted_(may_call),
        stems_from_notification_(next != nullptr ? next->stems_from_notification_ : !may_call),
        place_in_(kind == CallbackKind::of_collective ? group.callbacks : nullptr),
        overtakings_of_place_(next != nullptr ? next->overtakings_in(place_in_) : 0) {
    std::list<Turn*> nodes(queues_.size(), this);
    if (next != nullptr) {
      const std::lock_guard lock(next->mutex_);
      overtakings_ = next->overtakings_;
    }
    if (is_counted_) {
      const std::lock_guard lock(census_->mutex);
      ++census_->unfinished[{thread(), source_}];
    }
    for (size_t index = 0; index < queues_.size(); ++index) {
      CallbackQueue& queue = *queues_[index];
      const std::lock_guard lock(queue.mutex);
      entries_[index] = nodes.begin();
      queue.turns.splice(next != nullptr ? next->entries_[index] : queue.turns.end(), nodes, nodes.begin());
    }
  }
  Turn(const Turn&) = delete;
  ~Turn() {
    if (!thread()->home.is_current()) return;
    for (size_t index = 0; index < queues_.size(); ++index) {
      const std::lock_guard lock(queues_[index]->mutex);
      queues_[index]->turns.erase(entries_[index]);
    }
    if (!is_counted_) return;
    const std::lock_guard lock(census_->mutex);
    const auto count = census_->unfinished.find({thread(), source_});
    if (--count->second == 0) census_->unfinished.erase(count);
  }

  CallbackSource source() const { return source_; }

  /// Another endpoint of the process may be another rank, so only its own and the called group's are looked at.
  std::vector<CallbackSource> rivals(const GroupState& called) const {
    std::vector<CallbackSource> found;
    for (CallbackCensus* census : std::set{census_.get(), called.census.get()}) {
      const std::lock_guard lock(census->mutex);
      for (const auto& [key, count] : census->unfinished) {
        if (key.first != thread() && key.second != source_) found.push_back(key.second);
      }
    }
    return found;
  }

  /// Notes a call of this group in the callbacks that it overtakes, and returns the bits of a Caller. A notification
  /// that was overtaken may yet attach a callback that calls, but such a callback is only ever first of all.
  uint8_t on_call(const GroupState& called) const {
    uint8_t bits = Caller::kFirstOfAll | (stems_from_notification_ ? 0 : Caller::kFirst);
    for (size_t index = 0; index < queues_.size(); ++index) {
      const std::lock_guard lock(queues_[index]->mutex);
      for (auto entry = queues_[index]->turns.begin(); *entry != this; ++entry) {
        Turn& earlier = **entry;
        bits &= earlier.stems_from_notification_ ? Caller::kFirst : 0;
        if (called.callbacks == place_in_ || (index > 0 && earlier.thread() == thread())) continue;
        const std::lock_guard earliers_lock(earlier.mutex_);
        ++earlier.overtakings_[called.callbacks];
      }
    }
    return static_cast<uint8_t>(bits | overtakings_in(called.callbacks) * Caller::kOneOvertaking);
  }

 private:
  /// A queue stands for its group, whose address may be reused.
  using GroupKey = std::shared_ptr<CallbackQueue>;

  /// The calls of a callback with a place count as made when it was attached, whenever it runs.
  size_t overtakings_in(const GroupKey& group) const {
    if (group == place_in_) return overtakings_of_place_;
    const std::lock_guard lock(mutex_);
    const auto count = overtakings_.find(group);
    return count != overtakings_.end() ? count->second : 0;
  }

  const CallbackQueue* thread() const { return queues_[0].get(); }

  static std::shared_ptr<CallbackQueue> own_queue() {
    thread_local std::shared_ptr<CallbackQueue> queue;
    if (!queue || !queue->home.is_current()) queue = std::make_shared<CallbackQueue>();
    return queue;
  }

  std::array<std::shared_ptr<CallbackQueue>, 2> queues_;
  std::array<std::list<Turn*>::iterator, 2> entries_;
  std::shared_ptr<CallbackCensus> census_;
  CallbackSource source_;
  bool is_counted_;
  bool stems_from_notification_;
  GroupKey place_in_;  // It is null unless the callback follows a collective.
  size_t overtakings_of_place_;
  mutable std::mutex mutex_;
  std::map<GroupKey, size_t> overtakings_;
};

namespace {

struct Name {
  uint64_t value;
  uint64_t seed;                 // Of the names under which it continues.
  const GroupState* source;      // The group of its chain's first operation,
  size_t source_number;          // and number_of() that group.
  const GroupState* ordered_by;  // The group that has kept a place for every callback of the chain, or null.
  bool may_call;                 // Whether the chain has anything but notifications.
};

struct Running {
  Running(const Name& given, std::shared_ptr<Turn> own)
      : name(given), turn(std::move(own)), outer(std::exchange(current, this)) {}
  Running(const Running&) = delete;
  ~Running() { current = outer; }

  static inline thread_local Running* current = nullptr;
  Name name;
  std::shared_ptr<Turn> turn;
  Running* outer;
};

bool has_ended(const std::shared_ptr<GroupState>& group) {
  if (!group || group->is_closed || !group->home.is_current()) return true;
  const std::lock_guard lock(group->mutex);
  return group->error.has_value();
}

/// Ranks may be in groups of different names, such as one for each host, so a thread numbers groups by their first
/// callbacks. One that has ended frees its number, since a newcomer never knew it. Notifications are numbered apart,
/// since only some ranks may have them.
size_t number_of(const std::shared_ptr<GroupState>& group, bool may_call) {
  thread_local std::array<std::vector<std::weak_ptr<GroupState>>, 2> lists;
  auto& groups = lists[may_call ? 1 : 0];
  const auto locked = [](const std::weak_ptr<GroupState>& each) { return each.lock(); };
  auto entry = std::ranges::find(groups, group, locked);
  if (entry == groups.end()) entry = std::ranges::find_if(groups, has_ended, locked);
  if (entry == groups.end()) entry = groups.emplace(entry);
  *entry = group;
  return entry - groups.begin();
}

/// A callback passes its name to one that it attaches, and continues under a new one. So a chain has one name however
/// long it is, as when only a host's leader has a step between a reduce and a broadcast.
Name next_name(const std::shared_ptr<GroupState>& group, CallbackKind kind) {
  const GroupState* const keeper = kind == CallbackKind::of_collective ? group.get() : nullptr;
  const bool may_call = kind != CallbackKind::notification;
  if (Running::current == nullptr) {
    const uint64_t value = extend_hash(0, kind, group->chains_begun[static_cast<size_t>(kind)]++);
    return {value, value, group.get(), number_of(group, may_call), keeper, may_call};
  }
  Name& parent = Running::current->name;
  Name name = parent;
  name.seed = extend_hash(parent.seed, 1);
  name.may_call |= may_call;
  if (name.ordered_by != keeper) name.ordered_by = nullptr;
  parent.value = parent.seed = extend_hash(parent.seed, 2);
  return name;
}

}  // namespace

CallbackSource source_for(const GroupOptions& group) {
  uint64_t name = 1;
  for (const char letter : group.name) name = extend_hash(name, letter);
  uint64_t whole = extend_hash(name, group.generation.value_or(0));
  for (const Address& member : group.members) {
    for (const auto byte : member.host) whole = extend_hash(whole, byte);
    whole = extend_hash(whole, member.port);
  }
  return {static_cast<uint32_t>(extend_hash(name, 0) >> 32), static_cast<uint32_t>(whole >> 32)};
}

std::function<void()> named_callback(const std::shared_ptr<GroupState>& group, CallbackKind kind,
                                     std::function<void()> action) {
  if (!group->home.is_current()) return action;
  const Name name = next_name(group, kind);
  const Turn* const parent = Running::current != nullptr ? Running::current->turn.get() : nullptr;
  auto turn = std::make_shared<Turn>(*group, parent, kind, name.may_call);
  return [name, turn = std::move(turn), action = std::move(action)]() mutable {
    Running running(name, std::move(turn));
    action();
  };
}

void sign_with_callback(Plan& plan, const GroupState& group) {
  if (Running::current == nullptr || !Running::current->name.may_call || !group.home.is_current()) return;
  const Name& name = Running::current->name;
  const Turn& turn = *Running::current->turn;
  plan.rivals = turn.rivals(group);
  plan.call.source = turn.source();
  plan.call.caller.bits = Caller::kCallback | (name.ordered_by == &group ? Caller::kPlaced : 0) | turn.on_call(group);
  plan.call.callback = extend_hash(name.value, name.source == &group ? 0 : name.source_number + 1);
}

}  // namespace taketurns::collective
