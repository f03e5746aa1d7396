#pragma once

#include "durable/attempt_guard.h"
#include "durable/ledger.h"
#include "durable/message_ends.h"

namespace taketurns {

/// All that one end of a durable stream has on disks. An ephemeral end has none.
struct Durability {
  /// Reads the state file, and throws as Ledger does. `role` is "sender" or "receiver".
  Durability(Disk& disk, std::string_view stream, std::string_view role, const StreamOptions& options,
             Disk::Report on_saved, Duration read_timeout)
      : guard(options.attempts_folder.empty() ? nullptr : std::make_unique<AttemptGuard>(disk, stream, role, options)),
        ledger(guard ? *guard : disk, stream, role, options.resume_from, std::move(on_saved), read_timeout),
        lease(disk) {}

  bool awaits_attempt() const { return guard && guard->is_taking(); }

  const std::unique_ptr<AttemptGuard> guard;  // This is null without an `attempts_folder`.
  Ledger ledger;
  Time write_began;  // This is measured by Clock::awake().

  // Only a receiver uses the rest.
  Lease lease;
  Duration last_echo{};
  bool is_checking_attempt = false;
  std::optional<MessageEnds> committed_ends;
};

}  // namespace taketurns
