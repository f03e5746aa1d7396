#pragma once

#include <vector>

#include "transfer/file.h"

namespace taketurns::transfer {

/// Returns the parts of the range that File::read_past_cache() may take from the cache all the
/// same. That needs a file system without strict direct reads, and pages that a mapping, a socket or a journal holds.
/// No range is longer than a piece.
std::vector<FileRange> pinned_ranges(const File& file, const FileRange& range);

}  // namespace taketurns::transfer
