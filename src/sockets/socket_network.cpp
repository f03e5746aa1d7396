#include "sockets/socket_network.h"

#include <fmt/format.h>

#include "base/despite_exceptions.h"
#include "wire/packet.h"

namespace taketurns {

class SocketNetwork::LaneTransmitter final : public Transmitter {
 public:
  explicit LaneTransmitter(SocketNetwork& network) : network_(network), clock_(network.clock_) {}

  void prepare(PortIndex from, const Rail& rail, size_t length) override {
    const auto [source, port, to, tx] = network_.depart(from, rail, network_.dscp_);
    if (source == nullptr) return;
    prepared_ = source->prepare(to, tx);
    socket_ = network_.ports_.share(port);
    port_ = port;
    length_ = Bytes(length);
    network_.in_lanes_ += length_;
  }

  std::byte* buffer(LaneIndex lane) override {
    std::unique_ptr<LaneBuffer>& buffer = network_.lane_buffers_[lane];
    if (!buffer) buffer = std::make_unique_for_overwrite<LaneBuffer>();
    return buffer->bytes;
  }

  Time transmit(ByteSpan datagrams, size_t stride, std::atomic<Time>& sent) override {
    const iovec piece{const_cast<std::byte*>(datagrams.data()), datagrams.size()};
    sent.store(clock_.now(), std::memory_order_release);
    if (socket_) socket_->send_prepared(prepared_, {&piece, 1}, stride);
    return clock_.now();
  }

  void finish() noexcept override {
    network_.exceeded_mtu_ = false;
    if (!socket_) return;
    socket_->finish(prepared_);
    network_.exceeded_mtu_ = socket_->exceeded_mtu();
    network_.in_lanes_ -= length_;
    if (network_.ports_.share(port_) == socket_) network_.may_hold_unsent_[port_] = true;
    socket_.reset();
    prepared_.tx.outlet.reset();
  }

