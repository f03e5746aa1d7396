#pragma once

#include <atomic>

#include "harness.h"
#include "sockets/udp_socket.h"

namespace taketurns::bench {

/// The limit for any transport on UDP sockets: two ends that exchange batches with no protocol. Each sees in shared
/// memory how much the other has read, so that nothing is lost or acknowledged.
class BareUdpPair {
 public:
  /// With `is_sealed`, each datagram goes through the transport's cipher.
  BareUdpPair(int mtu, bool is_sealed);

  /// Each of the ends 0 and 1 calls this, in any process that was forked later.
  void exchange(size_t end, ByteSpan source, std::span<std::byte> target);

 private:
  struct alignas(64) Count {
    std::atomic<size_t> batches;
  };

  const size_t stride_;
  const bool is_sealed_;
  std::array<UdpSocket, 2> sockets_;
  std::shared_ptr<Count[]> read_ = make_shared_memory<Count>(2);
  size_t sent_ = 0;
};

}  // namespace taketurns::bench
