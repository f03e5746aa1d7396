#pragma once

#include <deque>
#include <map>

#include "faults/search/findings.h"
#include "sim/host.h"

namespace taketurns::faults {

/// The probability of each fault, for each packet.
struct PacketFaults {
  double loss = 0;
  double delay = 0;
  double duplicate = 0;
  double corrupt = 0;
  double truncate = 0;
  double replay = 0;  ///< Replays an earlier packet, maybe to or from another machine.
  Duration longest_delay{};
};

/// What is wrong with one of the paths that a hash of the addresses and ports chooses among.
struct PathFault {
  bool is_dead = false;
  Duration detour{};
  size_t mtu = SIZE_MAX;
};

/// Carries packets between nodes. A node has one address that its peers connect to, which is routed to one of its
/// machines.
class FaultyNetwork : private sim::Receiver {
 public:
  static constexpr size_t kPaths = 4;

  FaultyNetwork(sim::EventQueue& queue, Random random, Findings& findings);

  sim::Fabric& fabric() { return fabric_; }
  /// Returns the address to connect to. Nodes are numbered from 0, and all are added before any machine.
  Address add_node();
  /// Gives the node this many addresses in all, which move together. Call it after the last add_node().
  void add_addresses(size_t node, size_t count);
  /// Gives one of the node's machines a NIC for each address. On rails, only NICs of one index connect.
  void add_nics(size_t node, sim::Host& machine, bool on_rails);
  /// A node's addresses, as the text of a Peer.
  std::vector<std::string> address_lists() const;
  size_t nics_of(size_t node) const { return addresses_[node].size(); }
  /// Adds `change` to the number of faults that make one of a node's NICs drop what it sends, or what it receives.
  void cut_nic(size_t node, NicIndex nic, bool outbound, int change) { nic_cuts_[{node, nic, outbound}] += change; }
  /// The NIC drops larger datagrams in both directions.
  void limit_nic(size_t node, NicIndex nic, size_t largest) { nic_limits_[{node, nic}] = largest; }
  /// While it is stopped, the NIC keeps what it should send. It sends all of that afterwards.
  void stop_nic(size_t node, NicIndex nic, bool is_stopped);
  /// Routes the node's address to the machine's process. With `masquerade`, that process also sends from the node's
  /// address.
  void route_address(size_t node, sim::HostId machine, uint16_t port, bool masquerade, bool has_many_ports);

  void set_packet_faults(const PacketFaults& faults) { packet_faults_ = faults; }
  /// Adds `change` to the number of cuts in force in one direction.
  void cut(size_t from_node, size_t to_node, int change) { cuts_[{from_node, to_node}] += change; }
  PathFault& path(size_t index) { return paths_[index]; }
  /// Ends all faults, or all but one path's. A remaining one affects only machines that have other paths to use.
  void repair_all(bool keeps_one_path_faulty);
  Time last_arrival(size_t from_node, sim::HostId machine) { return arrivals_[{from_node, machine}]; }

 private:
  struct Packet {
    size_t from_node = 0;
    sim::Datagram envelope;
    std::vector<std::byte> bytes;
  };
  struct Machine {
    size_t node = 0;
    uint16_t port = 0;
    bool masquerades = false;
    bool has_many_ports = false;
  };

  struct Nic {
    sim::HostId first = 0;  // The first NIC of its machine, or the first address of its node.
    NicIndex index = 0;
  };

  Nic nic_at(sim::HostId id) const { return nics_.contains(id) ? nics_.at(id) : Nic{id}; }
  void receive(const sim::Datagram& /*datagram*/) override {}
  void take(const sim::Datagram& datagram);
  void replay();
  PathFault fault_on_path_of(const sim::Datagram& datagram) const;
  void deliver(Packet packet);

  sim::EventQueue& queue_;
  Random random_;
  Findings& findings_;
  sim::Fabric fabric_;
  Rate rate_;
  Duration buffer_;
  Duration delay_;
  bool delivering_ = false;
  PacketFaults packet_faults_;
  const Random hash_ = random_.branch("hash");
  std::array<PathFault, kPaths> paths_;
  bool is_repaired_ = false;
  std::vector<sim::HostId> machine_of_node_;
  std::map<sim::HostId, Machine> machines_;
  std::vector<std::vector<sim::HostId>> addresses_;  // By node.
  std::map<sim::HostId, Nic> nics_;
  std::map<std::pair<sim::HostId, NicIndex>, sim::HostId> nics_of_machines_;
  std::map<std::tuple<size_t, NicIndex, bool>, int> nic_cuts_;
  std::map<std::pair<size_t, NicIndex>, size_t> nic_limits_;
  std::map<std::pair<size_t, NicIndex>, std::vector<Packet>> stopped_nics_;
  std::map<std::pair<size_t, size_t>, int> cuts_;
  std::map<std::pair<size_t, sim::HostId>, Time> arrivals_;
  std::vector<Packet> recording_;
};

}  // namespace taketurns::faults
