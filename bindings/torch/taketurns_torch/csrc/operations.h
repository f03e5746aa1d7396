#pragma once

#include <taketurns/group.h>

#include <algorithm>

namespace taketurns::pytorch {

/// Operations of one group that are awaited together, such as those of a coalesced call. They end in order.
class Operations {
 public:
  void add(Operation operation) { all_.push_back(std::move(operation)); }
  bool empty() const { return all_.empty(); }
  /// It ends after the others. A send or receive has only this one.
  const Operation& last() const { return all_.back(); }

  std::optional<Error> error() const {
    const auto failed = std::ranges::find_if(all_, [](const Operation& each) { return each.error().has_value(); });
    return failed == all_.end() ? std::nullopt : failed->error();
  }

 private:
  std::vector<Operation> all_;
};

}  // namespace taketurns::pytorch
