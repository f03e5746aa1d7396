#pragma once

#include <algorithm>
#include <optional>

#include "control/params.h"
#include "control/policer.h"
#include "control/policer_rests.h"

namespace taketurns {

/// Tells the three causes of loss apart. A buffer overflows only behind its longest queue. A policer needs no queue,
/// and slowing down cures its loss. A bad cable loses the same part behind any queue and at any rate.
///
/// It judges spans of a few dozen packets and at least half a round trip. Sizes are in packets, and rates in packets a
/// second.
class LossGauge {
 public:
  /// What heavy loss without a queue has turned out to be.
  enum class Verdict : uint8_t { none, policer, cable };

  explicit LossGauge(const Params& params) : params_(params) {}

  /// Forgets the packets that were sent until now.
  void restart(Time now);
  /// The heavy loss had another cause.
  void acquit();
  /// The same, but what is known of the cable stays.
  void dismiss_policer() { policer_.reset(); }
  /// The heavy loss has ended. Light loss may be missing by chance, so what is known of that stays.
  void forget_heavy_loss();
  /// `level` is the queue that a flow of weight 1 would hold by itself. The sample stands for the time `elapsed`.
  void on_queue(Seconds queue, Seconds level, Seconds trip, Seconds elapsed);
  void on_delivered(double packets, Time sent, Time now);
  /// Returns how many of the packets a bad cable does not explain.
  double on_lost(double packets, Time sent, Time now);

  Verdict verdict() const { return policer_ ? Verdict::policer : tested_ ? Verdict::cable : Verdict::none; }
  const std::optional<Policer>& policer() const { return policer_; }
  /// The limit of the pace behind a policer.
  double most_rate() const;
  double cable_loss() const { return cable_; }
  Seconds top() const { return top_; }

 private:
  struct Span {
    Time began = Time::min();
    Time first_sent = kNever;
    Time last_sent = Time::min();
    double delivered = 0;
    double lost = 0;
    Seconds longest_queue{};
    Seconds shortest_queue{};

    double packets() const { return delivered + lost; }
    double loss() const { return lost / packets(); }
    Duration length() const { return last_sent - first_sent; }
    double rate() const { return std::max(delivered, 1.0) / to_seconds(length()); }
  };

  void count(double Span::*fate, double packets, Time sent, Time now);
  void judge(const Span& span, Time now);
  void suspect(const Span& span, Time now);
  void test_cable(const Span& span);
  void measure_cable(const Span& span, Time now);

  const Params& params_;
  Seconds queue_{};
  Seconds level_{};
  Seconds trip_{};
  Seconds top_{};  // About the longest recent queue.
  Span span_;

  std::optional<Policer> policer_;
  std::optional<PolicerRests> rests_;  // They outlast a false acquittal.
  double proven_ = 0;       // The last policer's rate. A flow that has been locked out could not measure it again.
  Seconds calm_for_{};      // The time spent sending since the last heavy span.
  Span slowed_;             // The sum of the spans far below the policer's rate, since the last without loss.
  bool was_cured_ = false;  // There has been such a one.

  double cable_ = 0;
  double cable_packets_ = 0;      // On which that rests.
  std::optional<double> tested_;  // The loss that slowing down did not cure.
  double excused_ = 0;            // The losses that the cable would still explain.
};

}  // namespace taketurns
