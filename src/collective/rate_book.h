// The rate that each call is planned for. journal/measured-rates.md has the reasons.
#pragma once

#include <map>
#include <vector>

#include "plan/plan.h"
#include "plan/topology.h"

namespace taketurns::collective {

/// Finds how fast this rank's NIC carried one call's chunks, without the time in which they only travelled.
class SendTimer {
 public:
  /// `part` is this rank's part of what the NIC carries.
  void restart(double part);
  void on_acknowledged(size_t size, Time queued, Time now, Duration round_trip);
  /// The greater of the last call's rate and this one's so far, since a root holds its result before it has sent any.
  uint32_t megabits() { return std::max(last_megabits_, present_megabits()); }

 private:
  /// A chunk, and the time in which it may have been leaving.
  struct Span {
    Time begin;
    Time end;
    size_t size;
  };

  uint32_t present_megabits();
  uint32_t megabits_of(std::span<const Span> spans) const;

  std::vector<Span> spans_;
  double part_ = 1;
  Time last_{};
  uint32_t last_megabits_ = 0;
};

/// Some calls are timed, and their closing tokens give every rank the greatest rate that any has seen. That takes
/// effect with the next timed call of about the same size, which waits for it. So a call's rate depends only on its
/// place in the program, and ranks agree on it however many calls they have in flight.
class RateBook {
 public:
  /// Stands for the rate of a barrier that has passed without all its tokens, as it does only in a group that ends.
  static constexpr uint32_t kNotAgreed = UINT32_MAX;

  bool is_ready_for(const Signature& call) const;
  /// Gives the plan its rate, unless it has one. Returns a timer if the call must be timed, and then reported to
  /// on_timed().
  SendTimer* enter(Plan& plan, const Topology& topology);
  void on_timed(const Signature& call, uint32_t megabits);

 private:
  struct Entry {
    uint64_t calls = 0;
    uint32_t in_use = 0;
    uint32_t latest = 0;
    bool is_being_timed = false;
    SendTimer timer;
  };

  std::map<uint64_t, Entry> entries_;  // By the bit width of the size.
};

}  // namespace taketurns::collective
