#pragma once

#include <vector>

#include "platform/event_log.h"
#include "platform/platform.h"
#include "platform/timer.h"

namespace taketurns {

/// An endpoint's source ports, which all its flows share. It limits how many each flow uses, closes those that are
/// idle, and replaces those that get no replies.
class PortTable {
 public:
  /// Firewalls and NATs keep an entry for each pair of port and peer. The flows divide this many pairs among them.
  static constexpr int kPairBudget = 1024;
  /// Each flow may use this many ports, even if that exceeds the budget.
  static constexpr int kMinPerFlow = 4;

  PortTable(Network& network, Clock& clock, EventLog& events, const Settings& settings);

  /// Every PortIndex in use is below this, but for spare_toward().
  int size() const { return size_; }
  bool includes(PortIndex port) const { return port < ports_.size(); }
  /// An endpoint with one path uses this in the listening port's place, if the peer's replies may not reach that.
  std::optional<PortIndex> spare_toward(const Address& peer) const;
  /// How many ports one flow may try in order to reach its peer.
  int share() const { return share_among(flows_); }
  /// How many working ports a flow may spread its bulk data over. Only the flows that have lately asked this divide the
  /// budget, since the others use a port or two. `counted_in` is the flow's own, and begins at zero.
  int bulk_share(uint32_t& counted_in) { return share_among(bulk_flows_.count(counted_in, clock_.now())); }
  /// The same for the ports that a flow may try while its peer is silent.
  int search_share(uint32_t& counted_in) { return share_among(silent_flows_.count(counted_in, clock_.now())); }
  /// The generation changes whenever the index is given another UDP port.
  uint32_t generation(PortIndex port) const { return ports_[port].generation; }

  void on_flow_opened() { ++flows_; }
  void on_flow_closed() { --flows_; }
  void on_sent(PortIndex port);
  void on_reply(PortIndex port);

  /// Replaces a port that one flow has long found silent, unless another flow has lately had a reply there.
  void replace_if_useless(PortIndex port);
  /// Replaces a port of a flow to which none gets through. An endpoint with few ports may thus try as many in turn as
  /// it would usually have. Other flows keep their ports, but for the last, if another one works.
  void replace_in_silence(PortIndex port);
  /// Reopens a port under a new number and returns it, unless that was last done within `max_age`. This gets past dead
  /// paths, and past a NAT whose entries for the other ports still lead to a peer's old address.
  PortIndex fresh_port(Duration max_age = std::chrono::seconds(1));

 private:
  struct Port {
    uint32_t generation = 0;
    bool is_open = false;
    bool was_used = false;  // The port has sent since the last sweep.
    Time last_reply = Time::min();
  };

  /// Counts the flows that have asked in this period or the last.
  class Census {
   public:
    int count(uint32_t& counted_in, Time now);

   private:
    uint32_t period_ = 0;
    Time period_ends_ = Time::min();
    int flows_ = 0;
    int flows_before_ = 0;
  };

  int share_among(int flows) const { return std::min(size(), std::max(kPairBudget / std::max(flows, 1), kMinPerFlow)); }
  void close(PortIndex port);
  void revisit(PortIndex port);
  void replace(PortIndex port, Time& last_done, Duration interval);
  void sweep();

  Network& network_;
  Clock& clock_;
  EventLog& events_;
  bool has_told_of_shortage_ = false;
  const int size_;
  std::vector<Port> ports_;
  int flows_ = 0;
  Census bulk_flows_;
  Census silent_flows_;
  Time last_replacement_ = Time::min();
  Time last_fresh_port_ = Time::min();
  Time searches_repaid_at_ = Time::min();  // Each replacement in silence moves this on by one interval.
  Timer sweep_;
};

}  // namespace taketurns
