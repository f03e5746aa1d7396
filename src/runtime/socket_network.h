// The core's Network on a UDP socket.
#pragma once

#include <map>
#include <memory>

#include "protocol/platform.h"
#include "runtime/page_pool.h"
#include "runtime/transport_clock.h"
#include "runtime/udp_socket.h"

namespace taketurns {

class SocketNetwork final : public Network {
 public:
  SocketNetwork(const Address& listen, TransportClock clock) : socket_(listen), clock_(clock) {}

  const UdpSocket& socket() const { return socket_; }
  UdpSocket& socket() { return socket_; }
  /// The next batch, which lasts until the next call. Its time is by the transport's clock.
  std::optional<ReceivedBatch> receive();

  std::span<std::byte> batch_buffer() override { return buffers_->outgoing; }
  Time transmit(const Address& to, size_t length, size_t stride) override;
  std::byte* lend_buffer() override;
  Time transmit_lent(const Address& to, ByteSpan datagrams, size_t stride) override;
  void give_back(std::byte* buffer) override { pool_.give_back(buffer); }
  Bytes mtu_toward(const Address& peer) override;
  Rate nic_rate_toward(const Address& peer) override;
  Bytes receive_capacity() const override { return socket_.receive_capacity(); }

 private:
  struct Buffers {
    alignas(64) std::byte outgoing[kMaxBatchBytes];
    // Enough for 64 jumbo frames, should an interface be set to merge past 64 KiB. Untouched pages cost nothing.
    alignas(64) std::byte incoming[kMaxBatchDatagrams * 9216];
  };

  UdpSocket socket_;
  TransportClock clock_;
  std::unique_ptr<Buffers> buffers_ = std::make_unique_for_overwrite<Buffers>();
  PagePool pool_;
  std::map<Address, Rate> nic_rates_;  // By local address. A driver can take milliseconds to answer.
};

}  // namespace taketurns
