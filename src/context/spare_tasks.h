#pragma once

#include <memory>
#include <vector>

namespace taketurns {

/// A pool of tasks of one kind, which an endpoint's sessions reuse so that a batch allocates nothing.
template <class Kind>
class SpareTasks {
 public:
  /// Returns a free task. If there is none it calls `make`, which must return a std::unique_ptr to a new one.
  Kind& take(const auto& make) {
    if (spare_.empty()) {
      spare_.reserve(2 * all_.size() + 1 > spare_.capacity() ? 4 * all_.size() + 8 : 0);
      return *all_.emplace_back(make());
    }
    Kind& task = *spare_.back();
    spare_.pop_back();
    return task;
  }

  void retire(Kind& task) noexcept {
    task.retire();
    spare_.push_back(&task);  // take() has reserved the capacity, so this cannot throw.
  }

 private:
  std::vector<std::unique_ptr<Kind>> all_;
  std::vector<Kind*> spare_;
};

}  // namespace taketurns
