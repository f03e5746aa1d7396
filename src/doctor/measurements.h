// What the doctor measures. Whatever could not be measured is left empty. Each record names its fields for JSON.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <string>
#include <vector>

#include "taketurns/units.h"

#define TAKETURNS_FIELD(name) visit(#name, self.name)

namespace taketurns::doctor {

/// A thread is absent while it has work but no core. Shorter delays than this occur on quiet hosts too.
inline constexpr Duration kShortestAbsence = std::chrono::microseconds(500);

struct Timing {
  Duration usual_lateness{};  ///< The median lateness of a sleeping thread's timers.
  Duration worst_lateness{};
  double late_fraction = 0;    ///< Of the time, spent absent after a timer.
  Duration longest_absence{};  ///< Of a thread that never sleeps.
  double absent_fraction = 0;  ///< Of that thread's time.

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(usual_lateness), TAKETURNS_FIELD(worst_lateness), TAKETURNS_FIELD(late_fraction);
    TAKETURNS_FIELD(longest_absence), TAKETURNS_FIELD(absent_fraction);
  }
};

/// How long a NIC holds packets back to save interrupts. The kernel stamps their arrival afterwards.
struct Moderation {
  Duration hold{};
  bool is_adaptive = false;  ///< The driver then chooses the time by the load.

  static void fields(auto& self, auto& visit) { TAKETURNS_FIELD(hold), TAKETURNS_FIELD(is_adaptive); }
};

struct NicSettings {
  std::optional<Moderation> moderation;
  Duration deferred_polling{};               ///< How long the kernel itself holds packets back.
  std::optional<bool> hashes_ports;          ///< Empty unless there are several receive queues.
  std::vector<std::string> exceeded_limits;  ///< The counters by which a cloud's NIC says that it has enforced one.
  int64_t tracked_connections = 0;
  int64_t max_tracked_connections = 0;

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(moderation), TAKETURNS_FIELD(deferred_polling), TAKETURNS_FIELD(hashes_ports);
    TAKETURNS_FIELD(exceeded_limits), TAKETURNS_FIELD(tracked_connections), TAKETURNS_FIELD(max_tracked_connections);
  }
};

struct Host {
  std::string address;
  std::string interface;
  std::optional<Rate> nic_rate;  ///< As an endpoint would take it from the driver.
  /// Whether these features of the interface are on. They are empty if it lacks them.
  std::optional<bool> gro;
  std::optional<bool> udp_segmentation;
  NicSettings nic;
  Bytes receive_buffer;
  Bytes send_buffer;
  int cores = 0;
  std::optional<double> cpu_quota;
  bool has_short_slice = false;
  Timing timing;

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(address), TAKETURNS_FIELD(interface), TAKETURNS_FIELD(nic_rate), TAKETURNS_FIELD(gro);
    TAKETURNS_FIELD(udp_segmentation), TAKETURNS_FIELD(nic);
    TAKETURNS_FIELD(receive_buffer), TAKETURNS_FIELD(send_buffer);
    TAKETURNS_FIELD(cores), TAKETURNS_FIELD(cpu_quota), TAKETURNS_FIELD(has_short_slice), TAKETURNS_FIELD(timing);
  }
};

/// The probes from one source port.
struct Port {
  int number = 0;
  int sent = 0;
  int arrived = 0;
  int answered = 0;
  int routers = 0;
  Duration extra_delay{};  ///< Its least one-way delay, less that of the fastest port.

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(number), TAKETURNS_FIELD(sent), TAKETURNS_FIELD(arrived), TAKETURNS_FIELD(answered);
    TAKETURNS_FIELD(routers), TAKETURNS_FIELD(extra_delay);
  }
};

/// The ICMP answers to packets from many source ports that expired at one distance.
struct Hop {
  int answers = 0;
  int routers = 0;  ///< Distinct addresses that answered.

