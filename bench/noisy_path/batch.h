// An IPv4 packet, or a batch of them that the kernel has left to be segmented, as a TUN device passes it.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

namespace taketurns::noisy_path {

class Batch {
 public:
  /// Returns null if nothing waits. Anything but IPv4 is skipped.
  static std::shared_ptr<const Batch> read(int device);

  int packets() const { return packets_; }
  /// With its IP header.
  size_t size_of(int packet) const;
  /// The last byte of the destination's address.
  int destination() const { return ip_[19]; }
  /// Writes the packets from `first` up to `end` as one batch, and returns whether the device took it.
  bool write(int device, int first, int end) const;

 private:
  /// The kernel's virtio_net_hdr, whose header is not valid C++.
  struct Offload {
    uint8_t flags, gso_type;
    uint16_t header_size, gso_size, checksum_start, checksum_offset;
  };

  Offload offload_{};
  std::vector<uint8_t> ip_;
  size_t headers_ = 0;  // Each packet repeats this many bytes.
  size_t segment_ = 0;
  int packets_ = 1;
};

}  // namespace taketurns::noisy_path
