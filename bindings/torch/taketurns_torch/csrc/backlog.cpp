#include "backlog.h"

namespace taketurns::pytorch {

void Backlog::add(const c10::intrusive_ptr<Work>& work) {
  const std::lock_guard lock(mutex_);
  works_.emplace_back(work);
}

void Backlog::remove(const Work& work) {
  const std::lock_guard lock(mutex_);
  std::erase_if(works_, [&](const auto& entry) { return entry._unsafe_get_target() == &work; });
}

std::vector<c10::intrusive_ptr<Work>> Backlog::works() const {
  std::vector<c10::intrusive_ptr<Work>> alive;
  const std::lock_guard lock(mutex_);
  for (const auto& entry : works_) {
    if (auto work = entry.lock()) alive.push_back(std::move(work));
  }
  return alive;
}

void Backlog::settle_finished() {
  for (const auto& work : works()) {
    if (work->operations().done()) work->settle();
  }
}

std::vector<c10::intrusive_ptr<Work>> Backlog::prerequisites_of(const Buffers& buffers) const {
  std::vector<c10::intrusive_ptr<Work>> earlier = works();
  std::erase_if(earlier,
                [&](const auto& work) { return !work->is_collective() || !buffers.must_follow(work->buffers()); });
  return earlier;
}

Operations Backlog::unfinished() const {
  Operations all;
  for (const auto& work : works()) {
    if (work->is_collective() && !work->operations().done()) all.add(work->operations());
  }
  return all;
}

std::optional<Operations> Backlog::oldest_unfinished() const {
  for (const auto& work : works()) {
    if (work->is_collective() && !work->operations().done()) return work->operations();
  }
  return std::nullopt;
}

}  // namespace taketurns::pytorch
