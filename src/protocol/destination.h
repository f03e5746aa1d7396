#pragma once

#include "protocol/platform.h"
#include "protocol/timer.h"

namespace taketurns {

/// Chooses the address that a flow connects to. If the peer was given by name, it resolves the name repeatedly while
/// the peer is silent, and tries its addresses one after another. See journal/names.md.
class Destination {
 public:
  /// `on_moved` is called when address() has changed.
  Destination(Clock& clock, Network& network, const Peer& peer, std::function<void()> on_moved);

  /// This is empty until the name has resolved.
  const std::optional<Address>& address() const { return address_; }
  /// Returns the name with its addresses, or with the reason why it has none, for an error message.
  std::string describe() const;

  /// Starts the search for a working address, which goes on until on_answered().
  void on_unanswered();
  /// A handshake with address() is under way, so the search waits for it to finish.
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
  Timer search_;  // This timer is set for as long as the search lasts.
};

}  // namespace taketurns
