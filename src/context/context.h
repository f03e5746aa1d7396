#pragma once

#include <map>

#include "base/spare_buffers.h"
#include "context/address_book.h"
#include "context/declared_waits.h"
#include "context/last_words.h"
#include "context/nic.h"
#include "context/nic_table.h"
#include "context/notes.h"
#include "context/open_task.h"
#include "context/port_table.h"
#include "context/retry_budget.h"
#include "context/send_task.h"
#include "context/shared_state.h"
#include "context/spare_tasks.h"
#include "platform/event_log.h"
#include "platform/meter.h"
#include "platform/timed_disk.h"
#include "platform/timer.h"
#include "taketurns/settings.h"
#include "wire/handshake.h"

namespace taketurns {

class Inbox;
class InboxTable;
class LocalSession;
class Outbox;

/// How long a responder may delay a reply that the initiator has not asked to get at once.
inline constexpr Duration kMaxAckDelay = std::chrono::milliseconds(1);

/// A responder forgets a session that it has not heard for this long.
inline constexpr Duration kSessionLife = std::chrono::seconds(10);

/// How much an endpoint digests in one pass, beyond what it sends or receives. That takes about a millisecond.
inline constexpr size_t kDigestedPerPass = 4 << 20;

/// What all the sessions and streams of one endpoint share.
struct Context {
  Context(const Platform& world, const Key& own_key, const Settings& chosen, Time now,
          std::shared_ptr<SharedState> of_all_shards)
      : platform(world),
        key(own_key),
        settings(chosen),
        shared(std::move(of_all_shards)),
        clock(now),
        disk(world.disk, clock),
        nic(clock, platform.params, chosen.queue_budget, shared->nic_free_at, world.network.nics().size()),
        ports(world.network, clock, events, chosen),
        bursts(shared->bursts),
        handshake(world.crypto, world.network, key) {
    handshake.set_identity(shared->identity_for(handshake.identity()));
  }

  /// All of the application's callbacks go through here, so that their exceptions can be told from the library's own.
  void call_application(const std::function<void()>& callback) {
    try {
      callback();
    } catch (...) {
      application_threw = true;
      throw;
    }
  }

  bool application_threw = false;
  Platform platform;
  Key key;
  Settings settings;
  std::shared_ptr<SharedState> shared;
  Clock clock;
  TimedDisk disk;
  Nic nic;
  EventLog events{clock};
  PortTable ports;
  SharedBursts& bursts;
  Handshake handshake;
  std::unique_ptr<Meter> meter;  ///< It is null unless status files are kept.
  NicTable nics{platform.network, clock, events, *shared};
  AddressBook peers;
  NoteQueue notes{clock};
  RetryBudget retries{clock};      ///< For flows that have a session, whose repair no absent host may slow,
  RetryBudget dials{clock};        ///< and for those that have none.
  Time polls_until = Time::min();  ///< A fast flow is sending, and a late wake-up would idle its link.
  Bytes received;                  ///< Payload that the application has been handed.
  SpareTasks<SendTask> send_tasks;
  SpareTasks<OpenTask> open_tasks;
  SpareBuffers spare_buffers;
  size_t digest_allowance = 0;  ///< What this pass has left of kDigestedPerPass.
  uint64_t packets_rejected = 0;
  std::vector<std::byte> frames_in;  ///< Holds the decrypted frames of the control packet that is being read.
  std::vector<LocalSession*> local_sessions;
  std::map<std::string, Outbox*, std::less<>> outboxes;
  std::map<std::string, Inbox*, std::less<>> inboxes;
  std::map<InboxTable*, Duration> offer_rounds;  ///< The longest Offer::round of each session that has had one.
  /// The sessions whose Offers came before their receivers had opened, by the streams' names.
  std::map<std::string, InboxTable*, std::less<>> early_offers;
  ClosedReceivers closed_receivers;
  DeclaredWaits waits;
};

}  // namespace taketurns
