// The core's Network on UDP sockets.
#pragma once

#include <bitset>
#include <map>
#include <memory>

#include "os/transport_clock.h"
#include "platform/platform.h"
#include "sockets/egress.h"
#include "sockets/host_nics.h"
#include "sockets/resolver.h"
#include "sockets/source_ports.h"
#include "sockets/zones.h"
#include "taketurns/event_loop.h"

namespace taketurns {

/// Enough for 64 jumbo frames, should an interface be set to merge past 64 KiB. Untouched pages cost nothing.
inline constexpr size_t kMaxReceivedBytes = kMaxBatchDatagrams * 9216;

class SocketNetwork final : public Network {
 public:
  /// `interfaces` is as chosen_interfaces() gives it.
  SocketNetwork(const Address& listen, const PortRange& ports, TransportClock clock,
                const std::vector<std::string>& interfaces = {});

  /// Where the endpoint was asked to listen, with the port that it got.
  Address address() const { return nics_ ? listen_ : socket().address(); }

  /// Returns the listening socket.
  const UdpSocket& socket() const { return ports_.listening(); }
  UdpSocket& socket() { return ports_.listening(); }
  SourcePorts& ports() { return ports_; }
  /// A descriptor that is readable while any other socket is.
  int other_sockets() const { return ports_.others(); }
  /// The next batch, which lasts until the next call. Its time is by the transport's clock.
  std::optional<ReceivedBatch> receive();
  /// As receive(), but skips the listening socket while lanes are reading it.
  std::optional<ReceivedBatch> receive_at_other_ports();
  /// Returns the batch that a lane has read from the listening socket.
  std::optional<ReceivedBatch> finish(UdpSocket::Reading& reading);

  /// Listens again, if the interface of a link-local listening address has been created anew. Returns whether it did,
  /// since socket() must then be watched anew.
  bool follow_own_interface();

  std::span<std::byte> batch_buffer() override { return buffers_->outgoing; }
  Time transmit(PortIndex from, const Rail& to, size_t length, size_t stride) override;
  void set_dscp(int dscp) override { dscp_ = dscp; }
  void transmit_reply(const Rail& to, size_t length, int dscp) override;
  int port_limit() const override { return ports_.limit(); }
  std::string_view port_shortage() const override { return ports_.shortage(); }
  std::optional<uint16_t> number_of(PortIndex port, const Address& peer) override;
  bool needs_other_port(const Address& peer) override;
  void close_port(PortIndex port) override;
  void revisit_port(PortIndex port, size_t among) override;
  std::unique_ptr<Transmitter> make_transmitter() override;
  Bytes mtu_toward(const Rail& peer) override;
  Rate nic_rate_toward(const Rail& peer) override;
  std::span<const NicStatus> nics() const override { return nics_ ? nics_->statuses() : Network::nics(); }
  bool refresh_nics() override { return nics_ && nics_->refresh(); }
  Reach reach_of(Rail& rail) override;
  bool exceeded_mtu() const override { return exceeded_mtu_; }
  std::future<std::vector<Address>> look_up(const std::string& name) override { return resolver_.look_up(name); }
  bool listens_at(const Address& address) const override;
  std::vector<std::string> warnings() const override;
  Bytes receive_capacity() const override { return socket().receive_capacity(); }
  uint32_t overflows() const override { return socket().overflows(); }
  TransmitQueue transmit_queue() override;

 private:
  struct Buffers {
    alignas(64) std::byte outgoing[kMaxBatchBytes];
    alignas(64) std::byte incoming[kMaxReceivedBytes];
  };
  struct LaneBuffer {
    alignas(64) std::byte bytes[kMaxBatchBytes];
  };
  class LaneTransmitter;
  /// How a batch leaves this host.
  struct Departure {
    UdpSocket* socket = nullptr;  // Null if the batch is to be dropped.
    PortIndex port = kListeningPort;
    Address to;
    TxOptions tx;
  };

  Departure depart(PortIndex from, const Rail& rail, int dscp);
  Departure depart_by_nic(PortIndex from, const Rail& rail, int dscp);
  std::shared_ptr<UdpSocket> outlet_toward(const Address& peer, UdpSocket& source, InterfaceIndex named, Time now);
  PortIndex socket_toward(const Address& peer, PortIndex port, Time now);
  Time send(PortIndex from, const Rail& rail, ByteSpan datagrams, size_t stride, int dscp);
  std::optional<ReceivedBatch> completed(std::optional<ReceivedBatch> batch) const;
  std::optional<HostRoute> route_toward(const Rail& peer);

  SourcePorts ports_;
  const Address listen_;
  std::optional<HostNics> nics_;  // With these, the sockets are bound to no address.
  Egress egress_;
  Zones zones_;
  Time move_again_{};
  Resolver resolver_;
  int dscp_ = 0;
  bool exceeded_mtu_ = false;
  TransportClock clock_;
  std::unique_ptr<Buffers> buffers_ = std::make_unique_for_overwrite<Buffers>();
  std::array<std::unique_ptr<LaneBuffer>, kMaxLanes> lane_buffers_;  // Each lane makes its own.
  Bytes in_lanes_;  // Bytes that are prepared for lanes, and may not have reached a socket yet.
  std::bitset<SourcePorts::kMaxSockets> may_hold_unsent_;  // A set bit implies that the socket is open.
  std::map<Address, Rate> nic_rates_;  // Cached by local address, since a driver can take milliseconds to answer.
};

}  // namespace taketurns
