#pragma once

#include <functional>
#include <map>

#include "dealing/dealer.h"
#include "membership/directory.h"
#include "membership/lobby.h"
#include "plan/chunk_pool.h"

namespace taketurns::collective {

/// What all the groups of one endpoint share. Like the transport, it is used by one thread at a time.
struct Environment {
  /// Runs an action in the transport's next pass, after the acknowledgements that are due now have been sent.
  void post(std::function<void()> action) const { transport.call_at(transport.now(), std::move(action)); }

  Core& transport;
  PeerMonitor& monitor;
  /// Returns whether the host at an address has reported, since the given time, that nothing listens there. A firewall
  /// says the same, so it only helps to explain a failure.
  std::function<bool(const Address&, Time since)> was_refused;
  LookUp look_up;
  Lobby lobby{monitor};
  /// The cards of the ranks of earlier groups, by their listed addresses.
  std::map<Address, PeerCard> known_cards;
  /// As in a Location.
  uint64_t host_id = 0;
  uint64_t nic_id = 0;
  uint64_t site_id = 0;
  Duration queue_budget = Settings().queue_budget;
  ChunkPool chunks;
  Dealer* dealer = nullptr;  ///< Null in a simulation.
  /// Counts the events of large transfers within this host, and of small calls on a short path. The next one is never
  /// far off, so it is worth polling for.
  uint64_t local_events = 0;
};

}  // namespace taketurns::collective