 private:
  SocketNetwork& network_;
  const TransportClock clock_;
  std::shared_ptr<UdpSocket> socket_;  // Null if the batch is to be dropped.
  UdpSocket::PreparedSend prepared_;
  PortIndex port_ = kListeningPort;
  Bytes length_;
};

SocketNetwork::SocketNetwork(const Address& listen, const PortRange& ports, TransportClock clock,
                             const std::vector<std::string>& interfaces)
    : ports_(interfaces.empty() ? listen : Address::ipv4(0, listen.port), ports, !interfaces.empty()),
      listen_(listen.with_port(socket().address().port)),
      egress_(interfaces.empty() ? listen : socket().address()),
      clock_(clock) {
  zones_.current(listen, std::chrono::steady_clock::now());
  if (!interfaces.empty()) nics_.emplace(interfaces, listen_, clock.slow_motion());
}

std::unique_ptr<Transmitter> SocketNetwork::make_transmitter() { return std::make_unique<LaneTransmitter>(*this); }

std::optional<ReceivedBatch> SocketNetwork::receive() { return completed(ports_.receive(buffers_->incoming)); }

std::optional<ReceivedBatch> SocketNetwork::receive_at_other_ports() {
  return completed(ports_.receive_at_others(buffers_->incoming));
}

std::optional<ReceivedBatch> SocketNetwork::finish(UdpSocket::Reading& reading) {
  return completed(socket().finish(reading));
}

std::optional<ReceivedBatch> SocketNetwork::completed(std::optional<ReceivedBatch> batch) const {
  if (batch) batch->arrived = clock_.from_real(batch->arrived);
  if (!batch || !nics_) return batch;
  batch->nic = nics_->nic_at({batch->to, 0, batch->from.zone});
  // The socket hears every interface, but sessions begin only on those that were asked for.
  if (batch->nic == kAnyNic && !is_wildcard(listen_) && batch->datagrams[0] == std::byte{kind::kHello})
    batch->datagrams = {};
  return batch;
}

bool SocketNetwork::follow_own_interface() {
  constexpr Duration kRetryDelay = std::chrono::milliseconds(50);
  if (socket().address().zone == 0) return false;
  const Time now = std::chrono::steady_clock::now();
  const Address moved = zones_.current(socket().address(), now);
  if (moved == socket().address() || now < move_again_) return false;
  move_again_ = now + kRetryDelay;
  // It fails until the new interface has the address.
  if (!despite_exceptions([&] { socket().move_to_zone(moved.zone); })) return false;
  for (PortIndex port = 1; port < kMaxPaths; ++port) close_port(port);
  egress_.move_to(moved);
  despite_exceptions([&] { zones_.current(moved, now); });  // This notes its name, for the next time.
  return true;
}

bool SocketNetwork::needs_other_port(const Address& peer) {
  return egress_.routed_source(peer, std::chrono::steady_clock::now()).has_value();
}

PortIndex SocketNetwork::socket_toward(const Address& peer, PortIndex port, Time now) {
  const std::optional<Address> source = port != kListeningPort ? egress_.routed_source(peer, now) : std::nullopt;
  if (!source) return port;
  return ports_.limit() == 1 ? ports_.twin_at(*source) : SourcePorts::routed_twin(port);
}

std::shared_ptr<UdpSocket> SocketNetwork::outlet_toward(const Address& peer, UdpSocket& source, InterfaceIndex named,
                                                        Time now) {
  if (!source.has_backed_up()) return nullptr;
  return source.outlet(named != 0 ? named : egress_.exit_toward(peer, now), peer.is_ipv4());
}

SocketNetwork::Departure SocketNetwork::depart(PortIndex from, const Rail& rail, int dscp) {
  if (nics_) return depart_by_nic(from, rail, dscp);
  const Time now = std::chrono::steady_clock::now();
  const Address to = zones_.current(rail, now);
  from = socket_toward(to, from, now);
  UdpSocket* const source = ports_.find(from);
  if (source == nullptr) return {};
  std::shared_ptr<UdpSocket> outlet = outlet_toward(to, *source, 0, now);
  if (!egress_.admits(outlet ? *outlet : *source, to, now)) return {};
  return {source, from, to, {egress_.interface_toward(to, now), dscp, std::nullopt, std::move(outlet)}};
}

SocketNetwork::Departure SocketNetwork::depart_by_nic(PortIndex from, const Rail& rail, int dscp) {
  const Time now = std::chrono::steady_clock::now();
  Rail to(rail.nic == kAnyNic ? zones_.current(rail, now) : rail.peer(), rail.nic);
  HostNics::Way& way = nics_->way_of(to);
  if (is_link_local(to) && way.interface != 0) to.zone = way.interface;
  UdpSocket* const source = ports_.find(from);
  if (source == nullptr || (rail.nic != kAnyNic && !way.source)) return {};
  std::shared_ptr<UdpSocket> outlet = outlet_toward(to, *source, way.interface, now);
  const double used = (outlet ? *outlet : *source).send_buffer_use(now);
  if (!admits_toward(to, way.source.value_or(Address()), way.interface, used, way.ask_next_hop_again, now)) return {};
  TxOptions tx{way.interface, dscp, way.source ? std::optional(way.source->host) : std::nullopt};
  // A reply must come from the address that the peer wrote to, and a NIC may have several.
  const ReplySources::Host* const written_to = source->reply_source(to);
  if (written_to != nullptr && *written_to != tx.source && nics_->nic_at({*written_to, 0, to.zone}) == rail.nic)
    tx = rail.nic == kAnyNic ? TxOptions{.dscp = dscp} : TxOptions{way.interface, dscp, *written_to};
  tx.outlet = std::move(outlet);
  return {source, from, to.peer(), std::move(tx)};
}

Time SocketNetwork::send(PortIndex from, const Rail& rail, ByteSpan datagrams, size_t stride, int dscp) {
  const auto [source, port, to, tx] = depart(from, rail, dscp);
  exceeded_mtu_ = false;
  if (source == nullptr) return clock_.now();
  // The clock is read first, since on loopback the batch gets its receive timestamp before the call returns.
  const Time sent = clock_.now();
  source->send(to, datagrams, stride, tx);
  exceeded_mtu_ = source->exceeded_mtu();
  may_hold_unsent_[port] = true;
  return sent;
}

Time SocketNetwork::transmit(PortIndex from, const Rail& to, size_t length, size_t stride) {
  return send(from, to, batch_buffer().first(length), stride, dscp_);
}

void SocketNetwork::transmit_reply(const Rail& to, size_t length, int dscp) {
  send(kListeningPort, to, batch_buffer().first(length), length, dscp);
}

std::optional<uint16_t> SocketNetwork::number_of(PortIndex port, const Address& peer) {
  const UdpSocket* const source = ports_.find(socket_toward(peer, port, std::chrono::steady_clock::now()));
  return source != nullptr ? std::optional(source->address().port) : std::nullopt;
}

void SocketNetwork::close_port(PortIndex port) {
  for (const PortIndex each : {port, SourcePorts::routed_twin(port)}) {
    ports_.close(each);
    may_hold_unsent_[each] = false;
  }
}

void SocketNetwork::revisit_port(PortIndex port, size_t among) {
  close_port(port);
  for (const PortIndex each : {port, SourcePorts::routed_twin(port)}) ports_.revisit(each, among);
}

// It takes a system call for each port with data waiting. Those are many only while the NIC holds the sender back.
TransmitQueue SocketNetwork::transmit_queue() {
  Bytes total = in_lanes_;
  Bytes fullest;
  for (PortIndex port = 0; port < SourcePorts::kMaxSockets; ++port) {
    if (!may_hold_unsent_[port]) continue;
    const Bytes unsent = ports_.find(port)->unsent();
    may_hold_unsent_[port] = unsent > Bytes();
    total += unsent;
    fullest = std::max(fullest, unsent);
  }
  // Only half of the buffer counts, because Egress starts to refuse packets beyond that.
  return {.size = total, .capacity = total + socket().send_capacity() * 0.5 - fullest, .measured = clock_.now()};
}

std::optional<HostRoute> SocketNetwork::route_toward(const Rail& peer) {
  const Time now = std::chrono::steady_clock::now();
  const Address to = zones_.current(peer, now);
  if (!nics_) return find_route(to, socket().address(), egress_.interface_toward(to, now));
  const HostNics::Way& way = nics_->way_of({to, peer.nic});
  return find_route(to, way.source.value_or(socket().address()), way.interface);
}

Reach SocketNetwork::reach_of(Rail& rail) {
  if (nics_) {
    const HostNics::Way& way = nics_->way_of(rail);
    if (is_link_local(rail) && way.interface != 0) rail.zone = way.interface;
    return way.reach;
  }
  const Address own = socket().address();
  if (is_link_local(rail) && rail.zone == 0) rail.zone = own.zone;
  const bool has_family =
      own.is_ipv4() == rail.is_ipv4() || local_address(socket().descriptor()).host == Address().host;
  if (!has_family || !route_toward(rail)) return Reach::none;
  const NetlinkSocketUse use = egress_.asking();
  if (is_on_this_host(rail)) return Reach::indirect;
  return is_wildcard(own) ? Reach::direct : std::max(reach_by(rail, own, interface_at(own)), Reach::indirect);
}

bool SocketNetwork::listens_at(const Address& address) const {
  const NetlinkSocketUse use = egress_.asking();
  const Address own = socket().address();
  return address == own || (address.port == own.port && is_wildcard(own) && is_on_this_host(address));
}

std::vector<std::string> SocketNetwork::warnings() const {
  constexpr Bytes kAmpleBuffer{4'000'000};
  std::vector<std::string> all = nics_ ? nics_->warnings() : std::vector<std::string>();
  if (!ports_.shortage().empty()) all.push_back(ports_.shortage());
  if (receive_capacity() >= kAmpleBuffer) return all;
  all.push_back(
      fmt::format("this host grants a socket {} to receive in, which can limit the rate of a fast path. "
                  "To lift that: sysctl -w net.core.rmem_max={size} net.core.wmem_max={size}",
                  to_string(receive_capacity()), fmt::arg("size", UdpSocket::Options().buffer.count())));
  return all;
}

Bytes SocketNetwork::mtu_toward(const Rail& peer) {
  constexpr Bytes kEthernetMtu{1500};
  const std::optional<HostRoute> route = route_toward(peer);
  return route ? route->mtu : kEthernetMtu;
}

Rate SocketNetwork::nic_rate_toward(const Rail& peer) {
  const std::optional<HostRoute> route = route_toward(peer);
  if (!route || route->source.host == peer.host) return kUnknownNicRate;  // Traffic within a host crosses no NIC.
  if (nics_) return nics_->rate_of(nics_->nic_at(route->source));
  if (const auto known = nic_rates_.find(route->source); known != nic_rates_.end()) return known->second;
  const NetlinkSocketUse use = egress_.asking();
  const Rate rate = nic_rate_at(route->source) * clock_.slow_motion();
  if (!use.has_failed()) nic_rates_[route->source] = rate;
  return rate;
}

}  // namespace taketurns
