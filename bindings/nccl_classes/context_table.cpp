#include "nccl_classes/context_table.h"

#include <bit>

#include "nccl/guarded.h"

namespace taketurns::nccl::classes {

void* ContextTable::add(Open open) {
  std::shared_ptr<Context> context = open();
  const std::lock_guard lock(mutex_);
  void* const name = std::bit_cast<void*>(++last_number_);
  known_[name] = std::move(open);
  open_[name] = std::move(context);
  unfinalized_.insert(name);
  return name;
}

void ContextTable::finalize(void* name) {
  const std::lock_guard lock(mutex_);
  open_.erase(name);
  unfinalized_.erase(name);
  if (!unfinalized_.empty()) return;
  open_.clear();
  known_.clear();
}

std::shared_ptr<Context> ContextTable::find(void* name) {
  const std::lock_guard lock(mutex_);
  require(known_.contains(name), "the communicator has been destroyed");
  if (!open_.contains(name)) open_.emplace(name, known_.at(name)());
  return open_.at(name);
}

std::shared_ptr<Context> ContextTable::owner_of(const Context::Listener* listener) {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, context] : open_) {
    if (context->has(listener)) return context;
  }
  return nullptr;
}

}  // namespace taketurns::nccl::classes
