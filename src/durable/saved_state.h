#pragma once

#include "wire/stream_frames.h"

namespace taketurns {

/// What an end remembers of the last peer that attached. All are zero until then.
struct KnownPeer {
  uint64_t identity = 0;
  uint64_t dialled = 0;  // A checksum of the name or address by which the sender reached the receiver.

  bool operator==(const KnownPeer&) const = default;
};

/// What an end saves of the last incarnation of its peer that it admitted.
struct SavedHolder {
  /// Its `opening` is one less until it is known to have saved its own state. The `attempt` is the highest so far.
  EndOrigin origin;
  bool awaits_expiry = false;  // The lease of an earlier holder may still run.
  Duration waited{};           // So much of the wait for that has passed.

  bool operator==(const SavedHolder&) const = default;
};

/// The state that one end of a durable stream keeps on disk. Add fields only at the end: an older record reads as zeros
/// there, and an older reader drops them. A field that must not be dropped needs a new format.
struct SavedState {
  Cursor cursor;  // A sender saves what is acknowledged, and a receiver what is committed.
  uint64_t highest_epoch = 0;
  uint64_t peer_epoch = 0;
  bool finished = false;  // A receiver sets this once the sender has saved the end too.
  uint64_t identity = 0;  // This is drawn at random by the first opening that finds none.
  KnownPeer peer;
  bool is_in_doubt = false;  // A sender sets this while its last receiver is not known to hold all up to `cursor`.
  SavedHolder holder;
  uint64_t former_bytes = 0;    // A sender had so many acknowledged before it forgot its digests.
  uint64_t crc_bytes = 0;       // The digest continues from an earlier release's CRC of so many bytes.
  uint64_t issuer = 0;          // That of the incarnation which saved this.
  uint64_t lent_digest = 0;     // The digest that it gave to a cursor without one, XOR that cursor's issuer.
  uint64_t source_version = 0;  // A checksum of StreamOptions::source_version, or see Ledger::kUnknownVersion.
  uint64_t openings = 0;        // EndOrigin::opening of the incarnation which saved this.
  uint64_t receiver_name = 0;   // See Offer, for these two.
  Safeguard safeguard = Safeguard::none;

  bool is_possible() const { return highest_epoch < kMaxCount && peer_epoch < kMaxCount; }
  bool operator==(const SavedState&) const = default;
  static void fields(auto& self, auto& codec) {
    auto& [origin, awaits_expiry, waited] = self.holder;
    uint64_t unused = 0;  // Release 0.5 kept ages and addresses in these places.
    codec(self.cursor, self.highest_epoch, self.peer_epoch, self.finished, self.identity, self.peer.identity,
          self.peer.dialled, self.is_in_doubt, unused, origin.lock, awaits_expiry, unused, unused, unused, unused,
          unused, unused, unused, unused, unused, unused, self.former_bytes, self.crc_bytes, self.issuer, unused,
          unused, unused, self.lent_digest);
    codec(self.source_version, self.openings, origin.folder, origin.opening, origin.attempt, waited);
    codec(self.receiver_name, self.safeguard);
    codec.require(self.is_possible());
  }
};

}  // namespace taketurns
