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
  bool has_flooded() const { return lost_ > params_.flood * full_size_; }

  void on_resume();
  /// Learns the size of the buffer, also while there is no claim.
  void observe(Seconds queue, Seconds mean_queue);
  /// Claims `ratio` times as much as the others have in flight, when they hold the queue `others`.
  void begin(double ratio, Seconds others, const GuardSample& sample, double link);
  void end() { size_ = full_size_ = lost_ = {}; }
  /// `is_short` says that the flow has less than the share that it aims at.
  void follow(const GuardSample& sample, Seconds mean_queue, double link, bool is_short);
  void on_lost(Seconds lost);

 private:
  Seconds in_flight(Seconds queue, const GuardSample& sample) const;

  const Params& params_;
  const Seconds budget_;
  Seconds buffer_;        // The budget, until the path has held more or has overflowed sooner.
  Seconds peak_queue_{};  // Since the flow last resumed.
  Seconds size_{};
  Seconds full_size_{};  // Before any loss.
  Seconds lost_{};
};

}  // namespace taketurns
