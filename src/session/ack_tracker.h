#pragma once

#include "wire/frames.h"
#include "wire/replay_window.h"

namespace taketurns {

/// Records which packets a responder has received, and builds the Acks that report them.
class AckTracker {
 public:
  const ReplayWindow& seen() const { return seen_; }

  void add(PacketNumber number);
  /// Records when a packet arrived. If the list is full, this replaces its latest entry.
  void add_timing(PacketNumber number, Time arrived);
  bool has_room_for_timing() const { return timing_count_ < timings_.size(); }
  bool ack_owed() const { return ack_owed_; }

  /// Gives `send` an Ack with the new timings, and then others if the ranges do not fit one.
  void take_acks(Time now, const std::function<void(const Ack&)>& send);
  /// Records a path probe and returns an Ack for it. That Ack may be lost on the probed path, so it does not replace
  /// any Ack that is already owed.
  Ack add_path_probe(PacketNumber number, Time arrived, Time now);

 private:
  struct Timed {
    PacketNumber number;
    Time arrived;
  };
  /// A packet whose range of numbers must appear in the next few Acks.
  struct PendingRange {
    PacketNumber number;
    int acks_left;
  };

  /// Builds an Ack of as many pending ranges below `edge` as fit, highest first, and moves `edge` down past them.
  Ack make_ack(PacketNumber& edge, std::span<const Timed> timings, Time now) const;

  ReplayWindow seen_;
  std::vector<PendingRange> pending_;  // Sorted by packet number.
  PacketNumber next_in_sequence_ = 0;  // The number that would continue the latest arrival's range.
  bool ack_owed_ = false;
  std::array<Timed, Ack::kMaxTimings> timings_;
  size_t timing_count_ = 0;
};

}  // namespace taketurns
