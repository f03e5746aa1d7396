#pragma once

#include "control/guard_sample.h"
#include "control/params.h"

namespace taketurns {

/// What a flow keeps in flight beside competing traffic, as a time at its peak rate. Senders on a FIFO link share it in
/// the ratio of what they have in flight, so the claim follows what the others keep in the queue.
///
/// Each `link` is the link's rate as far as the flow knows it, as a part of its peak rate.
class Claim {
 public:
  /// `budget` is that of all the path's queues together.
  Claim(const Params& params, Seconds budget) : params_(params), budget_(budget), buffer_(budget) {}

  Seconds size() const { return size_; }
  bool has_lost() const { return lost_ > Seconds{}; }
  /// So much has been lost that other flows are probably claiming too.
  bool has_flooded() const { return lost_ > params_.flood * first_size_; }
  /// Such a queue is well on its way to the end of the buffer.
  bool fills_buffer(Seconds queue) const { return queue > params_.near_full / 2 * buffer_; }
  /// What the others have in flight when they hold this queue, as a time at the link's rate.
  Seconds in_flight(Seconds queue, const GuardSample& sample) const;

  void on_resume();
  /// Learns the size of the buffer, also while there is no claim.
  void observe(Seconds queue, Seconds mean_queue);
  /// Claims `ratio` times as much as the others have in flight, when they hold the queue `others`. If only a part
  /// of the last claim fitted the buffer, this one begins with that part.
  void begin(double ratio, Seconds others, const GuardSample& sample, double link);
  void end();
  /// Grows with what the others have in flight, as in TCP's slow start.
  void keep_up(const GuardSample& sample, Seconds mean_queue, double link);
  /// `is_short` says that the flow has less than the share that it aims at.
  void follow(const GuardSample& sample, Seconds mean_queue, double link, bool is_short);
  void on_lost(Seconds lost);

 private:
  const Params& params_;
  const Seconds budget_;
  Seconds buffer_;        // The budget, until the path has held more or has overflowed sooner.
  Seconds peak_queue_{};  // Since the flow last resumed.
  Seconds size_{};
  Seconds first_size_{};
  Seconds full_size_{};  // Had nothing ever been lost.
  Seconds lost_{};
  double fit_ = 1;  // The part of its full size with which the last claim ended.
};

}  // namespace taketurns
