#pragma once

#include "protocol/platform.h"
#include "protocol/timer.h"

namespace taketurns {

/// Which address a flow dials. For a peer that was given by name, it looks the name up while the peer is silent, again
/// and again, and tries its addresses in turn. See journal/names.md.
class Destination {
 public:
  /// `on_moved` is called when address() has changed.
  Destination(Clock& clock, Network& network, const Peer& peer, std::function<void()> on_moved);

  /// Nothing until the name has resolved.
  const std::optional<Address>& address() const { return address_; }
  /// For an error: the name, and its addresses or why it has none.
  std::string describe() const;

  /// The peer is being dialled. The search goes on until on_answered().
  void on_unanswered();
  /// A handshake with address() is under way, and gets time to end.
  void on_challenged();
  void on_answered(const Address& address);

 private:
  void search();
  void take_lookup(Time now);
  void try_next_address(Time now);

  Clock& clock_;
  Network& network_;
  std::string name_;  // HOST:PORT. Empty if the peer was given by its address.
  std::optional<Address> address_;
  std::function<void()> on_moved_;

  std::vector<Address> candidates_;
  std::future<std::vector<Address>> lookup_;
  std::string lookup_failure_;
  Duration poll_interval_{};
  Duration lookup_interval_{};
  Duration attempt_time_{};
  Time next_lookup_;
  Time next_move_;
  Timer search_;  // Set for as long as the search lasts.
};

}  // namespace taketurns
