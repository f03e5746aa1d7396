#pragma once

#include <vector>

#include "base/random.h"
#include "base/ring.h"
#include "context/context.h"
#include "path/loss_recovery.h"
#include "path/loss_run.h"
#include "path/port_length.h"
#include "path/port_spread.h"
#include "taketurns/statistics.h"

namespace taketurns {

/// Chooses the source port, and so the ECMP path, of each packet on one of a session's rails.
///
/// A port is reused when its batch has been acknowledged with a timing, unless that batch was slow. So fast paths carry
/// more, and dead ones drop out. The flow keeps one window and one rate over all its paths, so more ports give it no
/// larger share of a queue. See journal/many-paths.md.
class PathSet {
 public:
  /// The handshake went through `first`.
  PathSet(Context& context, const PathEstimate& estimate, PortIndex first, uint64_t seed);

  /// Forgets what an outage of the whole rail has taught it. A reply has come to `port`.
  void restart(PortIndex port);
  /// This many rails of the session leave by one NIC, and divide the flow's share of the ports.
  void set_part(int rails) { rails_ = rails; }

  /// Chooses a port for bulk data. The flow will send for `time_left`, so a shorter detour does not delay its end.
  PortIndex for_data(Duration time_left);
  PortIndex for_any_probe() { return next_round_robin({}); }
  /// Chooses a port for frames and urgent data, which is the last one to get a reply for as long as it stays good.
  PortIndex for_control();
  /// Returns a port that is due for a path probe, if any. Call it before each batch of a flow with much to send.
  std::optional<PortIndex> for_path_probe();
  /// Returns the flow's share of the ports round robin, for path probes to a silent peer. Each second of `silence`
  /// trades one of them for another. It is empty if there is only one port.
  std::optional<PortIndex> for_path_probe_in_silence(Duration silence);
  /// Whether the port in use loses its data, so that even a flow with little to send should probe for another.
  bool needs_another_port() const { return state_of(control_) == State::lossy; }

  /// A port's detour is the extra one-way delay of its path over the shortest path, without any queue.
  Duration detour(PortIndex port) const { return paths_[port].detour; }
  /// The same for a path whose cables are only a little longer. It is used like any other, except at a burst's end.
  Duration length(PortIndex port) const { return paths_[port].length.get(); }

  void on_sent(PortIndex port, Time sent);
  void on_reply(PortIndex port);
  void on_received(const SentPacket& packets);
  void on_lost(const SentPacket& packet);
  /// As PortSpread::on_arrival(), for each timing.
  void on_arrival(const SentBatch& batch, uint32_t arrival);
  /// Takes a timing from the latest reply. `delay` is the batch's one-way delay above the minimum, and `in_network` is
  /// its round trip without the ack delay. `is_own_reply` says that the reply came on this rail.
  void on_timing(const SentBatch& batch, Duration delay, Duration in_network, bool is_own_reply);

  void describe(FlowStatistics& statistics) const;

 private:
  enum class State : uint8_t {
    untried,  ///< No reply has reached the port lately. A firewall may be blocking it.
    good,
    longer,  ///< The path has a detour, and is worth using only while the shorter ones are busy.
    slow,    ///< Even the path's lowest recent delay is above the usual delay of the others.
    silent,  ///< A packet on the path has gone unanswered.
    lossy,   ///< The path keeps losing all its data, although it may pass probes.
  };

  /// A windowed minimum of the latest few delays.
  class RecentMin {
   public:
    void add(Duration delay, double count_kept);
    Duration get() const { return count_ > 0 ? std::min(newer_, older_) : Duration{}; }

   private:
    Duration newer_ = kForever;
    Duration older_ = kForever;
    int count_ = 0;
  };

  struct Path {
    uint32_t generation = 0;  // The generation of the port that this state describes.
    // How many more timings may come through other ports before this one needs a reply of its own.
    int timings_left = 0;
    double failed_probes = 0;  // Probes that found the port unusable. The count decays as data gets through.
    Time last_sent = Time::min();
    Time unanswered_since = kNever;
    LossRun losses;
    Time lossy_until = Time::min();
    Duration detour{};
    Duration shortest{};       // The least delay of the ports without a detour, since this one's was measured.
    int steady_probes = 0;     // Consecutive probes that met the same long delay.
    RecentMin min_one_way;     // Both delays are relative to the minimum over all paths.
    RecentMin min_round_trip;  // The port selects the reverse path too.
    PortLength length;
    PortLength both_lengths;
  };

  /// Returns a port's state, which is reset first if the port has been replaced.
  Path& path_at(PortIndex port);
  State state_of(PortIndex port) const;
  Duration silence_timeout() const;
  bool is_usable(PortIndex port, Duration max_detour) const;
  bool probe_is_due(PortIndex port);
  void follow_detour(Path& path, Duration delay, bool is_path_probe);
  void lower_shortest(Duration delay);
  Duration margin() const;
  bool is_slow(Duration delay) const;
  PortIndex next_round_robin(Duration max_detour);

  PortTable& ports_;
  const Clock& clock_;
  const Params& params_;
  const Duration queue_budget_;
  const PathEstimate& estimate_;
  Random random_;
  std::vector<Path> paths_;  // Indexed by port.
  PortSpread spread_;
  size_t ports_in_use_ = 0;  // The flow uses ports below this index. It uses only one until it probes for more.
  int rails_ = 1;
  uint32_t counted_in_ = 0;  // See PortTable::bulk_share().
  uint32_t searched_in_ = 0;
  Ring<PortIndex> recycled_;
  double mean_queue_ = 0;    // The mean queueing delay, in seconds.
  Duration max_shortest_{};  // No port with a detour has a higher `shortest`.
  RecentMin shared_queue_;   // Over all ports.
  PortIndex last_answered_;
  Time last_answered_at_;
  PortIndex control_;
  size_t round_robin_ = 0;
  size_t round_robin_in_silence_ = 0;
  int batches_until_probe_ = 0;
  Time next_review_ = Time::min();
};

}  // namespace taketurns
