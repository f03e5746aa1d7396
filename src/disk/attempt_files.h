// The attempts of one end of a stream, as empty files named 0, 1, 2 and so on, in a folder that hosts share. These
// calls block. See SharedFolders.
#pragma once

#include <filesystem>

#include "platform/platform.h"

namespace taketurns {

/// Throws Error(storage).
SharedFolders::Attempts take_attempt_in(const std::filesystem::path& own, const std::filesystem::path& peer);
/// Throws Error(fenced) if there is a later attempt, and Error(storage) if that cannot be known.
void require_latest_attempt(const std::filesystem::path& own, uint32_t attempt);

}  // namespace taketurns
