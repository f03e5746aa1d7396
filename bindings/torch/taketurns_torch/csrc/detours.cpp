#include "detours.h"

#include <c10/util/ScopeExit.h>

#include <algorithm>

#include "base/per_process.h"

namespace taketurns::pytorch {
namespace {

constexpr Duration kDetourRetry = std::chrono::milliseconds(1);

/// Memory that stands in for a stretch of the program's. The tasks keep that alive until they have ended their detours.
struct Copy {
  Output home;
  bool is_written = false;
  Tasks users{};  // Only until the detour begins.
  std::vector<Operation> operations{};
  std::shared_ptr<std::byte[]> memory{};  // Null once the calls have returned.
};

struct Detour {
  std::weak_ptr<Task> task;
  std::vector<std::shared_ptr<Copy>> copies;  // Of the memory that it, or a call that shares it, writes.
};

struct Detours {
  std::mutex mutex;
  std::map<uint64_t, Detour> by_call;
  FootprintIndex written;
  std::atomic<bool> may_have_any = false;

  /// The flag is raised first. So a task that settles without looking here is seen to have ended, and is left alone.
  bool change(const std::function<bool()>& action) {
    const std::lock_guard lock(mutex);
    may_have_any = true;
    const auto guard = c10::make_scope_exit([this] { may_have_any = !by_call.empty(); });
    return action();
  }

