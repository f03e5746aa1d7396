#include "detours.h"

#include <c10/util/ScopeExit.h>

#include <algorithm>

#include "base/per_process.h"

namespace taketurns::pytorch {
namespace {

constexpr Duration kDetourRetry = std::chrono::milliseconds(1);

struct Detour {
  std::weak_ptr<Task> receive;
  std::shared_ptr<std::byte[]> memory{};  // It stands for a tensor that is written in place.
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
};

const Buffers::Use& target_of(const Task& receive) { return receive.buffers().uses().front(); }

/// Returns false if the message's data is moving.
bool try_to_return(const Task& receive, const std::byte* memory) {
  const Output home = target_of(receive).place.bytes();
  if (!has_ended(receive.operation())) return receive.operation().redirect(home);
  if (!receive.operation().error()) std::ranges::copy(Input(memory, home.size()), home.begin());
  return true;
}

}  // namespace

bool begin_detour(Task& receive) {
  auto& detours = per_process<Detours>();
  return detours.change([&] {
    if (detours.by_call.contains(receive.number()) || receive.has_ended()) return true;
    if (Mirror* const mirror = receive.buffers().mirror(); mirror != nullptr && !mirror->hold()) return false;
    const Buffers::Use& target = target_of(receive);
    Detour detour{receive.weak_from_this()};
    if (const size_t size = target.is_staged() ? 0 : target.place.size()) {
      detour.memory = std::make_unique_for_overwrite<std::byte[]>(size);
      if (!receive.operation().redirect({detour.memory.get(), size})) return false;
    }
    detours.by_call.emplace(receive.number(), std::move(detour));
    detours.written.add(receive.number(), target.footprint);
    return true;
  });
}

void end_detour(const Task& receive) {
  auto& detours = per_process<Detours>();
  std::shared_ptr<std::byte[]> stranded;  // It must outlive the operation.
  const auto try_to_end = [&] {
    const auto detour = detours.by_call.find(receive.number());
    if (detour == detours.by_call.end()) return true;
    const auto& memory = detour->second.memory;
    if (memory && !target_of(receive).place.is_valid()) stranded = memory;
    if (memory && !stranded && !try_to_return(receive, memory.get())) return false;
    if (Mirror* const mirror = receive.buffers().mirror()) mirror->let_go();
    detours.written.remove(receive.number());
    detours.by_call.erase(detour);
    return true;
  };
  const auto ends_within = [&](Duration slice) {
    const Time end = std::chrono::steady_clock::now() + slice;
    do {
      receive.operation().wait_for(kDetourRetry, Operation::Counted::no);
      if (detours.change(try_to_end)) return true;
    } while (std::chrono::steady_clock::now() < end);
    return false;
  };
  if (detours.may_have_any && !detours.change(try_to_end)) receive.group().wait(ends_within, kForever);
  if (stranded) receive.group().abort(Place::kLoss);
}

void end_detours_over(const Buffers& buffers, uint64_t below_call) {
  auto& detours = per_process<Detours>();
  if (!detours.may_have_any) return;
  Tasks earlier;
  std::unique_lock lock(detours.mutex);
  std::set<uint64_t> calls;
  for (const Buffers::Use& use : buffers.uses()) detours.written.find(use.footprint, calls);
  for (const uint64_t call : calls) {
    if (auto task = call < below_call ? detours.by_call.at(call).receive.lock() : nullptr)
      earlier.push_back(std::move(task));
  }
  lock.unlock();
  for (const auto& task : earlier) task->return_to_tensors();
}

}  // namespace taketurns::pytorch
