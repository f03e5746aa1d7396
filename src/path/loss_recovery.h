#pragma once

#include "base/ring.h"
#include "wire/frames.h"

namespace taketurns {

/// The reordering window never grows past this, so a packet that is overtaken by more is always declared lost.
inline constexpr Duration kMaxReorderWindow = std::chrono::milliseconds(20);

/// Numbers the rails of one session.
using RailIndex = uint8_t;

/// A part of one message.
struct Fragment {
  uint64_t message = 0;
  uint32_t offset = 0;
  uint32_t length = 0;
};

/// Describes one packet, or consecutive packets of one batch and one message.
struct SentPacket {
  Time sent;
  Fragment fragment;
  Binding binding;             // A control packet has binding number zero.
  uint32_t size = 0;           // The bytes that it added to the wire.
  uint32_t datagram_size = 0;  // The size of its largest IP packet.
  uint32_t batch_size = 0;     // The bytes that its whole batch added to the wire.
  bool urgent = false;
  bool segmented = false;     // Its batch was sent with GSO, as several datagrams.
  bool takes_detour = false;  // It is bulk data on a longer path than the shortest.
  PortIndex port = kListeningPort;
  RailIndex rail = 0;

  bool is_data() const { return binding.number != 0; }
};

/// A batch, or a control packet, whose arrival the responder will time.
struct SentBatch {
  Time sent;
  Duration nic_wait{};
  Bytes size;
  PortIndex port = kListeningPort;
  bool is_path_probe = false;
  RailIndex rail = 0;
  Duration since_last{};  ///< The time from the batch before, which LossRecovery fills in. Path probes do not count.
};

/// Keeps the packets that a session has sent until each is known to be received or lost. As in RFC 9002, a packet is
/// declared lost once a later one has arrived and a time threshold has passed. The threshold widens after a spurious
/// loss. Its counts match its records after any exception, since a session still sends its failed streams' last words.
class LossRecovery {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    /// Consecutive packets are reported together where possible.
    virtual void on_received(const SentPacket& packets) = 0;
    /// Lost packets are reported one at a time.
    virtual void on_lost(const SentPacket& packet) = 0;
    /// A control packet has been received or lost. The calls above are only about data.
    virtual void on_frames_settled(const SentPacket& /*packet*/, bool /*has_arrived*/) {}
    /// A packet of bulk data that was declared lost has arrived after all.
    virtual void on_spurious_loss(Time sent) = 0;
    /// How much longer an overtaken packet is awaited, because only those of other rails have overtaken it.
    virtual Duration patience_for(const SentPacket& /*packet*/) const { return {}; }
  };

  explicit LossRecovery(Observer& observer) : observer_(observer) {}

  PacketNumber next_number() const { return next_; }
  /// Every packet below this has been received or lost.
  PacketNumber settled_below() const { return runs_.empty() ? next_ : runs_.front().first; }
  /// Counts data packets only.
  Bytes in_flight() const { return in_flight_; }
  /// These are parts of in_flight().
  Bytes urgent_in_flight() const { return urgent_in_flight_; }
  Bytes on_detours() const { return on_detours_; }
  /// Recounts the bytes in flight from the records, for the packets that `counts` selects.
  Bytes recount(const std::function<bool(const SentPacket&)>& counts) const;
  /// Returns the batch that ends with this packet, if it is still kept and has not been timed before.
  std::optional<SentBatch> take_timed(PacketNumber number);

  /// Call this for each packet of a batch. The send time is not known until all of them are built.
  void on_packet_built(const SentPacket& packet);
  /// Call this once the batch has been sent, or passed to a lane.
  void on_sent(const SentBatch& batch, bool is_in_lane = false);
  /// A lane has begun to send these packets, so `sent` replaces their provisional send time.
  void on_leaving(PacketNumber first, PacketNumber last, Time sent);
  /// The lane finished sending these packets at `left`. They cannot be declared lost before this call.
  void on_left(PacketNumber first, PacketNumber last, Time sent, Time left);
  /// Call detect_losses() next.
  void on_ack(const Ack& ack, Time now);
  /// Declares all outstanding urgent packets lost, without waiting for a later packet's Ack.
  void declare_urgent_lost();
  /// Returns when to call it again.
  Time detect_losses(Time now);

 private:
  /// The packets of one batch that carry one message in equal parts, of which the last may be shorter. A batch of large
  /// messages needs about one Run, whatever the MTU.
  struct Run {
    static constexpr uint32_t kMaxCount = 64;

    PacketNumber first = 0;
    uint64_t outstanding = 0;  // Has a bit for each packet that is neither received nor lost.
    uint32_t count = 0;
    uint32_t part = 0;  // The payload length of the first packet.
    bool is_in_lane = false;
    SentPacket all;

    PacketNumber end() const { return first + count; }
    bool can_append(const SentPacket& packet) const;
    SentPacket packets(uint32_t from, uint32_t to) const;
  };
  struct Lost {
    PacketNumber number = 0;
    Time sent;
    bool was_spurious = false;
  };
  struct PendingTiming {
    PacketNumber number = 0;
    std::optional<SentBatch> batch;
  };

  /// The index of the first run that ends above `number`.
  size_t run_at(PacketNumber number) const;
  /// The entry for the batch that ends with this packet, or null.
  PendingTiming* pending_timing_at(PacketNumber number);
  /// Adds `change` to each count of bytes in flight that these packets belong to.
  void count(const SentPacket& packets, Bytes change) noexcept;
  /// Ends the flight of a run's packets in [from, to), and returns them.
  SentPacket settle(Run& run, uint32_t from, uint32_t to) noexcept;
  /// A packet has arrived after later ones, with this round trip.
  void widen(Duration& window, Duration round_trip) const;
  void on_range(PacketNumber begin, PacketNumber end, Time now);
  void declare_lost(Run& run, uint64_t which);

  Observer& observer_;
  Ring<Run> runs_;
  Ring<Lost> lost_;                      // Lost bulk packets are kept briefly, to detect spurious losses.
  Ring<PendingTiming> pending_timings_;  // Acks can be reordered, so a timing may come after its packet is settled.
  PacketNumber next_ = 0;
  PacketNumber batch_begins_ = 0;
  PacketNumber received_below_ = 0;  // One past the highest received.
  Time newest_received_sent_ = Time::min();
  Bytes in_flight_;
  Bytes urgent_in_flight_;
  Bytes on_detours_;
  Duration latest_round_trip_{};
  Duration reorder_window_{};
  Duration spread_{};                 // By how much packets have lately been overtaken, without being declared lost.
  PacketNumber overtaken_below_ = 0;  // What `received_below_` was before the latest Ack.
  Time last_sent_;
  Duration extended_timeout_{};
};

}  // namespace taketurns
