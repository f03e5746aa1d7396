#pragma once

#include "base/ring.h"
#include "control/params.h"
#include "control/path_delay.h"

namespace taketurns {

/// The least of a delay's recent samples. Times are in seconds.
class RecentLeast {
 public:
  struct Mark {
    double at = 0;
    double delay = 0;
    Time sent;
  };

  void clear() { marks_.clear(); }
  /// Returns the least of the marks within `span` of this one.
  Mark add(const Mark& mark, double span);

 private:
  Ring<Mark> marks_;  // Their delays rise.
};

/// Separates a path's queue from the delays that hosts, tunnels and hypervisors add. Times are in seconds.
///
/// It has two measures of that noise. Batches that arrive faster than a link can carry them were held after it, which
/// is exact, but shows only near the link's rate. A spike above one delay before it and one after it shows alike at
/// any rate, but a real queue's quickest swings add to it.
class PathNoise {
 public:
  explicit PathNoise(const Params& params) : params_(params) {}

  void on_resume(Bytes packet = kUsualPacket);
  /// `delay` is the sample's queueing, less the time of the batches themselves. `link` is the most that the link's rate
  /// may be, and `rate` the flow's best, both in bytes a second. `bytes` is what the flow had sent before the batch.
  void on_sample(const PathEstimate& path, double delay, double link, double rate, double trip, double bytes = 0);

  double mean() const;
  /// What a quiet link cannot have. It leaves out a host's short stalls too.
  double excess() const;
  /// By how much the delay swings, with what a quiet link's own packets add.
  double swing() const;
  /// The same as far as stalls confirm it, which only hosts cause.
  double confirmed_swing() const;
  double queue() const;
  /// From 0 to 1, how surely the flow's packets take several paths with queues of their own.
  double hashed() const;
  /// When the batch that met that queue was sent.
  Time sent() const { return least_.sent; }
  double round_trip() const { return round_trip_ + mean(); }

 private:
  struct Sample {
    Time sent;
    double delay = 0;
    double time = 0;  ///< For which it stands.
    double bytes = 0;
  };

  void measure_spikes(const Sample& latest, Duration span, double rate);
  void measure_packet_time(const PathEstimate& path, double rate);
  double quiet_swing() const;
  void measure_stalls(const PathEstimate& path, double link);

  const Params& params_;
  double swing_in_packets_ = 0;
  double clock_ = 0;  // It stands still in a stall, and hardly moves while the batches that were held arrive.
  Time last_sent_;
  double last_delay_ = 0;
  RecentLeast queues_;
  RecentLeast trips_;
  RecentLeast::Mark least_;
  double round_trip_ = 0;

  Ring<Sample> recent_;
  double samples_ = 50;
  double overtaken_ = 0;  // The part of the samples that later ones overtook.
  double swing_ = 0;
  double packet_time_ = 0;   // On the link, at most,
  double least_gap_ = 1e-3;  // and the same by the arrivals alone.
  double swing_measured_for_ = 0;
  double swing_bound_ = 0;  // By all samples, however far apart.
  double bound_measured_for_ = 0;
  double stall_ = 0;
  double stall_measured_for_ = 0;
  Duration first_delay_{};  // Of the batches that have just arrived together.
};

}  // namespace taketurns
