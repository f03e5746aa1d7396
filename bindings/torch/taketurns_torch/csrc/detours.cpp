// Other memory for posted receives, so that they leave the program's tensors alone.
#include <algorithm>

#include "task.h"

namespace taketurns::pytorch {
namespace {

constexpr Duration kDetourRetry = std::chrono::milliseconds(1);

std::atomic<int> detours = 0;

}  // namespace

bool Task::begin_detour() {
  const std::lock_guard lock(detour_mutex_);
  if (is_on_detour_ || has_ended()) return true;
  if (buffers_.mirror() != nullptr && !buffers_.mirror()->hold()) return false;
  const Buffers::Use& target = buffers_.uses().front();
  if (const size_t size = target.is_staged() ? 0 : target.place.size()) {
    auto memory = std::make_unique_for_overwrite<std::byte[]>(size);
    if (!operation().redirect({memory.get(), size})) return false;
    detour_ = std::move(memory);
  }
  ++detours;
  return is_on_detour_ = true;
}

bool Task::try_to_end_detour() {
  std::unique_lock lock(detour_mutex_);
  if (!is_on_detour_) return true;
  const Place& home = buffers_.uses().front().place;
  const bool is_stranded = detour_ && !home.is_valid();
  if (detour_ && !is_stranded) {
    const bool is_pending = !pytorch::has_ended(operation());
    if (is_pending && !operation().redirect(home.bytes())) return false;
    if (!is_pending && !operation().error()) std::copy_n(detour_.get(), home.size(), home.bytes().begin());
  }
  if (buffers_.mirror() != nullptr) buffers_.mirror()->let_go();
  const std::unique_ptr<std::byte[]> memory = std::move(detour_);  // It outlives the abort.
  is_on_detour_ = false;
  --detours;
  lock.unlock();
  if (is_stranded) group_->abort(Place::kLoss);
  return true;
}

void Task::end_detour() {
  end_detours_over(buffers_, number_);
  const auto ends_within = [this](Duration slice) {
    operation().wait_for(std::min(slice, kDetourRetry), Operation::Counted::no);
    return try_to_end_detour();
  };
  while (!try_to_end_detour()) group_->wait(ends_within, kForever);
}

void Task::end_detours_over(const Buffers& buffers, uint64_t below_call) {
  if (detours == 0) return;
  for (const auto& receive : SharedGroup::receives_into(buffers, below_call)) {
    if (receive->is_on_detour_) receive->return_to_tensors();
  }
}

}  // namespace taketurns::pytorch
