#pragma once

#include "control/guard_sample.h"
#include "control/params.h"

namespace taketurns {

/// Makes the Taketurns flows on a link empty its queue together, every few milliseconds. A queue that does not empty
/// therefore holds other traffic.
///
/// In a drain, a flow keeps only enough in flight for an empty path, so the link stays busy and the shares stay as they
/// are. The flows need no signal but the queue. Each counts its period from when it last saw the queue empty, which all
/// saw at once. A flow that has lost that rhythm, or has just begun, joins in when it sees the queue fall.
class DrainCycle {
 public:
  enum class Outcome : uint8_t {
    none,
    emptied,
    thinned,  ///< Some senders gave way and others did not, as when a burst has just begun.
    held,
  };

  /// `trunks` is the number of links between routers on the path.
  DrainCycle(const Params& params, int trunks) : params_(params), trunks_(trunks) {}

  bool is_draining() const { return stage_ == Stage::falling || stage_ == Stage::empty; }
  /// The drain has succeeded, and goes on for a moment so that the slowest flows see that too.
  bool is_empty() const { return stage_ == Stage::empty; }
  /// The queue is shorter than the flows' bids would make it, so the law must not follow it.
  bool distorts_queue() const { return stage_ != Stage::standing; }
  /// The time between drains, of a flow that has no claim.
  Seconds period() const { return period_; }
  int trunks() const { return trunks_; }
  /// How many queues the flow may be meeting. One that keeps overflowing outweighs the rest.
  int queues(Time now) const;
  /// The mean over about half a round trip.
  Seconds mean_queue() const { return mean_queue_; }
  /// These two are of the latest drain.
  Seconds entry_queue() const { return entry_queue_; }
  Seconds least_queue() const { return least_queue_; }
  /// In the latest drain, the queue was so short that it held no competing traffic.
  bool has_proof(const GuardSample& sample) const { return is_proof(least_queue_, sample); }

  /// The queue is then only watched.
  void disable() { is_enabled_ = false; }
  void on_resume();
  /// Another burst follows the last without a pause. A drain begins afresh, since the flow has not watched all of it.
  void on_burst() { was_interrupted_ = true; }
  /// A flow that `is_claiming` buffer space drains less often, since each drain costs it its share for a while.
  Outcome on_sample(const GuardSample& sample, bool is_claiming);
  /// Begins a drain after heavy loss. Claims that flood a buffer together then drain it together.
  void on_flood(const GuardSample& sample);
  /// For an overflow, at most once in a period.
  void on_overflow(Time now);
  /// The flow is about to lift the queue, which ends any drain.
  void refill(const GuardSample& sample);
  /// The next drain of a claim comes after at most this part of the usual time.
  void hasten(double part) { claim_phase_ = std::max(claim_phase_, 1 - part); }

 private:
  enum class Stage : uint8_t { standing, falling, empty, refilling };

  void enter(Stage stage, const GuardSample& sample);
  void begin(const GuardSample& sample);
  bool counts_as_empty(const GuardSample& sample, bool is_claiming) const;
  bool has_emptied_late(const GuardSample& sample) const;
  bool is_proof(Seconds queue, const GuardSample& sample) const;
  bool keeps_overflowing(Time now) const;
  bool is_futile(const GuardSample& sample) const;
  bool has_fallen(const GuardSample& sample, bool is_claiming) const;
  void stand(const GuardSample& sample, bool is_claiming);
  Outcome fall(const GuardSample& sample, bool is_claiming);
  bool has_waited(const GuardSample& sample, bool is_claiming) const;

  const Params& params_;
  const int trunks_;
  bool is_enabled_ = true;
  Stage stage_ = Stage::standing;
  Time entered_;
  double overflows_ = 0;  // Their count, which fades.
  Time last_overflow_;
  Time overflowed_ = Time::min();  // When that count was last high.
  Seconds period_{};
  double phase_ = 0;           // In periods, since the queue was empty or a drain was due.
  double claim_phase_ = 0;     // The same while claiming. It lasts through pauses, or short bursts would never drain.
  bool is_in_rhythm_ = false;  // The phase counts from an empty queue.
  Seconds mean_queue_{};
  Seconds last_queue_{};
  Seconds scatter_{};  // The mean difference between successive samples.
  Seconds peak_{};     // Of that mean, since the last drain.

  // Of the latest drain.
  Seconds entry_queue_{};
  Seconds least_queue_{};
  Seconds fallen_to_{};  // The queue at its latest step down,
  Time fell_;            // and when that was.
  bool is_due_ = false;  // The period has asked for it, and not only a fall.
  bool has_failed_ = false;
  bool follows_flood_ = false;
  bool was_interrupted_ = false;
};

}  // namespace taketurns
