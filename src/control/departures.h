#pragma once

#include "base/ring.h"

namespace taketurns {

/// Follows when a flow's bytes leave the queue, from its pace and the delays that they met. The rate at which they do
/// is the flow's share. Times are in seconds since the last restart, sizes in bytes and rates in bytes a second.
///
/// It counts the pace, and not what was sent, so late timers cost a flow nothing. While the flow has nothing to send,
/// its share stays as it is.
class Departures {
 public:
  void restart();
  bool has_started() const { return !paced_.empty(); }
  /// The flow has had this pace since the last call.
  void on_pace(double now, double pace);
  /// These bytes will never leave. A negative size takes that back.
  void on_lost(double size) { lost_ += size; }

  struct Batch {
    double sent = 0;
    double since_last = 0;
    double size = 0;
    double queue = 0;
  };

  /// Returns the bytes before a timed batch. A probe has no size. The host's timers may be off by `slack` bytes.
  double on_batch(const Batch& batch, double share, double slack);
  /// The first batch that is timed. Until the next, the flow is taken to have `share`.
  void begin(double sent, double queue, double trip, double share, double lag);
  void add(double sent, double queue, double trip, double gain);
  double latest() const { return latest_; }

  double share(double lag) const;
  /// The queue that the next packet will meet, if all flows have changed their pace as this one has.
  double predicted_queue(double share) const;

 private:
  /// A time, and the integral of the pace up to it.
  struct Point {
    double time = 0;
    double bytes = 0;
    double early = 0;  ///< Those of the bytes that were ahead of the pace.

    void follow(const Point& other, double gain) {
      time += gain * (other.time - time);
      bytes += gain * (other.bytes - bytes);
      early += gain * (other.early - early);
    }
  };

  double paced_until(double time) const;
  Point departure(double sent, double queue, double trip);

  Ring<Point> paced_;  // At each change of the pace.
  Point departed_;     // The smoothed departures,
  Point earlier_;      // and those smoothed again. The slope between the two is the share.
  Batch last_;
  double early_ = 0;  // By how many bytes that batch was ahead of the pace.
  double size_ = 0;   // Of the last that was no probe,
  double used_ = 0;   // and the pace's integral at its end.
  double latest_ = 0;
  double lost_ = 0;  // Or never sent.
};

}  // namespace taketurns
