// The format of a state file's blocks. See "State files" in docs/internals/protocol.md.
#pragma once

#include "durable/saved_state.h"

namespace taketurns {

/// What one block of a state file holds.
struct StateCopy {
  static constexpr uint64_t kVersion = 3;
  static constexpr size_t kMaxSize = 4096;
  /// Every format begins with a header of this size: a checksum, the version, and whatever else the format puts there.
  static constexpr size_t kHeaderSize = 128;
  static constexpr size_t kMaxPlaces = 131;

  uint64_t writes = 0;  ///< How many copies had been written to the file, with this one.
  SavedState state;
  std::vector<Cursor> places;  ///< A part of the history.
};

/// Returns nothing if the block is damaged, or belongs to another file. Throws Error(storage) for a later format.
std::optional<StateCopy> read_copy(std::string_view file, ByteSpan block);
std::vector<std::byte> write_copy(std::string_view file, const StateCopy& copy);

/// The one migration: decodes a copy in format 1 or 2 from what follows its version, and from its body.
StateCopy migrate_copy(uint64_t version, Decoder& header, Decoder& body);

}  // namespace taketurns
