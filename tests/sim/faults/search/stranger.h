#pragma once

#include "faults/search/node.h"

namespace taketurns::faults {

/// A worker of the same job, which receives durable streams of the same names from a sender of its own. It must never
/// be handed a message of the trial's streams.
class Stranger {
 public:
  Stranger(World& world, Random random);
  ~Stranger() { host_.kill(); }

  /// Whether the stream's sender has saved its receiver's identity. One that has not can only go by the address.
  void take_address_of(size_t node);

 private:
  World& world_;
  std::unique_ptr<Crypto> crypto_;
  sim::Host host_;
};

}  // namespace taketurns::faults
