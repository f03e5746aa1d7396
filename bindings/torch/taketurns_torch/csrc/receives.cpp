#include "receives.h"

#include <algorithm>

#include "base/per_process.h"

namespace taketurns::pytorch {
namespace {

struct Posted {
  std::mutex mutex;
  std::map<uint64_t, std::weak_ptr<Task>> by_call;
  size_t size_after_pruning = 0;
};

/// The task keeps the memory alive, and ends the detour before it lets go.
struct Detour {
  uint64_t number;
  Operation operation;
  Output target;  // Empty if the receive has a staging tensor, which serves as its detour.
  Footprint footprint;
  std::unique_ptr<std::byte[]> message;
  std::vector<std::function<void()>> put_off{};  // These hold tensors, so they are not freed under the lock.
};

struct Detours {
  std::mutex mutex;
  std::map<uint64_t, Detour> by_call;
  std::atomic<bool> has_any = false;
  std::atomic<uint64_t> begun = 0;
};

bool begin_detour(const Task& receive) {
  if (receive.buffers().bytes() == 0) return true;
  const Output target = receive.buffers().target_in_place();
  auto& detours = per_process<Detours>();
  const std::lock_guard lock(detours.mutex);
  if (detours.by_call.contains(receive.number()) || receive.has_ended()) return true;
  const auto [entry, _] = detours.by_call.emplace(
      receive.number(), Detour{++detours.begun, receive.operation(), target, receive.buffers().first_footprint(),
                               std::make_unique_for_overwrite<std::byte[]>(target.size())});
  detours.has_any = true;
  if (target.empty() || receive.operation().redirect({entry->second.message.get(), target.size()})) return true;
  detours.by_call.erase(entry);
  detours.has_any = !detours.by_call.empty();
  return false;
}

/// Returns false if its message is still on its way.
bool try_to_end(const Detour& detour) {
  if (detour.target.empty()) return true;
  if (!has_ended(detour.operation)) return detour.operation.redirect(detour.target);
  if (!detour.operation.error()) std::copy_n(detour.message.get(), detour.target.size(), detour.target.begin());
  return true;
}

void end_detours_if(const std::function<bool(uint64_t call, const Detour&)>& is_due) {
  auto& detours = per_process<Detours>();
  while (detours.has_any) {
    std::vector<std::function<void()>> put_off;
    std::unique_lock lock(detours.mutex);
    auto next = detours.by_call.begin();
    while (next != detours.by_call.end()) {
      if (!is_due(next->first, next->second)) {
        ++next;
      } else if (try_to_end(next->second)) {
        std::ranges::move(next->second.put_off, std::back_inserter(put_off));
        next = detours.by_call.erase(next);
      } else {
        break;
      }
    }
    detours.has_any = !detours.by_call.empty();
    const auto arriving = next != detours.by_call.end() ? std::optional(next->second.operation) : std::nullopt;
    lock.unlock();
    for (const auto& action : put_off) action();
    if (!arriving) return;
    wait_interruptibly([&](Duration slice) { return arriving->wait_for(slice, Operation::Counted::no); }, kForever);
  }
}

/// In the order of their calls, whether or not they have ended.
SharedGroup::Tasks all_posted() {
  SharedGroup::Tasks alive;  // It outlives the lock, since freeing a tensor can need the GIL.
  auto& posted = per_process<Posted>();
  const std::lock_guard lock(posted.mutex);
  for (const auto& [call, entry] : posted.by_call) {
    if (auto task = entry.lock()) alive.push_back(std::move(task));
  }
  return alive;
}

}  // namespace

void note_posted(const std::shared_ptr<Task>& receive) {
  auto& posted = per_process<Posted>();
  const std::lock_guard lock(posted.mutex);
  if (posted.by_call.size() > 2 * posted.size_after_pruning) {
    std::erase_if(posted.by_call, [](const auto& entry) { return entry.second.expired(); });
    posted.size_after_pruning = posted.by_call.size();
  }
  posted.by_call.emplace(receive->number(), receive);
}

SharedGroup::Tasks posted_receives() {
  SharedGroup::Tasks posted = all_posted();
  std::erase_if(posted, std::mem_fn(&Task::has_ended));
  return posted;
}

// A message that is copied later must not overwrite a newer one that has arrived in place. So the last comes first.
SharedGroup::Tasks begin_detours() {
  SharedGroup::Tasks in_place;
  const SharedGroup::Tasks posted = posted_receives();
  for (auto each = posted.rbegin(); each != posted.rend(); ++each) {
    const Task& receive = **each;
    const auto overlaps = [&](const auto& later) {
      return later->buffers().may_overlap(receive.buffers().first_footprint());
    };
    if (receive.holds_handlers() && (std::ranges::any_of(in_place, overlaps) || !begin_detour(receive)))
      in_place.push_back(*each);
  }
  for (const auto& receive : all_posted()) {  // Or a message that came earlier could be written during the handler.
    if (receive->holds_handlers() && receive->buffers().has_staging() && receive->has_ended())
      receive->write_back_after_detour();
  }
  return in_place;
}

bool put_off_during_detour(const Task& receive, std::function<void()> action) {
  auto& detours = per_process<Detours>();
  const std::lock_guard lock(detours.mutex);
  const auto entry = detours.by_call.find(receive.number());
  if (entry == detours.by_call.end() || receive.has_followers()) return false;
  entry->second.put_off.push_back(std::move(action));
  return true;
}

uint64_t detours_so_far() { return per_process<Detours>().begun; }

void end_detours_after(uint64_t count) {
  end_detours_if([count](uint64_t, const Detour& detour) { return detour.number > count; });
}

void end_detours_over(const Buffers& buffers, uint64_t last_call) {
  end_detours_if(
      [&](uint64_t call, const Detour& detour) { return call <= last_call && buffers.may_overlap(detour.footprint); });
}

}  // namespace taketurns::pytorch
