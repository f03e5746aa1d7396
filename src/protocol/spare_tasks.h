#pragma once

#include <memory>
#include <vector>

namespace taketurns {

/// An endpoint's tasks of one kind, which its sessions use over and over, so that a batch allocates nothing.
template <class Kind>
class SpareTasks {
 public:
  /// `make` returns a std::unique_ptr to a new one.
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
    spare_.push_back(&task);  // There is always room.
  }

 private:
  std::vector<std::unique_ptr<Kind>> all_;
  std::vector<Kind*> spare_;
};

}  // namespace taketurns
