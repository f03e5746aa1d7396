#include "faults/search/faulty_network.h"

#include "wire/packet.h"

namespace taketurns::faults {
namespace {

using namespace std::chrono_literals;

constexpr uint16_t kNodePort = 7000;
constexpr size_t kRecordedPackets = 400;

}  // namespace

FaultyNetwork::FaultyNetwork(sim::EventQueue& queue, Random random, Findings& findings)
    : queue_(queue),
      random_(random),
      findings_(findings),
      fabric_(queue, {.route =
                          [this](sim::HostId, sim::HostId) {
                            return std::vector{fabric_.add_port(Port(rate_, buffer_, delay_, Random(0)))};
                          },
                      .filter =
                          [this](const sim::Datagram& datagram) {
                            if (delivering_) return true;
                            take(datagram);
                            return false;
                          }}),
      rate_(Rate::bits_per_second(random_.chance(0.5) ? 1e9 : 5e7)),
      buffer_(random_.chance(0.7) ? 10ms : 1ms),
      delay_(10us + random_.up_to(random_.chance(0.8) ? 200us : 5ms)) {}

Address FaultyNetwork::add_node() {
  machine_of_node_.push_back(0);
  addresses_.push_back({fabric_.add_host(*this)});
  return sim::address_of(addresses_.back()[0], kNodePort);
}

void FaultyNetwork::add_addresses(size_t node, size_t count) {
  for (std::vector<sim::HostId>& own = addresses_[node]; own.size() < count;) {
    own.push_back(fabric_.add_host(*this));
    nics_[own.back()] = {own[0], static_cast<NicIndex>(own.size() - 1)};
  }
}

void FaultyNetwork::add_nics(size_t node, sim::Host& machine, bool on_rails) {
  for (const sim::HostId address : addresses_[node]) {
    const NicIndex index = nic_at(address).index;
    const auto has_route = [=, this](sim::HostId to) { return !on_rails || nic_at(to).index == index; };
    const sim::HostId id = machine.add_nic({.has_route = has_route, .listed_as = sim::address_of(address, kNodePort)});
    nics_[id] = {machine.id(), index};
    nics_of_machines_[{machine.id(), index}] = id;
  }
}

std::vector<std::string> FaultyNetwork::address_lists() const {
  std::vector<std::string> lists;
  for (const std::vector<sim::HostId>& own : addresses_) {
    std::string& list = lists.emplace_back();
    for (const sim::HostId id : own) list += (list.empty() ? "" : ",") + to_string(sim::address_of(id, kNodePort));
  }
  return lists;
}

void FaultyNetwork::route_address(size_t node, sim::HostId machine, uint16_t port, bool masquerade,
                                  bool has_many_ports) {
  machine_of_node_[node] = machine;
  machines_[machine] = {node, port, masquerade, has_many_ports && !masquerade};
}

void FaultyNetwork::repair_all(bool keeps_one_path_faulty) {
  is_repaired_ = true;
  std::fill(paths_.begin() + (keeps_one_path_faulty ? 1 : 0), paths_.end(), PathFault());
  packet_faults_ = {};
  cuts_.clear();
}

void FaultyNetwork::take(const sim::Datagram& datagram) {
  const Machine& machine = machines_.at(nic_at(datagram.from).first);
  Packet packet{machine.node, datagram, {datagram.bytes.begin(), datagram.bytes.end()}};
  if (machine.masquerades) {
    packet.envelope.from = addresses_[machine.node][nic_at(datagram.from).index];
    packet.envelope.from_port = kNodePort;
  } else if (nics_of(machine.node) > 1 && packet.bytes[0] == std::byte{kind::kReply}) {
    packet.envelope.from = addresses_[machine.node][nic_at(datagram.from).index];
  }
  if (!kind::is_data(static_cast<uint8_t>(packet.bytes[0])) || random_.chance(0.1)) {
    (recording_.size() < kRecordedPackets ? recording_.emplace_back() : recording_[random_.below(kRecordedPackets)]) =
        packet;
  }
  if (random_.chance(packet_faults_.replay) && !recording_.empty()) replay();
  const PathFault path = fault_on_path_of(datagram);
  if (path.is_dead || datagram.bytes.size() + kIpUdpHeaderSize > path.mtu || random_.chance(packet_faults_.loss))
    return;
  if (random_.chance(packet_faults_.duplicate)) deliver(packet);
  if (random_.chance(packet_faults_.corrupt)) {
    const size_t reach = random_.chance(0.5) ? std::min(sizeof(DataHeader), packet.bytes.size()) : packet.bytes.size();
    packet.bytes[random_.below(reach)] ^= std::byte{1} << random_.below(8);
  }
  if (random_.chance(packet_faults_.truncate)) packet.bytes.resize(random_.below(packet.bytes.size()));
  const Duration delay =
      path.detour + (random_.chance(packet_faults_.delay) ? random_.up_to(packet_faults_.longest_delay) : 0ns);
  if (delay == 0ns) return deliver(std::move(packet));
  queue_.after(delay, [this, packet] { deliver(packet); });
}

PathFault FaultyNetwork::fault_on_path_of(const sim::Datagram& datagram) const {
  const auto first_byte = static_cast<uint8_t>(datagram.bytes[0]);
  const bool is_from_initiator =
      first_byte == kind::kHello || first_byte == kind::kRequest || kind::is_data(first_byte);
  const auto initiator = machines_.find(nic_at(is_from_initiator ? datagram.from : datagram.to).first);
  const bool has_other_paths = initiator != machines_.end() && initiator->second.has_many_ports;
  if (is_repaired_ && !has_other_paths) return {};
  const uint64_t hosts = uint64_t{datagram.from} << 48U | uint64_t{datagram.to} << 32U;
  return paths_[hash_.branch("", hosts | uint64_t{datagram.from_port} << 16U | datagram.to_port).below(kPaths)];
}

void FaultyNetwork::replay() {
  Packet packet = recording_[random_.below(recording_.size())];
  if (random_.chance(0.2)) packet.envelope.to = random_.below(machine_of_node_.size());
  if (random_.chance(0.2)) ++packet.envelope.from_port;
  findings_.reach("packet replayed");
  deliver(std::move(packet));
}

void FaultyNetwork::stop_nic(size_t node, NicIndex nic, bool is_stopped) {
  if (is_stopped) {
    stopped_nics_.try_emplace({node, nic});
  } else if (auto queue = stopped_nics_.extract({node, nic})) {
    for (Packet& packet : queue.mapped()) deliver(std::move(packet));
  }
}

void FaultyNetwork::deliver(Packet packet) {
  const std::pair source(packet.from_node, nic_at(packet.envelope.from).index);
  if (const auto stopped = stopped_nics_.find(source); stopped != stopped_nics_.end()) {
    constexpr size_t kQueueLength = 1000;
    if (stopped->second.size() < kQueueLength) stopped->second.push_back(std::move(packet));
    return;
  }
  const auto exceeds = [&](std::pair<size_t, NicIndex> nic) {
    return nic_limits_.contains(nic) && packet.bytes.size() > nic_limits_.at(nic);
  };
  sim::Datagram& datagram = packet.envelope;
  datagram.bytes = packet.bytes;
  const NicIndex nic = nic_at(datagram.to).index;
  datagram.to = nic_at(datagram.to).first;
  if (datagram.to < machine_of_node_.size()) {
    datagram.to = machine_of_node_[datagram.to];
    if (datagram.to == 0) return;  // The node has yet to start.
    datagram.to_port = machines_.at(datagram.to).port;
  }
  const size_t to_node = machines_.at(datagram.to).node;
  const bool is_cut = cuts_[{packet.from_node, to_node}] > 0 || nic_cuts_[{to_node, nic, false}] > 0 ||
                      nic_cuts_[{source.first, source.second, true}] > 0 || exceeds(source) ||
                      exceeds({to_node, nic}) || (nic > 0 && !nics_of_machines_.contains({datagram.to, nic}));
  findings_.trace("      {} > {}: kind {:#x}, {} bytes{}", datagram.from, datagram.to,
                  packet.bytes.empty() ? 0 : static_cast<int>(packet.bytes[0]), packet.bytes.size(),
                  is_cut ? ", cut" : "");
  if (is_cut) return;
  arrivals_[{packet.from_node, datagram.to}] = queue_.now() + buffer_ + delay_;
  if (nic > 0) datagram.to = nics_of_machines_.at({datagram.to, nic});
  delivering_ = true;
  fabric_.send(datagram);
  delivering_ = false;
}

}  // namespace taketurns::faults
