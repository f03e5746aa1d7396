#pragma once

#include "platform/platform.h"

namespace taketurns {

/// What an end saves of the last incarnation of its peer that held the stream.
struct SavedHolder {
  static constexpr uint64_t kNobody = 2;  // Incarnations are odd.

  uint64_t incarnation = 0;
  uint64_t lock = 0;           // See Disk::lock().
  bool awaits_expiry = false;  // The lease of an earlier holder may still run.
  Uptime admitted;
  Duration min_age{};  // When it was admitted, it was at least this old.
  Uptime confirmed;    // No other incarnation had been admitted by then.
  Duration max_age{};  // Then it was at most this old. Until it is dated, these two are its predecessor's.
  /// Incarnations that never met it have watched for a successor for this long, with less than a lease between them.
  Duration watched{};
  Duration first_downtime{};  // The downtime before the first of them, which may be mostly from before any freeze.
  /// Until the holder has saved its own state and is served, the last one that was. SavedState encodes this.
  uint64_t last_served = 0;

  bool operator==(const SavedHolder&) const = default;
  static void fields(auto& self, auto& codec) {
    codec(self.incarnation, self.lock, self.awaits_expiry, self.admitted.boot, self.admitted.time, self.min_age,
          self.confirmed.boot, self.confirmed.time, self.max_age, self.watched, self.first_downtime);
  }
};

}  // namespace taketurns
