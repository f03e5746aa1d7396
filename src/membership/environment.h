#pragma once

#include <functional>
#include <map>
#include <set>

#include "membership/directory.h"
#include "membership/lost_places.h"
#include "membership/silent_flows.h"
#include "peers/witness.h"
#include "plan/chunk_pool.h"
#include "taketurns/transport.h"

namespace taketurns::collective {

/// What all the groups of one endpoint share. Like the transport, it is used by one thread at a time.
struct Environment {
  /// Runs an action in the transport's next pass, after the acknowledgements that are due now have been sent.
  void post(std::function<void()> action) const { transport.call_at(transport.now(), std::move(action)); }

  Transport& transport;
  /// Returns whether the host at an address has reported, since the given time, that nothing listens there. A firewall
  /// says the same, so it only helps to explain a failure.
  std::function<bool(const Address&, Time since)> was_refused;
  Witness* witness = nullptr;
  /// Returns whether an address is this host's own, has refused a packet since the given time, and has a free port. No
  /// firewall can make that so, and it needs no witness. It may be null.
  std::function<bool(const Address&, Time since)> has_left_this_host;
  LookUp look_up;
  /// The cards of the ranks of earlier groups, by their listed addresses.
  std::map<Address, Witness::Card> known_cards;
  /// The names of the closed groups that are still delivering their farewells. Equal ones are in the order of closing.
  std::multiset<std::string> lingering;
  LostPlaces lost_places;
  SilentFlows silent_flows;
  ChunkPool chunks;
  /// Counts the events of large transfers within this host. The next one is never far off, so it is worth polling for.
  uint64_t local_events = 0;
};

}  // namespace taketurns::collective
