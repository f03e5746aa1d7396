#pragma once

#include <cstdint>
#include <span>

namespace taketurns::trial {

/// One job's way to sum numbers over all the hosts.
class JobTransport {
 public:
  virtual ~JobTransport() = default;

  /// The count must be a multiple of the number of hosts. Throws Error.
  virtual void all_reduce(std::span<uint32_t> numbers) = 0;
  /// Makes all_reduce() throw from now on. Any thread may call it.
  virtual void abort() = 0;
};

}  // namespace taketurns::trial
