#pragma once

#include <cstdint>

namespace taketurns {

/// The part of the buffer that a starved flow takes whatever the delay. Queues and windows are in queue budgets.
class Claim {
 public:
  enum class Kind : uint8_t {
    none,
    /// Only what lifts the queue to a roll call, and no more, since a stranger that lost packets would fall silent too.
    question,
    /// Its share beside a stranger.
    share
  };

  Claim();

  Kind kind() const { return kind_; }
  double window() const;

  /// `room` is by how much the queue is below near full.
  void ask(double room);
  void take_share(double room);
  void withdraw() { kind_ = Kind::none; }

  /// A new burst begins.
  void on_burst();
  /// For each sample of the queue outside a roll call.
  void follow(double queue, double room, double round_trips);
  void on_lost(double size);

 private:
  Kind kind_ = Kind::none;
  double question_ = 0;
  double share_;  // Kept from burst to burst.
};

}  // namespace taketurns
