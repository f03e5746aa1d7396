// Kernel TCP between two doctors, as the traffic that a class must be kept apart from. It carries only zeros.
#pragma once

#include <thread>
#include <vector>

#include "os/descriptor.h"
#include "taketurns/address.h"
#include "taketurns/settings.h"

namespace taketurns::doctor {

/// Discards what one host sends, until it is destroyed. Connections from other hosts are closed unread.
class TcpSink {
 public:
  /// Throws Error(system) if it cannot listen at `local`.
  TcpSink(const Address& local, const Address& peer);

 private:
  Descriptor listener_;
  std::vector<std::jthread> threads_;
};

/// Sends to a TcpSink as fast as Reno may, until it is destroyed.
class TcpSource {
 public:
  /// Its ports lie in the range, if there is one, since a firewall may pass no others.
  TcpSource(const Address& local, const PortRange& ports, const Address& peer);

  /// Whether any connection has been made.
  bool is_sending() const { return is_sending_; }

 private:
  std::atomic<bool> is_sending_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace taketurns::doctor