  static void fields(auto& self, auto& visit) { TAKETURNS_FIELD(answers), TAKETURNS_FIELD(routers); }
};

struct Mtu {
  Bytes interface;       ///< The route's MTU before any probe.
  Bytes reported;        ///< The route's MTU afterwards, which ICMP may have lowered.
  Bytes passes;          ///< The largest IP packet that crosses every working path.
  int narrow_ports = 0;  ///< Source ports whose packets of the reported size vanish.

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(interface), TAKETURNS_FIELD(reported), TAKETURNS_FIELD(passes), TAKETURNS_FIELD(narrow_ports);
  }
};

struct Batches {
  bool accepted = false;  ///< The sender's kernel takes a batch in one call (UDP GSO).
  bool arrive = false;

  static void fields(auto& self, auto& visit) { TAKETURNS_FIELD(accepted), TAKETURNS_FIELD(arrive); }
};

struct Marks {
  std::optional<int>
      arrives_as;  ///< The DSCP that marked packets arrive with: a wrong one, if any. Empty if all vanish.

  static void fields(auto& self, auto& visit) { TAKETURNS_FIELD(arrives_as); }
};

/// The share of lost packets from which a path needs a change.
inline constexpr double kHeavyLoss = 0.002;

/// Equal numbers of several kinds of packet, and how many of each did not arrive. The full ones have the data's DSCP.
struct PacketKinds {
  int sent = 0;
  int plain_lost = 0;
  int full_lost = 0;
  int marked_lost = 0;  ///< These two kinds are small, and have the DSCP of acks and of data.
  int data_lost = 0;

  /// Whether that count of losses is more than the plain packets' by more than chance.
  bool is_excessive(int lost) const {
    return lost - plain_lost > (plain_lost == 0 ? 3 : 4 * std::sqrt(lost + plain_lost));
  }
  /// Fewer losses do here, since the path needs a change also if it loses as many of every kind.
  bool loses_full_packets() const {
    return is_excessive(full_lost) || (plain_lost == 0 && full_lost > std::max(kHeavyLoss * sent, 1.0));
  }

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(sent), TAKETURNS_FIELD(plain_lost), TAKETURNS_FIELD(full_lost), TAKETURNS_FIELD(marked_lost);
    TAKETURNS_FIELD(data_lost);
  }
};

/// A spell of traffic at a steady rate, over all working ports. Sizes include the IP and UDP headers.
struct Load {
  Duration duration{};
  Bytes sent;
  Bytes arrived;
  Rate delivery_rate;                    ///< In the second half, when any burst allowance has been spent.
  Duration queue{};                      ///< The median queueing delay near the end.
  std::optional<Duration> marked_queue;  ///< The same for packets with the acks' DSCP.
  std::optional<Duration> drops_from;    ///< The queueing delay at which the first packets were lost.
  Bytes held_by_sender;                  ///< What waited in the sender's own transmit queue at the end.
  bool overran_receiver = false;         ///< The receiving socket dropped a notable part.
  bool was_interrupted = false;          ///< The sender lost its core for long enough to lower the rate.
  double datagrams_per_read = 0;         ///< Above 1 where the receiver merges datagrams (UDP GRO).

  double lost_fraction() const { return 1 - arrived / sent; }
  bool overflowed() const { return lost_fraction() > 0.1; }
  /// Whether something along the way carried less than was sent.
  bool saturated() const { return overflowed() || queue > duration / 5; }

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(duration), TAKETURNS_FIELD(sent), TAKETURNS_FIELD(arrived), TAKETURNS_FIELD(delivery_rate);
    TAKETURNS_FIELD(queue), TAKETURNS_FIELD(marked_queue), TAKETURNS_FIELD(drops_from), TAKETURNS_FIELD(held_by_sender);
    TAKETURNS_FIELD(overran_receiver), TAKETURNS_FIELD(was_interrupted), TAKETURNS_FIELD(datagrams_per_read);
  }
};

