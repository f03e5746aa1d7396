// Gloo does not tell whether a group has calls running, so the backend notes them as they are dispatched. A group goes
// by PyTorch's name for it.
#pragma once

#include <torch/csrc/distributed/c10d/Work.hpp>

namespace taketurns::pytorch {

/// Returns false instead if the work has no future, as those of a few collectives have not.
bool follow_gloo_collective(const std::string& group, c10d::Work& work);
/// Nothing shows the end of such a call, or of a send or receive, so one that does not block counts for ever.
void note_posted_gloo_call(const std::string& group);
bool may_have_gloo_calls(const std::string& group);

}  // namespace taketurns::pytorch
