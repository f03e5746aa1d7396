#pragma once

#include <vector>

#include "os/descriptor.h"
#include "trial/job_transport.h"

namespace taketurns::trial {

/// Two connected sockets that do not block.
struct TcpLink {
  Descriptor from_previous;
  Descriptor to_next;
};

/// A ring over the kernel's TCP. Each number is passed on as soon as it has come, so no step waits for the one before
/// to end. Each link carries a part of the numbers, and has a thread of its own.
class TcpRing final : public JobTransport {
 public:
  TcpRing(std::vector<TcpLink> links, int rank, int hosts);

  void all_reduce(std::span<uint32_t> numbers) override;
  void abort() override;

 private:
  void reduce_part(size_t link, std::span<uint32_t> numbers);

  std::vector<TcpLink> links_;
  std::vector<std::vector<uint32_t>> arrivals_;  // By link.
  size_t rank_;
  size_t hosts_;
};

}  // namespace taketurns::trial
