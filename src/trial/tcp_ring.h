#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "os/descriptor.h"
#include "taketurns/units.h"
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
  /// `hosts` has their names, by rank. A sum fails once a link has moved nothing for `patience`.
  TcpRing(std::vector<TcpLink> links, int rank, const std::vector<std::string>& hosts, Duration patience = kForever);

  void all_reduce(std::span<uint32_t> numbers) override;
  /// It closes nothing, or the neighbours could not tell that from a fault of their own connections.
  void abort() override { is_aborted_ = true; }

 private:
  void reduce_part(size_t link, std::span<uint32_t> numbers);

  std::vector<TcpLink> links_;
  std::vector<std::vector<uint32_t>> arrivals_;  // By link.
  size_t rank_;
  size_t hosts_;
  Duration patience_;
  std::string previous_;
  std::string cannot_send_;
  std::string cannot_receive_;
  std::atomic<bool> is_aborted_ = false;
};

}  // namespace taketurns::trial
