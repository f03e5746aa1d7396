#pragma once

#include "durable/cursor_file.h"

namespace taketurns {

/// Where an end of a stream starts, and what its state file knows about that place.
struct Resumption {
  /// `given` is StreamOptions::resume_from. Throws Error(invalid_argument) if it lacks its digest. A receiver
  /// passes its `disk`, which may have a further file of an earlier release.
  Resumption(std::string_view stream, const std::optional<Cursor>& given, const CursorFile& file, Disk* disk,
             Duration read_timeout);

  Cursor start;
  /// The file's history is of the very bytes that lead to `start`. If not, the file may be a backup of another run.
  bool is_linked;
  /// These two are as in SavedState, for `start`.
  uint64_t crc_bytes = 0;
  uint64_t lent_digest = 0;
  /// The file's cursor has a CRC, and nothing has been delivered since.
  bool is_just_migrated;
};

}  // namespace taketurns
