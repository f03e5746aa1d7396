#pragma once

#include <optional>

#include "control/law_view.h"

namespace taketurns {

/// The test for a delay that Taketurns flows do not cause.
///
/// No Taketurns flow lets a queue stand for longer than a period. It then aims at none, and goes on doing so until it
/// sees the queue short, or for another whole period. By then every other flow has come due as well, whatever its
/// phase, so what is left is not theirs. They all see the queue short at once, and so are in step from then on.
class Drain {
 public:
  /// How the flow stands toward its neighbours.
  struct Stance {
    bool competes = false;         ///< It then drains less often, and less patiently.
    bool is_among_claims = false;  ///< Other flows compete too, and they can empty the queue only together.
    bool is_calm = true;           ///< It has lately lost nothing.
    double trust = 0;  ///< From 0 to 1. It waits so much longer for neighbours that have drained with it before.
  };

  struct Result {
    bool is_held = false;   ///< The queue has outlasted the drain.
    bool was_slow = false;  ///< It fell no faster than if only this flow had yielded.
    Seconds residue{};      ///< The least of the queue.
  };

  /// It is the same for all flows on a link, or longer for one that has measured less of its rate.
  static Seconds period(const LawView& law);
  /// A shorter one needs no drain.
  static Seconds short_queue(const LawView& law);

  /// The period goes on after a pause of so many, or short bursts would never drain.
  void on_resume(double paused);
  /// Ends any drain, and begins a period.
  void end(Time now);
  /// Returns a result when a drain has shown something.
  std::optional<Result> on_timing(const LawView& law, const Stance& stance);

  bool is_draining() const { return is_draining_; }
  /// Flows that are in step would have emptied the queue by now.
  bool is_overdue() const;
  /// The flow is about to blame others for the queue, so it must be sure that it holds none itself.
  bool is_strict() const;
  /// The part of its recent rate that the flow keeps in the drain, so that waiting for the others costs it little.
  double kept() const;
  /// A batch that was sent then met a short queue only because of the last drain.
  bool is_refilling(Time sent, Seconds trip) const { return ended_ > sent - to_duration(3 * trip); }

 private:
  Seconds own_period(const LawView& law) const;
  void wait(const LawView& law);
  bool goes_on(const LawView& law);
  std::optional<Result> conclude(const LawView& law);
  bool is_of_trunks(const LawView& law) const;
  bool has_only_moved(const LawView& law) const;
  bool is_proof(const LawView& law) const;
  double patience(const LawView& law) const;

  Stance stance_;
  double phase_ = 0;            // The periods for which the queue has stood, or the drain has lasted.
  double height_ = 1;           // The queue over the longest that is usual, or 1.
  Seconds top_{};               // The longest queue since it was short.
  Seconds top_trip_{};          // The longest round trip since then.
  double stood_both_ways_ = 0;  // In round trips.
  bool has_just_missed_ = false;
  bool is_draining_ = false;
  Time ended_ = Time::min();

  // Of the latest drain.
  bool is_due_ = false;  // The flow has not only followed a fall.
  double trips_ = 0;
  double falling_trips_ = 0;  // In the last half of the fall.
  Seconds least_{};
  Seconds trip_fall_{};
  Seconds step_from_{};  // The queue's top, or its latest step down from there.
  bool has_fallen_ = false;
  Time waits_from_;  // All flows should have been draining since then.
  Time emptied_;
};

}  // namespace taketurns
