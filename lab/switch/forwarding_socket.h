#pragma once

#include "sockets/udp_socket.h"

namespace taketurns {

/// What send() takes, and the address of this host to send it from.
struct OutgoingBatch {
  ReplySources::Host source;
  Address to;
  std::span<const iovec> pieces;
  size_t stride = 0;
  int routers = 0;  ///< By how many to lower its hop limit.
};

/// The software switch's socket, which moves many peers' batches in each system call.
class ForwardingSocket : public UdpSocket {
 public:
  /// Batches in one system call.
  static constexpr size_t kMaxAtOnce = 16;

  using UdpSocket::UdpSocket;

  /// Sends each batch from its own address of this host. Returns false if the kernel refused any.
  bool send_many(std::span<const OutgoingBatch> batches);
  /// Reads the waiting batches into `batches`, with kReceiveBufferSize of `buffer` for each. Returns those filled.
  std::span<ReceivedBatch> receive_many(std::span<std::byte> buffer, std::span<ReceivedBatch> batches);
  /// Batches that the kernel has dropped because the receive buffer was full.
  uint64_t overflows() const;
};

}  // namespace taketurns