/// How packets with the data's DSCP fare while TCP fills the path.
struct BesideTcp {
  bool connected = false;
  std::optional<Duration> plain_queue;  ///< These two are empty if no such packet arrived.
  std::optional<Duration> data_queue;
  Rate data_rate;  ///< What arrives of a load at the path's rate.

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(connected), TAKETURNS_FIELD(plain_queue), TAKETURNS_FIELD(data_queue), TAKETURNS_FIELD(data_rate);
  }
};

/// The way from one host to the other.
struct Direction {
  std::vector<Port> ports;    ///< The listening port comes first.
  int dropped_by_socket = 0;  ///< Probes that a late receiver had no room for, which the path did not lose.
  Duration round_trip{};      ///< The least.
  Duration jitter{};          ///< The usual 90th percentile of one-way delay above each port's least.
  std::vector<Hop> hops;
  std::optional<Mtu> mtu;
  std::optional<Batches> batches;
  std::optional<Marks> marks;  ///< Of acks.
  std::optional<Marks> data_marks;
  int ports_without_class = 0;  ///< Working ports whose packets vanish if they have the data's DSCP.
  std::optional<PacketKinds> kinds;
  std::optional<Load> load;               ///< The heaviest that was sent.
  std::optional<Load> half_size_load;     ///< A little under the rate that it found, in packets of half the size.
  std::optional<Load> beside_idle_ports;  ///< Its marked packets are like the data, but come from other ports.
  std::optional<BesideTcp> beside_tcp;

  /// These count the probes of the working ports.
  int probes_sent() const {
    int sent = 0;
    for (const Port& port : ports) sent += port.answered > 0 ? port.sent : 0;
    return sent;
  }
  int probes_answered() const {
    int answered = 0;
    for (const Port& port : ports) answered += port.answered;
    return answered;
  }
  int probes_lost() const {
    int lost = -dropped_by_socket;
    for (const Port& port : ports) lost += port.answered > 0 ? port.sent - port.arrived : 0;
    return std::max(lost, 0);
  }

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(ports), TAKETURNS_FIELD(dropped_by_socket);
    TAKETURNS_FIELD(round_trip), TAKETURNS_FIELD(jitter), TAKETURNS_FIELD(hops);
    TAKETURNS_FIELD(mtu), TAKETURNS_FIELD(batches), TAKETURNS_FIELD(marks), TAKETURNS_FIELD(kinds);
    TAKETURNS_FIELD(data_marks), TAKETURNS_FIELD(ports_without_class);
    TAKETURNS_FIELD(load), TAKETURNS_FIELD(half_size_load), TAKETURNS_FIELD(beside_idle_ports);
    TAKETURNS_FIELD(beside_tcp);
  }
};

/// The settings that jobs on a host will use, as in Settings. The advice is relative to them.
struct JobSettings {
  Duration queue_budget{};
  Rate nic_rate;
  Bytes mtu;
  int ack_dscp = 0;
  bool gso = true;
  int dscp = 0;
  bool own_class = false;

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(queue_budget), TAKETURNS_FIELD(nic_rate), TAKETURNS_FIELD(mtu), TAKETURNS_FIELD(ack_dscp);
    TAKETURNS_FIELD(gso), TAKETURNS_FIELD(dscp), TAKETURNS_FIELD(own_class);
  }
};

/// All that one host measured.
struct End {
  JobSettings settings;
  Host host;
  Direction outbound;

  static void fields(auto& self, auto& visit) {
    TAKETURNS_FIELD(settings), TAKETURNS_FIELD(host), TAKETURNS_FIELD(outbound);
  }
};

struct Measurements {
  End connecting;
  End listening;

  static void fields(auto& self, auto& visit) { TAKETURNS_FIELD(connecting), TAKETURNS_FIELD(listening); }
};

}  // namespace taketurns::doctor

#undef TAKETURNS_FIELD
