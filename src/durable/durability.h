#pragma once

#include "durable/folder_lease.h"
#include "durable/ledger.h"
#include "durable/message_ends.h"

namespace taketurns {

/// All that one end of a durable stream has on disks. An ephemeral end has none.
struct Durability {
  /// Reads the state file, and throws as Ledger and FolderLease do. `role` is "sender" or "receiver".
  Durability(TimedDisk& disk, const Clock& clock, std::string_view stream, std::string_view role,
             const StreamOptions& options, FolderLease::Holder& holder, Disk::Report on_saved, Duration read_timeout)
      : folder(options.attempts_folder.empty()
                   ? nullptr
                   : std::make_unique<FolderLease>(disk, clock, stream, role, options, holder)),
        ledger(disk, stream, role, options.resume_from, std::move(on_saved), read_timeout,
               folder ? Ledger::Gate(std::bind_front(&FolderLease::after_a_look, folder.get())) : nullptr),
        lease(disk, clock) {}

  const std::unique_ptr<FolderLease> folder;  // This is null without an `attempts_folder`.
  Ledger ledger;
  Time write_began;  // This is measured by Clock::awake().
  Lease lease;

  // Only a receiver uses these three.
  uint64_t issuer_of_start = 0;
  bool minds_repeats = false;  // Its application acts on each message once, by a cursor of its own.
  std::optional<MessageEnds> committed_ends;

  // Only a sender uses the rest.
  Duration away_at_renewal = lease.time_away();
  std::optional<Duration> asked_name_at;  // The stamp at which a lease that had lapsed began to wait for the name.
  bool doubts_name = false;               // No lookup has succeeded since then.
  LastHandOver last_hand_over;
};

}  // namespace taketurns
