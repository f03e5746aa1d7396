#pragma once

#include "context/context.h"
#include "path/loss_recovery.h"
#include "path/loss_run.h"

namespace taketurns {

/// Finds a session's path MTU, and whether batches may be sent with segmentation offload (GSO).
///
/// It starts from the route's MTU, and follows the kernel when that falls. A path can also drop large packets silently,
/// and a driver can drop batches. Repeated losses therefore start probing, as in RFC 8899. A probe carries only
/// padding, so its loss does not count as congestion. A small companion packet follows it on the same path, to tell a
/// black hole from an outage. All paths use the MTU of the narrowest. See journal/packet-size.md.
class MtuDiscovery {
 public:
  class Prober {
   public:
    virtual ~Prober() = default;
    /// Sends one batch of `count` IP packets of `size`, and then the companion. Returns the companion's packet number.
    virtual PacketNumber send_size_probe(PortIndex port, Bytes size, int count) = 0;
    virtual Duration reply_time() const = 0;
    /// Returns a port whose packets are being answered.
    virtual PortIndex live_port() = 0;
  };

  /// The size that a session begins with. The route has a say only if `follows_route`, or if no MTU is stated.
  static Bytes max_size_toward(Context& context, const Rail& peer, bool follows_route = false);

  MtuDiscovery(Context& context, const Rail& peer, Prober& prober);

  /// The largest IP packet to send now. Once a probe of the current size has been lost, data uses a safe size until
  /// probing ends, or each round trip would lose another window.
  Bytes current() const { return probing_.goal == Goal::confirm_size && probing_.lost > 0 ? safe_size() : current_; }
  bool uses_gso() const { return uses_gso_; }
  /// Whether the packet used a size or an offload that has since been abandoned, so that its loss is not congestion.
  bool explains_loss_of(const SentPacket& packet) const {
    return Bytes(packet.datagram_size) > current_ || (packet.segmented && !uses_gso_);
  }

  /// Checks the current size on this port, which has lost a packet of that size and passed a small one.
  void confirm(PortIndex port);
  /// The path has been repaired, so a larger size is tried after the next batch.
  void retry_soon();

  /// Call it after each batch of data.
  void on_sent();
  void on_ack(const Ack& ack);
  void on_received(const SentPacket& packets);
  /// Call this for a loss that explains_loss_of() does not cover, unless the whole path is silent.
  void on_lost(const SentPacket& packet);

 private:
  enum class Goal : uint8_t {
    none,
    confirm_size,  ///< Check that the current size still gets through.
    raise_size,    ///< Check whether a larger size gets through.
    confirm_gso,
  };

  struct Probing {
    Goal goal = Goal::none;
    Bytes size;
    PacketNumber companion = 0;
    bool companion_arrived = false;
    int lost = 0;        // Probes that were lost although their companion arrived.
    int unanswered = 0;  // Probes that were lost together with their companion.
  };

  Bytes query_max_size() { return max_size_toward(context_, peer_, follows_route_); }
  Bytes safe_size() const;
  void start_probing(Goal goal, Bytes size);
  int packets_in_probe() const;
  void send_probe();
  void on_probe_overdue();
  void on_result(bool passed);
  void search_upward();
  void stop_probing();

  Context& context_;
  const Rail peer_;
  Prober& prober_;
  bool follows_route_ = false;
  Bytes max_size_;  // The upper limit from the settings and the route.
  Bytes current_;
  Bytes too_large_;  // The smallest size that the current search has found to be dropped.
  bool uses_gso_;

  LossRun large_losses_;
  std::vector<LossRun> large_losses_by_port_;  // One narrow path among many shows only in its own port's losses.
  LossRun batch_losses_;  // A driver may drop only long batches, so a shorter one than all of these does not end it.
  uint32_t shortest_lost_batch_ = 0;
  uint32_t probed_batch_ = 0;  // A probe of GSO is as long as the batches that were lost.
  bool batch_probe_is_next_ = false;
  PortIndex probed_port_ = kListeningPort;
  Probing probing_;
  Timer probe_overdue_;
  Duration retry_interval_;
  Time next_retry_;
};

}  // namespace taketurns
