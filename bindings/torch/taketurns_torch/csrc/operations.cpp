#include "operations.h"

namespace taketurns::pytorch {

Operations::Operations(Group& group, const std::vector<Call>& calls, Staging* staging) {
  const StagingScope staged(staging);
  try {
    for (const Call& call : calls) begun_.push_back(call(group));
  } catch (const Error& error) {
    refusal_ = error;  // Those that began still need their buffers.
  }
}

std::optional<Error> Operations::error() const {
  for (const Operation& operation : begun_) {
    if (std::optional<Error> error = operation.error()) return error;
  }
  return refusal_;
}

}  // namespace taketurns::pytorch
