// The frames of control packets. No frame is ever retransmitted: each is idempotent, and the initiator repeats its
// request until it is answered. docs/internals/protocol.md lists the reserved types.
#pragma once

#include "control/job_progress.h"
#include "wire/stream_frames.h"
#include "wire/tlv.h"

namespace taketurns {

/// The unit of times in an Ack.
using Tick = std::chrono::duration<int64_t, std::ratio<16, 1'000'000'000>>;

/// Converts a time to the wrapping 32-bit form that Acks use.
inline uint32_t to_ticks(Time time) {
  return static_cast<uint32_t>(duration_cast<Tick>(time.time_since_epoch()).count());
}

/// Either end sends this to fill a probe out to a chosen size. Receivers ignore it.
struct Padding {
  static constexpr int kType = 0;

  size_t size = 0;

  static void fields(auto& self, auto& codec) {
    for (size_t left = self.size; left > 0; --left) codec(std::array<std::byte, 1>{});
  }
};

/// The responder reports which packets have arrived, and when. A packet between its ranges may still arrive.
struct Ack {
  static constexpr int kType = 1;
  static constexpr size_t kMaxRuns = 47;
  static constexpr size_t kMaxTimings = 16;

  /// The arrival time of a request, or of the last packet of a batch.
  struct Timing {
    uint32_t distance = 0;  // The packet's number is this far below `next`.
    uint32_t hold = 0;      // The ack delay in Ticks, from the packet's arrival until `clock`.

    static void fields(auto& self, auto& codec) { codec(self.distance, self.hold); }
  };

  PacketNumber next = 0;  // This is one past the highest acknowledged number.
  uint8_t run_count = 0;
  std::array<uint32_t, kMaxRuns> runs;  // Alternating lengths of received and skipped ranges, down from `next`.
  std::array<std::byte, 4> clock{};     // The responder's clock in Ticks when it built this Ack.
  uint8_t timing_count = 0;
  std::array<Timing, kMaxTimings> timings;  // In order of arrival.

  uint32_t arrival_of(const Timing& timing) const { return std::bit_cast<uint32_t>(clock) - timing.hold; }

  static void fields(auto& self, auto& codec) {
    codec(self.next, self.run_count);
    codec.require(self.run_count <= kMaxRuns);
    for (size_t i = 0; codec.ok() && i < self.run_count; ++i) codec(self.runs[i]);
    codec(self.clock, self.timing_count);
    codec.require(self.timing_count <= kMaxTimings);
    for (size_t i = 0; codec.ok() && i < self.timing_count; ++i) codec(self.timings[i]);
  }
};

/// The responder gives this session's share of its socket buffer. Only the Window in the highest-numbered reply counts.
struct Window {
  static constexpr int kType = 2;
  static constexpr int64_t kUnit = 4096;

  uint32_t units = 0;  // Zero pauses the sender.

  static void fields(auto& self, auto& codec) { codec(self.units); }
};

/// The responder reports how far the slowest nearby flow of its job has come.
struct JobProgressReport {
  static constexpr int kType = 3;

  ProgressReport least_by_hop{};

  static void fields(auto& self, auto& codec) { codec(self.least_by_hop); }
};

/// The initiator tests the path from one source port. The reply goes to that port, but other replies do not move there.
struct PathProbe {
  static constexpr int kType = 4;

  uint64_t token = 0;  // If it is not zero, the reply begins with a PathEcho.

  static void fields(auto& self, auto& codec) {
    if (codec.has_more(self.token != 0)) codec(self.token);
  }
};

/// The initiator has ended the session. Packets that this frame overtook are still accepted.
struct Close {
  static constexpr int kType = 5;

  uint8_t code = 0;  // An ErrorCode, or zero.
  std::string_view reason;

  static void fields(auto& self, auto& codec) { codec(self.code, self.reason); }
};

/// The responder reports how often its socket has had no room. It goes with each Ack, once that has happened.
struct Overflows {
  static constexpr int kType = 7;

  uint32_t count = 0;  // It wraps.

  static void fields(auto& self, auto& codec) { codec(self.count); }
};

/// Either end carries a datagram of the endpoint's failure detector; see context/notes.h.
struct Note {
  static constexpr int kType = 8;

  ByteSpan bytes;

  static void fields(auto& self, auto& codec) { codec(self.bytes); }
};

/// The responder returns a PathProbe's random token, which proves that it receives at the probed address.
struct PathEcho {
  static constexpr int kType = 9;

  uint64_t token = 0;

  static void fields(auto& self, auto& codec) { codec(self.token); }
};

/// A responder with several NICs lists their addresses; see address_list.h.
struct Addresses {
  static constexpr int kType = 10;
  static constexpr size_t kMaxSize = 448;

  ByteSpan list;

  static void fields(auto& self, auto& codec) { codec(self.list); }
};

/// The initiator asks for pairs of echoes, one with the replies' DSCP and one without. Or it says that the mark has
/// failed such a trial, and the session's replies then go without it.
struct MarkTrial {
  static constexpr int kType = 11;
  static constexpr int kPairs = 2;
  static constexpr uint32_t kFailed = 0;

  uint32_t trial = kFailed;

  static void fields(auto& self, auto& codec) { codec(self.trial); }
};

/// The responder answers a MarkTrial.
struct MarkEcho {
  static constexpr int kType = 12;

  uint32_t trial = 0;
  bool is_marked = false;

  static void fields(auto& self, auto& codec) { codec(self.trial, self.is_marked); }
};

using Frame = std::variant<Ack, Window, JobProgressReport, PathProbe, Close, Overflows, Offer, Answer, Progress, Status,
                           Detached, Reset, Awaited, Confirmation, Note, PathEcho, Addresses, MarkTrial, MarkEcho>;
using FrameWriter = TlvWriter;

}  // namespace taketurns
