#pragma once

#include <set>

#include "context/shared_state.h"
#include "platform/event_log.h"
#include "wire/packet.h"

namespace taketurns {

/// The NICs that an endpoint was given. It follows what the host and the flows say of them, and logs each change once,
/// however many flows meet it. Calls about kAnyNic do nothing.
class NicTable {
 public:
  NicTable(Network& network, Clock& clock, EventLog& events, SharedState& shared);

  size_t size() const { return nics_.size(); }
  /// It changes whenever a NIC, an address or a route may have.
  uint32_t generation() const { return generation_; }
  /// What the endpoint tells its peers. It is empty unless several NICs have had an address.
  const AddressList& addresses() const { return addresses_; }
  /// The same, but with a lone address too. By this, a peer recognizes an endpoint that has lost its others.
  const AddressList& claims() const { return claims_; }
  /// Zero if the NIC states none.
  Rate rate(NicIndex nic) const { return nic < size() ? nics_[nic].status.rate : Rate(); }

  void on_sent(NicIndex nic, Bytes bytes) {
    if (nic < size()) nics_[nic].sent += bytes;
  }
  void on_received(const Rail& from, size_t datagram) {
    if (from.nic < size()) nics_[from.nic].received += Bytes(datagram + network_overhead(from));
  }
  /// A packet that left by this NIC has been acknowledged through it.
  void on_answered(NicIndex nic);
  /// The rail has gone unanswered from `since` on, although its peer answers on another.
  void on_rail_silent(const Rail& rail, Time since);
  void on_rail_answered(const Rail& rail);

  std::vector<NicStatistics> statistics() const;

  /// It is called a few times after addresses() or the set of NICs that are up has changed.
  void on_news(std::function<void()> action) { on_news_ = std::move(action); }
  bool is_up(NicIndex nic) const { return nics_[nic].status.state == NicState::up; }

 private:
  struct Entry {
    NicStatus status;
    NicState logged = NicState::up;
    Time answered = Time::min();
    Bytes sent;
    Bytes received;
  };

  /// Returns whether there is news for the peers.
  bool read();
  void poll();
  void log_state(Entry& nic, NicState state, const std::string& what);

  Network& network_;
  Clock& clock_;
  EventLog& events_;
  SharedState& shared_;
  std::vector<Entry> nics_;
  AddressList addresses_;
  AddressList claims_;
  std::set<Address> silent_hosts_;  // The peers' addresses that have been logged as silent, without ports.
  uint32_t generation_ = 0;
  std::function<void()> on_news_;
  int announcements_left_ = 0;
  Timer poll_;
};

}  // namespace taketurns
