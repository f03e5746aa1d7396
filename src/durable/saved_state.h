#pragma once

#include "durable/host_set.h"
#include "durable/saved_holder.h"
#include "wire/codec.h"

namespace taketurns {

/// What an end remembers of the last peer that attached. All are zero until then.
struct KnownPeer {
  uint64_t identity = 0;
  uint64_t receiver_name = 0;  // A checksum of the name or address by which the sender reached the receiver.
  uint64_t address = 0;        // At a sender, a checksum of the address that a name led to.

  bool operator==(const KnownPeer&) const = default;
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
  HostSet first_addresses;      // Where a receiver first waited, until a sender has attached.
  uint64_t former_bytes = 0;    // A sender had so many acknowledged before it forgot its digests.
  uint64_t crc_bytes = 0;       // The digest continues from an earlier release's CRC of so many bytes.
  uint64_t issuer = 0;          // That of the incarnation which saved this.
  uint64_t lock = 0;            // That of the last incarnation which was admitted.
  uint64_t earlier_issuer = 0;  // The issuer found this one at its opening.
  uint64_t lent_digest = 0;     // The digest that it gave to a cursor without one, XOR that cursor's issuer.
  uint64_t source_version = 0;  // A checksum of StreamOptions::source_version, or see Ledger::kUnknownVersion.

  bool is_possible() const { return highest_epoch < kMaxCount && peer_epoch < kMaxCount; }
  bool operator==(const SavedState&) const = default;
  static void fields(auto& self, auto& codec) {
    codec(self.cursor, self.highest_epoch, self.peer_epoch, self.finished, self.identity, self.peer.identity,
          self.peer.receiver_name, self.is_in_doubt, self.holder, self.peer.address, self.first_addresses,
          self.former_bytes, self.crc_bytes, self.issuer, self.lock, self.earlier_issuer, self.holder.last_served,
          self.lent_digest, self.source_version);
    codec.require(self.is_possible());
  }
};

}  // namespace taketurns
