// Sandboxes, old kernels and some file systems lack system calls without which a transfer still works.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace taketurns::transfer {

/// Call this right after `call` has failed. Returns whether errno says that the call is unknown or forbidden here, and
/// then notes a warning with its `effect`, once for each call. Any thread may call it.
bool note_if_unavailable(std::string_view call, std::string_view effect);

/// The warnings that have not been taken yet.
std::vector<std::string> take_warnings_about_calls();

}  // namespace taketurns::transfer