  void add(Task& task) {
    by_call[task.number()].task = task.weak_from_this();
    for (const Buffers::Use& use : task.buffers().uses()) {
      if (use.is_written()) written.add(task.number(), use.footprint);
    }
  }
};

/// The results of a device's tensors can wait in its mirror. No part of a message may have left that.
bool hold_mirror_of(const Task& task) {
  return task.buffers().mirror() == nullptr || task.buffers().mirror()->hold(task.is_collective());
}

void let_go_of_mirror(const Task& task) {
  if (task.buffers().mirror() != nullptr) task.buffers().mirror()->let_go();
}

/// Joins the stretches that overlap. Those that only touch stay apart, so that each call can return by itself.
std::vector<Copy> copies_for(const Tasks& collectives) {
  std::vector<Copy> parts;
  for (const auto& task : collectives) {
    for (const bool is_written : {false, true}) {
      for (const Output stretch : task->buffers().stretches_in_place(is_written))
        parts.push_back({stretch, is_written, {task}});
    }
  }
  std::ranges::sort(parts, std::less(), [](const Copy& part) { return part.home.data(); });
  std::vector<Copy> copies;
  for (Copy& part : parts) {
    if (copies.empty() || !std::less()(part.home.data(), std::to_address(copies.back().home.end()))) {
      copies.push_back(std::move(part));
      continue;
    }
    Copy& copy = copies.back();
    copy.home = {copy.home.data(), std::max(std::to_address(copy.home.end()), std::to_address(part.home.end()))};
    copy.is_written |= part.is_written;
    copy.users.push_back(part.users.front());
  }
  return copies;
}

/// Returns an operation whose data is moving, if that is in the way.
std::optional<Operation> try_to_return(Copy& copy, bool is_a_receives) {
  if (!copy.memory) return std::nullopt;
  const Input memory(copy.memory.get(), copy.home.size());
  const auto pending = std::ranges::find_if_not(copy.operations, has_ended);
  if (pending != copy.operations.end()) {
    const Move back{memory, copy.home.data()};
    if (!(is_a_receives ? pending->redirect(copy.home) : pending->relocate({&back, 1}))) return *pending;
  } else if (!is_a_receives || !copy.operations.front().error()) {
    std::ranges::copy(memory, copy.home.begin());
  }
  copy.memory.reset();
  return std::nullopt;
}

}  // namespace

bool begin_detour(Task& receive) {
  auto& detours = per_process<Detours>();
  return detours.change([&] {
    if (detours.by_call.contains(receive.number()) || receive.has_ended()) return true;
    if (!hold_mirror_of(receive)) return false;
    for (const Output home : receive.buffers().stretches_in_place(true)) {
      const auto copy = std::make_shared<Copy>(Copy{home, true, {}, {receive.operation()}});
      copy->memory = std::make_unique_for_overwrite<std::byte[]>(home.size());
      if (!receive.operation().redirect({copy->memory.get(), home.size()})) return false;
      detours.by_call[receive.number()].copies = {copy};
    }
    detours.add(receive);
    return true;
  });
}

bool begin_detours(SharedGroup& group) {
  auto& detours = per_process<Detours>();
  Tasks all;  // These two outlive the locks, since freeing a tensor can need the GIL.
  Tasks moving;
  const auto move = [&] {
    all = group.backlog().unsettled_before(UINT64_MAX);
    std::ranges::copy_if(all, std::back_inserter(moving), [&](const auto& task) {
      return !task->has_ended() && !detours.by_call.contains(task->number());
    });
    if (moving.empty()) return true;
    const Operation& newest = moving.back()->operation();
    if (!newest.is_held_up()) return false;
    std::vector<Copy> copies = copies_for(moving);
    std::vector<Move> moves;
    for (Copy& copy : copies) {
      // Clearing it takes the page faults here, and not while the network stands still.
      copy.memory = std::make_unique<std::byte[]>(copy.home.size());
      moves.push_back({copy.home, copy.memory.get()});
    }
    if (!std::ranges::all_of(moving, [](const auto& task) { return hold_mirror_of(*task); }) ||
        !newest.relocate(moves)) {
      for (const auto& task : moving) let_go_of_mirror(*task);
      return false;
    }
    for (const auto& task : moving) detours.add(*task);
    for (Copy& copy : copies) {
      const auto shared = std::make_shared<Copy>(Copy{copy.home, copy.is_written, {}, {}, copy.memory});
      for (const auto& task : copy.users) {
        shared->operations.push_back(task->operation());
        if (copy.is_written) detours.by_call[task->number()].copies.push_back(shared);
        if (copy.is_written) detours.written.add(task->number(), Footprint(copy.home));
        if (!copy.is_written) task->operation().notify([shared = copy.memory] {});  // Inputs need not return.
      }
    }
    return true;
  };
  bool has_begun = false;
  group.call({}, [&](Group&) { has_begun = detours.change(move); });
  if (has_begun) std::ranges::for_each(moving, &Task::release);  // The program may only watch their tensors.
  return has_begun;
}

bool is_on_detour(const Task& task) {
  auto& detours = per_process<Detours>();
  const std::lock_guard lock(detours.mutex);
  const auto detour = detours.by_call.find(task.number());
  return detour != detours.by_call.end() &&
         std::ranges::all_of(detour->second.copies, [](const auto& copy) { return copy->memory != nullptr; });
}

void end_detour(const Task& task) {
  auto& detours = per_process<Detours>();
  std::optional<Operation> moving;
  const auto try_to_end = [&] {
    const auto detour = detours.by_call.find(task.number());
    if (detour == detours.by_call.end()) return true;
    for (const auto& copy : detour->second.copies) {
      if ((moving = try_to_return(*copy, task.is_receive()))) return false;
    }
    let_go_of_mirror(task);
    detours.written.remove(task.number());
    detours.by_call.erase(detour);
    return true;
  };
  if (!detours.may_have_any || detours.change(try_to_end)) return;
  const auto ends_within = [&](Duration slice) {
    const Time end = std::chrono::steady_clock::now() + slice;
    do {
      moving->wait_for(kDetourRetry, Operation::Counted::no);
      if (detours.change(try_to_end)) return true;
    } while (std::chrono::steady_clock::now() < end);
    return false;
  };
  task.group().wait(ends_within, kForever);
}

void end_detours_over(const Buffers& buffers, uint64_t below_call) {
  auto& detours = per_process<Detours>();
  if (!detours.may_have_any) return;
  Tasks earlier;
  std::unique_lock lock(detours.mutex);
  std::set<uint64_t> calls;
  for (const Buffers::Use& use : buffers.uses()) detours.written.find(use.footprint, calls);
  for (const uint64_t call : calls) {
    if (auto task = call < below_call ? detours.by_call.at(call).task.lock() : nullptr)
      earlier.push_back(std::move(task));
  }
  lock.unlock();
  for (const auto& task : earlier) task->return_to_tensors();
}

}  // namespace taketurns::pytorch
