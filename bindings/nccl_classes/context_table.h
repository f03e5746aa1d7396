// Turns the contexts and listeners that NCCL passes into objects that are sure to exist.
#pragma once

#include <functional>
#include <set>

#include "nccl_classes/context.h"

namespace taketurns::nccl::classes {

/// NCCL 2.28.3 finalizes a communicator's context while a child that shares its resources goes on passing it. So NCCL
/// is given numbers, and a context that is used again is reopened, until the process has no communicator left.
class ContextTable {
 public:
  using Open = std::function<std::shared_ptr<Context>()>;

  /// Opens a context, and returns what NCCL must pass for it.
  void* add(Open open);
  void finalize(void* name);
  /// Throws Error(invalid_argument) for an unknown name.
  std::shared_ptr<Context> find(void* name);
  /// It is null if the listener was closed, by itself or with its context.
  std::shared_ptr<Context> owner_of(const Context::Listener* listener);

 private:
  std::mutex mutex_;
  uintptr_t last_number_ = 0;
  std::map<void*, Open> known_;
  std::map<void*, std::shared_ptr<Context>> open_;
  std::set<void*> unfinalized_;
};

}  // namespace taketurns::nccl::classes
