#pragma once

#include "control/controller.h"
#include "control/host_noise.h"
#include "control/path_buffer.h"
#include "control/path_jitter.h"
#include "control/peak_rate.h"

namespace taketurns {

/// What a flow has learned of its path and its hosts. It decides nothing.
class FlowGauge {
 public:
  explicit FlowGauge(const FlowSetup& setup);

  void on_resume(const FlowSample& flow, Duration pause);
  /// The queue `is_disturbed` while something other than the flows' bids moves it. The flow `is_bidding` if its weight
  /// moves, and there is no sign of competing traffic.
  void on_sample(const FlowSample& flow, bool is_disturbed, bool is_bidding);
  void on_received(Bytes size) { peak_.on_received(size); }
  void on_lost() { buffer_.on_lost(); }
  void on_spurious_loss() { buffer_.on_spurious_loss(); }
  /// Call this once for each round trip that loses packets behind a queue.
  void on_overflow() { buffer_.on_overflow(host_rate()); }

  /// For how long a fast flow's thread sends at a stretch, or reads and so sends nothing. It is zero for other flows.
  Seconds pass_time() const { return is_fast() ? kBytesPerPass / host_rate() : Seconds{}; }

  PeakRate& peak() { return peak_; }
  const PeakRate& peak() const { return peak_; }
  Bytes packet() const { return packet_; }
  /// The latest pause was longer than a job's barrier.
  bool has_computed() const { return has_computed_; }
  /// When the newest batch to be timed was sent, and how much later that is than at the sample before.
  Time last_sent() const { return last_sent_; }
  Seconds elapsed() const { return elapsed_; }
  /// The part of a round trip that the latest sample stands for.
  double trips() const { return trips_; }

  /// The latest queueing delay on the way to the peer, and the usual rest of the round trip.
  Seconds queue() const { return queue_; }
  Seconds rest() const { return rest_; }
  Seconds round_trip() const { return queue_ + rest_; }
  /// Even the empty path's round trip is long.
  bool is_long() const { return is_long_; }
  /// A window for less than this would run dry between a real host's bunches of acks.
  Seconds least_rest() const { return params_.grains_per_trip * grain_; }
  /// The mean time for which the hosts hold a batch, as far as the level must follow it.
  Seconds jitter() const { return jitter_; }
  /// The part of the delay that an empty path has on average, and the most that it often has.
  Seconds usual_noise() const { return usual_noise_; }
  Seconds noise() const { return most_noise_; }
  Seconds buffer() const { return buffer_.length(); }
  /// Whether a packet that was sent then may have met a queue, or one that nearly filled the buffer.
  bool met_queue(Time sent) const { return sent <= queue_seen_ + rest_; }
  bool met_high_queue(Time sent) const { return sent <= high_queue_seen_ + rest_; }
  bool sees_high_queue(Time now) const { return high_queue_seen_ == now; }

  /// About what the endpoint sends at. A flow of an all-to-all has only a small part of that.
  Rate host_rate() const {
    const Rate most =
        peak_.best() > Rate() ? std::max(peak_.best() * params_.max_guess, peak_.measured()) : peak_.limit();
    const Rate own = std::min(peak_.alone(), most);
    return transfer_part_ < 1 ? std::min(own / transfer_part_, peak_.limit()) : own * most_busy_flows_;
  }
  bool is_fast() const { return host_rate() > Rate::bits_per_second(1e9 * params_.fast_gbits); }
  /// The same by what the flow has delivered, whatever its NIC's rate.
  bool has_been_fast() const {
    return std::min(peak_.best() * most_busy_flows_, peak_.limit()) > Rate::bits_per_second(1e9 * params_.fast_gbits);
  }

  /// The latest delay has turned out to be part of the route.
  void adopt_route() { rest_ += std::exchange(queue_, {}); }

 private:
  static constexpr Bytes kBytesPerPass{256'000};

  Seconds path_noise(const PathEstimate& path) const;
  Seconds fast_noise() const;
  void count_busy_flows(int count);
  void follow_rest(const PathEstimate& path, Seconds rest);
  void follow_noise(const FlowSample& flow);
  Seconds wait_without_queue(const FlowSample& flow) const;
  Seconds link_time(const PathEstimate& path, Bytes size) const;

  const Params& params_;
  PeakRate peak_;
  HostNoise noise_;
  PathJitter path_jitter_;
  PathBuffer buffer_;
  Bytes packet_;
  int most_busy_flows_ = 1;
  Seconds among_fewer_{};     // For how long the flow has sent among at most half as many.
  double transfer_part_ = 1;  // Below 1 for a split flow.
  bool has_computed_ = false;
  bool is_long_ = false;
  bool is_resuming_ = true;
  Time last_sent_;
  Seconds elapsed_{};
  double trips_ = 0;
  Seconds queue_{};
  Seconds rest_{};
  Seconds grain_{};
  Seconds jitter_{};
  Seconds usual_noise_{};
  Seconds most_noise_{};
  Time queue_seen_ = Time::min();
  Time high_queue_seen_ = Time::min();
};

}  // namespace taketurns
