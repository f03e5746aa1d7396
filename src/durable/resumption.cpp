#include "durable/resumption.h"

#include <fmt/format.h>

#include "durable/issuer.h"

namespace taketurns {
namespace {

// A cursor from queued() may have no digest yet. The history has it only if that cursor's own incarnation delivered the
// place, since another may have sent other bytes of the same sizes. Before release 0.5 such a cursor had no issuer.
Cursor start_of(std::string_view stream, const std::optional<Cursor>& given, const CursorFile& file) {
  const SavedState& saved = file.saved();
  if (!given) return saved.cursor;
  if (given->digest != 0 || given->bytes == 0) return *given;
  const Cursor known = file.history().last_within(given->messages).value_or(Cursor{});
  const bool is_own = given->issuer == 0
                          ? known == saved.cursor
                          : given->issuer == saved.issuer || (given->issuer ^ known.digest) == saved.lent_digest;
  if (is_own && *given == Cursor{known.messages, known.bytes, 0, known.ended}) return known;
  throw Error(ErrorCode::invalid_argument,
              fmt::format("cannot open stream \"{}\": the cursor to resume from has no digest. Save one from "
                          "acknowledged(), from a received message, or from queued() after a flush",
                          stream));
}

// An incarnation saves only places among the bytes that it hands over, and commits that were linked to its own start.
bool leads_to(const CursorFile& file, const Cursor& place) {
  const std::optional<Cursor> known = file.history().last_within(place.messages);
  if (known && known->messages == place.messages) return *known == place;
  return place.issuer != 0 && is_same_incarnation(place.issuer, file.saved().issuer);
}

// Format 2 had no issuers. Its receiver saved the end of each message that arrived, in a file of its own.
bool arrivals_lead_to(std::string_view stream, const CursorFile& file, const Cursor& place, Disk* disk,
                      Duration timeout) {
  if (disk == nullptr || file.saved().issuer != 0 || file.saved().cursor == Cursor{}) return false;
  const CursorFile arrivals(disk, CursorFile::name_for(stream, "arrivals"), nullptr, timeout);
  return arrivals.history().has(file.saved().cursor) && arrivals.history().has(place);
}

// Only format 1 saved an epoch without an identity, which shows it even if no byte was acknowledged.
bool has_only_a_crc(const SavedState& saved) {
  return saved.crc_bytes > 0 ? saved.crc_bytes == saved.cursor.bytes : saved.identity == 0 && saved.peer_epoch > 0;
}

}  // namespace

Resumption::Resumption(std::string_view stream, const std::optional<Cursor>& given, const CursorFile& file, Disk* disk,
                       Duration read_timeout)
    : start(start_of(stream, given, file)),
      is_linked(leads_to(file, start) || arrivals_lead_to(stream, file, start, disk, read_timeout)),
      is_just_migrated(has_only_a_crc(file.saved())) {
  start.issuer = 0;
  if (given && given->digest != start.digest) lent_digest = given->issuer ^ start.digest;
  if (start.digest >= kFingerprintLimit) {
    crc_bytes = start.bytes;
  } else if (is_linked && start.bytes >= file.saved().crc_bytes) {
    crc_bytes = file.saved().crc_bytes;
  }
}

}  // namespace taketurns
