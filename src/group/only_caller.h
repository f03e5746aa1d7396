#pragma once

namespace taketurns::collective {

/// Whether all other threads of the process are the library's, and none of those runs callbacks.
bool is_only_caller();

}  // namespace taketurns::collective
