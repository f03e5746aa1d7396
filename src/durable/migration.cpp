// Reads the state formats of earlier releases. They are released, so the order and the types of these fields are fixed.
#include "durable/state_copy.h"

namespace taketurns {
namespace {

// This was added to the count of places if each was followed by two more numbers.
constexpr uint16_t kHasTails = 256;

std::vector<Cursor> read_places(Decoder& body) {
  uint16_t count = 0;
  body(count);
  std::vector<Cursor> places(count % kHasTails);
  uint64_t unused = 0;
  for (Cursor& place : places) count >= kHasTails ? body(place, unused, unused) : body(place);
  return places;
}

}  // namespace

// Both formats kept the state in the header. Format 1 had zeros after `finished`, no body, and a CRC for a digest.
// Format 2 kept that CRC for streams that had one.
StateCopy migrate_copy(uint64_t version, Decoder& header, Decoder& body) {
  StateCopy copy;
  SavedState& state = copy.state;
  bool kept_crc = false;
  uint64_t unused = 0;  // The holder is dropped, since a process of an earlier release can never attach again.
  header(copy.writes, state.cursor, state.highest_epoch, state.peer_epoch, state.finished, state.identity,
         state.peer.identity, unused, state.peer.dialled, kept_crc, state.is_in_doubt, unused, unused, unused, unused,
         unused, state.former_bytes, unused);
  header.require(state.is_possible());
  if (version == 2) copy.places = read_places(body);
  if (version == 1 || kept_crc) {
    state.crc_bytes = state.cursor.bytes;
    copy.places = {Cursor{}};  // A CRC vouches for nothing, so the history starts afresh.
  }
  return copy;
}

}  // namespace taketurns
