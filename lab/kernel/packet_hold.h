// Holds packets in the kernel as they leave a switch for its workers, until they are released or dropped. It uses
// netfilter's NFQUEUE, and copies only their headers.
#pragma once

#include <span>
#include <vector>

#include "kernel/network_namespace.h"
#include "sockets/arrival_clock.h"

namespace taketurns::kernel {

/// A UDP or TCP packet, or a GSO batch of them.
struct HeldBatch {
  uint32_t id = 0;
  Time arrived;  ///< By the kernel's timestamp, in real time.
  uint32_t target_address = 0;
  uint16_t source_port = 0;
  uint16_t target_port = 0;
  int dscp = 0;
  Bytes headers;  ///< Those of each packet, from IP on.
  Bytes payload;  ///< That of all its packets.
};

/// Makes the namespace's packets for these interfaces wait for a PacketHold. Without one, they are dropped.
void hold_packets_for(const NetworkNamespace& space, std::span<const std::string> interfaces);

/// No call blocks. All throw Error(system).
class PacketHold {
 public:
  static constexpr size_t kBatchesAtOnce = 16;

  explicit PacketHold(const NetworkNamespace& space);

  /// It is readable while take() has something to return.
  int descriptor() const { return socket_.get(); }
  /// Up to kBatchesAtOnce of the batches that have come since the last call. They last until the next.
  std::span<const HeldBatch> take();
  /// Releases or drops a batch, by the next flush() at the latest.
  void decide(uint32_t id, bool passes);
  /// The kernel forwards and delivers the released batches within this call.
  void flush();
  /// How many batches the kernel has dropped because they were not taken in time.
  uint64_t overflows() const { return overflows_; }

 private:
  void add_request(int type, const auto&... attributes);
  void add_batch(std::span<const std::byte> message);

  Descriptor stamped_;  // The kernel timestamps packets only while some socket asks for that.
  Descriptor socket_;
  ArrivalClock clock_;
  std::vector<std::byte> requests_;
  std::vector<HeldBatch> taken_;
  uint32_t next_id_ = 1;
  uint64_t overflows_ = 0;
};

}  // namespace taketurns::kernel
