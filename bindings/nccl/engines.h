#pragma once

#include <deque>

#include "engine/shards.h"
#include "nccl/engine.h"

namespace taketurns::nccl {

/// A process's endpoint on all its devices, with an engine for each shard. All channels and communicators share it, so
/// their traffic is one burst.
class Engines {
 public:
  Engines(const Config& config);
  Engines(const Engines&) = delete;
  /// Calls drain() first.
  ~Engines();

  /// Returns the engine for a new connection. Receivers take the even shards by turns, and senders the odd ones. NCCL
  /// opens together the connections that it will use together, such as a ring's, so that spreads those evenly.
  Engine& next(bool is_sender);
  /// As Transport::set_computing().
  void set_computing(bool is_computing);
  Detector& detector() { return *detector_; }
  /// Waits until no connection is lingering. Those that are still open take it that the process is exiting.
  void drain();

 private:
  const Config config_;
  const KeyNonce nonce_ = KeyNonce::draw();
  std::optional<Detector> detector_;
  std::mutex mutex_;  // It guards the next two.
  std::deque<Engine> engines_;
  std::array<size_t, 2> opened_{};  // Receivers and senders.
  Shards shards_;                   // Their threads use the detector and the engines, so they stop first.
};

}  // namespace taketurns::nccl
