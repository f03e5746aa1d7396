#pragma once

#include "protocol/context.h"
#include "protocol/loss_recovery.h"

namespace taketurns {

/// How large a session's packets may be, and whether the kernel may be handed them in batches (GSO).
///
/// It starts from the route's MTU, and follows the kernel when that falls. A path can also swallow large packets, or a
/// driver batches, without a word. Losses then only raise a suspicion, which probes settle, as in RFC 8899. A probe is
/// padding, so its loss is no sign of congestion. A small witness follows it on the same path, and tells a black hole
/// from an outage. All paths share the size of the narrowest. See journal/packet-size.md.
class MtuDiscovery {
 public:
  class Prober {
   public:
    virtual ~Prober() = default;
    /// Sends one batch of so many IP packets of `size`, and then the witness. Returns the witness's number.
    virtual PacketNumber send_size_probe(PortIndex port, Bytes size, int count) = 0;
    virtual Duration reply_time() const = 0;
    /// One that is being answered.
    virtual PortIndex live_port() = 0;
  };

  MtuDiscovery(Context& context, const Address& peer, Prober& prober);

  /// The largest IP packet to send now. Once a probe of the usual size has been lost, data keeps clear of that size
  /// while the proof goes on, or each round trip of it would lose another window.
  Bytes current() const { return probing_.goal == Goal::confirm_size && probing_.lost > 0 ? safe_size() : current_; }
  bool uses_gso() const { return uses_gso_; }
  /// Whether it was of a kind that has since been given up, so that its loss is no sign of congestion.
  bool explains_loss_of(const SentPacket& packet) const {
    return Bytes(packet.datagram_size) > current_ || (packet.segmented && !uses_gso_);
  }

  /// Call it after each batch of data.
  void on_sent();
  void on_ack(const Ack& ack);
  void on_received(const SentPacket& packets);
  /// For a loss on a path that is not silent, unless it is explained.
  void on_lost(const SentPacket& packet);

 private:
  /// Round trips in a row that lost packets of some kind, with none of that kind received.
  struct LossRun {
    /// Returns how many there now are.
    int add(uint32_t size, Time sent, Time now);
    void end_if_matched(uint32_t size) { *this = size >= largest ? LossRun{} : *this; }

    uint32_t largest = 0;  // Of those lost in the latest round.
    int rounds = 0;
    Time round_began = Time::min();
  };

  enum class Goal : uint8_t {
    none,
    confirm_size,  ///< Does the present size still get through?
    raise_size,    ///< Does a larger one?
    confirm_gso,
  };

  struct Probing {
    Goal goal = Goal::none;
    Bytes size;
    PacketNumber companion = 0;
    bool companion_arrived = false;
    int lost = 0;        // Probes whose witness arrived,
    int unanswered = 0;  // and those whose witness did not.
  };

  Bytes query_max_size();
  Bytes safe_size() const;
  void start_probing(Goal goal, Bytes size);
  void send_probe();
  void on_probe_overdue();
  void on_result(bool passed);
  void search_upward();
  void stop_probing();

  Context& context_;
  const Address peer_;
  Prober& prober_;
  bool follows_route_;
  Bytes max_size_;  // Of the settings and the route.
  Bytes current_;
  Bytes too_large_;  // The least size that the search under way has found to be lost.
  bool uses_gso_;

  LossRun large_losses_;
  std::vector<LossRun> large_losses_by_port_;  // One narrow path among many never makes a run of the others.
  LossRun batch_losses_;
  bool batch_probe_is_next_ = false;
  PortIndex probed_port_ = kListeningPort;
  Probing probing_;
  Timer probe_overdue_;
  Duration retry_interval_;
  Time next_retry_;
};

}  // namespace taketurns
