// What one of PyTorch's calls asks of a Group.
#pragma once

#include <taketurns/group.h>

namespace taketurns::pytorch {

/// Operations of one group that are awaited together, such as those of a coalesced call. They end in order. This holds
/// no tensor, so any thread may free it.
class Operations {
 public:
  using Call = std::function<Operation(Group&)>;

  /// Makes the calls, up to the first that the group refuses.
  Operations(Group& group, const std::vector<Call>& calls, Staging* staging);

  bool has_begun() const { return !begun_.empty(); }
  /// The one that ends after the others. Some must have begun.
  const Operation& last() const { return begun_.back(); }
  const std::optional<Error>& refusal() const { return refusal_; }
  /// The first failure, or else the refusal.
  std::optional<Error> error() const;

 private:
  std::vector<Operation> begun_;
  std::optional<Error> refusal_;
};

/// Looking does not count as waiting for a send or receive.
inline bool has_ended(const Operation& operation) { return operation.wait_for(Duration(0), Operation::Counted::no); }

}  // namespace taketurns::pytorch
