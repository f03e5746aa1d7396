#pragma once

#include <taketurns/group.h>

#include <algorithm>
#include <atomic>

namespace taketurns::pytorch {

/// Operations that are awaited together, such as those of a coalesced call. They may end in any order.
class Operations {
 public:
  void add(Operation operation) { all_.push_back(std::move(operation)); }
  void add(const Operations& more) { all_.insert(all_.end(), more.all_.begin(), more.all_.end()); }
  bool empty() const { return all_.empty(); }
  /// A send or receive has only this one.
  const Operation& front() const { return all_.front(); }

  bool done() const { return std::ranges::all_of(all_, &Operation::done); }

  bool wait_for(Duration limit) const {
    const Time end = std::chrono::steady_clock::now() + limit;
    return std::ranges::all_of(
        all_, [end](const Operation& each) { return each.wait_for(end - std::chrono::steady_clock::now()); });
  }

  std::optional<Error> error() const {
    const auto failed = std::ranges::find_if(all_, [](const Operation& each) { return each.error().has_value(); });
    return failed == all_.end() ? std::nullopt : failed->error();
  }

  void on_done(const std::function<void()>& action) const {
    const auto left = std::make_shared<std::atomic<size_t>>(all_.size());
    for (const Operation& each : all_) {
      each.on_done([left, action] {
        if (--*left == 0) action();
      });
    }
  }

 private:
  std::vector<Operation> all_;
};

}  // namespace taketurns::pytorch
