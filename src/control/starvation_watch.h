#pragma once

#include <algorithm>

#include "control/guard_sample.h"
#include "control/params.h"

namespace taketurns {

/// Measures how long a flow has starved behind a queue that looks like that of a loss-based sender, such as CUBIC.
///
/// Such a sender's window only grows until the buffer overflows. So its queue is high and does not fall, or, in a
/// shallow buffer, it is a quick sawtooth that is nearly full on average. The queue of Taketurns flows is usually
/// short, and it falls whenever one of their bursts ends.
class StarvationWatch {
 public:
  struct Beliefs {
    bool knows_rate = false;           ///< If not, the flow cannot tell what share it is getting.
    bool suspects_competitor = false;  ///< Its queue falls after each overflow, so only a deep dip counts.
    Seconds trusted_queue{};           ///< Taketurns flows on this path may hold this much.
  };

  /// `trunks` is the number of links between routers on the path, each of which may hold a queue.
  StarvationWatch(const Params& params, Seconds queue_budget, int trunks)
      : params_(params), trunks_(trunks), budget_(trunks * queue_budget), buffer_(budget_) {}

  Seconds starved_for() const { return starved_for_; }
  /// A queue above this is longer than Taketurns flows usually hold.
  Seconds high_queue(const GuardSample& sample) const;
  Seconds buffer() const { return buffer_; }
  Seconds near_full() const { return params_.near_full * buffer_; }
  /// The mean over a time that smooths the others' bunches.
  Seconds slow_queue() const { return slow_queue_; }
  /// The buffer is nearly full on average, or often fuller than that, however deep the queue dips in between.
  bool is_sawtooth() const { return long_queue_ > near_full() || full_part_ > params_.sawtooth_part; }
  /// The burst spans many teeth.
  bool is_shallow(const GuardSample& sample) const { return params_.sawtooth_trips * buffer_ < sample.solo_time; }

  void on_resume();
  void on_sample(const GuardSample& sample, Beliefs beliefs);
  /// The flow's own claim has overflowed the buffer, which may be smaller than the queue budget says.
  void on_overflow() { buffer_ = std::min(budget_, peak_sample_); }
  /// The wait is explained, so it starts again.
  void restart() { starved_for_ = {}; }

 private:
  const Params& params_;
  const int trunks_;
  const Seconds budget_;  // Of all the path's queues together.
  Seconds buffer_;        // The same, or less if the path has overflowed sooner.

  Seconds slow_queue_{};
  Seconds long_queue_{};      // The mean over several teeth of a sawtooth.
  Seconds peak_since_dip_{};  // Of slow_queue_.
  Seconds peak_sample_{};     // Since the flow last resumed.
  Seconds starved_for_{};
  double full_part_ = 0;  // The part of the time for which the queue was above what a loss leaves of a full one.
};

}  // namespace taketurns
