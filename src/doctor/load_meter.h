#pragma once

#include "doctor/link.h"

namespace taketurns::doctor {

/// Measures the latest spell of Fillers at its receiver, by the kernel's arrival times.
class LoadMeter {
 public:
  explicit LoadMeter(const UdpSocket& socket) : socket_(socket) {}

  void add(const Filler& filler, const Incoming& incoming);
  Tally tally(uint32_t spell) const;
  uint32_t socket_drops() const { return socket_.overflows(); }

 private:
  struct Read {
    Time arrived;
    Duration delay;
    Bytes size;
    bool marked = false;
    PacketNumber first = 0;
    PacketNumber last = 0;
  };

  std::optional<Duration> delay_at_first_gaps() const;

  const UdpSocket& socket_;
  uint32_t spell_ = 0;
  uint64_t datagrams_ = 0;
  std::vector<Read> reads_;
};

}  // namespace taketurns::doctor
