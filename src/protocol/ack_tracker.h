#pragma once

#include "protocol/frames.h"
#include "protocol/replay_window.h"

namespace taketurns {

/// What a responder has received, and the Acks that say so.
class AckTracker {
 public:
  const ReplayWindow& seen() const { return seen_; }

  void add(PacketNumber number);
  /// Without room, it takes the place of the latest.
  void add_timing(PacketNumber number, Time arrived);
  bool has_room_for_timing() const { return timing_count_ < timings_.size(); }
  bool ack_owed() const { return ack_owed_; }

  /// Gives `send` an Ack with the new timings, and then others if the ranges do not fit one.
  void take_acks(Time now, const std::function<void(const Ack&)>& send);
  /// Adds a path probe, and makes its Ack. That may be lost with its port, so what was owed before is still owed.
  Ack add_path_probe(PacketNumber number, Time arrived, Time now);

 private:
  struct Timed {
    PacketNumber number;
    Time arrived;
  };
  /// A packet of a range that the next few Acks name.
  struct PendingRange {
    PacketNumber number;
    int acks_left;
  };

  /// Names the highest range below `edge` that has news, and as many more as fit. Moves `edge` down past them.
  Ack make_ack(PacketNumber& edge, std::span<const Timed> timings, Time now) const;

  ReplayWindow seen_;
  std::vector<PendingRange> pending_;  // In order of number.
  PacketNumber next_in_sequence_ = 0;  // One past the latest arrival.
  bool ack_owed_ = false;
  std::array<Timed, Ack::kMaxTimings> timings_;
  size_t timing_count_ = 0;
};

}  // namespace taketurns
