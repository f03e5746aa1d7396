#include "durable/ledger.h"

#include "base/ensure.h"

namespace taketurns {

Ledger::Ledger(Disk& disk, std::string_view stream, std::string_view role, const std::optional<Cursor>& resume_from,
               Disk::Report on_saved, Duration read_timeout, Gate gate)
    : CursorFile(&disk, name_for(stream, role), std::move(on_saved), read_timeout, std::move(gate)),
      resumed(stream, resume_from, *this, role == "receiver" ? &disk : nullptr, read_timeout) {}

void Ledger::save(const Cursor& place, bool finished, const Fence& fence) {
  ensure(!finished || place.ended, "a finished stream has ended");
  const Credentials& own = fence.credentials();
  has_unsaved_forgetting_ = false;
  CursorFile::save({.cursor = place,
                    .highest_epoch = own.highest_epoch,
                    .peer_epoch = own.peer_epoch,
                    .finished = finished,
                    .identity = own.identity,
                    .peer = peer,
                    .is_in_doubt = is_in_doubt,
                    .holder = fence.holder(),
                    .former_bytes = place.bytes < former_bytes_ ? former_bytes_ : 0,
                    .crc_bytes = crc_bytes,
                    .issuer = own.incarnation & Cursor::kMaxIssuer,
                    .lent_digest = resumed.lent_digest,
                    .source_version = source_version,
                    .openings = own.origin.opening,
                    .receiver_name = fence.receiver_name(),
                    .safeguard = fence.safeguard()});
}

void Ledger::save_holder(const Fence& fence) {
  if (has_unsaved_forgetting_) return;
  SavedState state = wanted();
  state.holder = fence.holder();
  CursorFile::save(state);
}

void Ledger::forget_digests() {
  former_bytes_ = bytes_ever_saved();
  forget_places();
  has_unsaved_forgetting_ = true;
}

void Ledger::move_to(const Cursor& place, uint64_t its_crc_bytes) {
  former_bytes_ = bytes_ever_saved();
  crc_bytes = its_crc_bytes;
  is_in_doubt = true;
  remember({});
  remember(place);
}

}  // namespace taketurns
