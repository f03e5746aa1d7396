#pragma once

#include "os/descriptor.h"
#include "taketurns/key.h"

namespace taketurns {

/// Reads the key in an open file, whose path is for errors. Throws Error(invalid_argument).
Key read_key(const Descriptor& file, const std::filesystem::path& path);

}  // namespace taketurns
