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
  return sim::address_of(fabric_.add_host(*this), kNodePort);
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
  const Machine& machine = machines_.at(datagram.from);
  Packet packet{machine.node, datagram, {datagram.bytes.begin(), datagram.bytes.end()}};
  if (machine.masquerades) {
    packet.envelope.from = machine.node;
    packet.envelope.from_port = kNodePort;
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
  const auto initiator = machines_.find(is_from_initiator ? datagram.from : datagram.to);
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

void FaultyNetwork::deliver(Packet packet) {
  sim::Datagram& datagram = packet.envelope;
  datagram.bytes = packet.bytes;
  if (datagram.to < machine_of_node_.size()) {
    datagram.to = machine_of_node_[datagram.to];
    if (datagram.to == 0) return;  // The node has yet to start.
    datagram.to_port = machines_.at(datagram.to).port;
  }
  const bool is_cut = cuts_[{packet.from_node, machines_.at(datagram.to).node}] > 0;
  findings_.trace("      {} > {}: kind {:#x}, {} bytes{}", datagram.from, datagram.to,
                  packet.bytes.empty() ? 0 : static_cast<int>(packet.bytes[0]), packet.bytes.size(),
                  is_cut ? ", cut" : "");
  if (is_cut) return;
  arrivals_[{packet.from_node, datagram.to}] = queue_.now() + buffer_ + delay_;
  delivering_ = true;
  fabric_.send(datagram);
  delivering_ = false;
}

}  // namespace taketurns::faults
