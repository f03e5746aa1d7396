#pragma once

#include "os/descriptor.h"
#include "taketurns/key.h"

namespace taketurns {

/// These throw Error(invalid_argument), which gives the path.
Descriptor open_key_file(const std::filesystem::path& path, int flags = 0);
Key read_key(const Descriptor& file, const std::filesystem::path& path);

}  // namespace taketurns
