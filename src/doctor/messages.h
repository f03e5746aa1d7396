// What two doctors say to each other. Each sealed packet holds one message, as a frame, and then padding.
#pragma once

#include <bit>
#include <variant>

#include "wire/codec.h"
#include "wire/packet.h"

namespace taketurns::doctor {

/// Times are sent modulo 2^64, since a difference between two hosts' clocks may be negative.
inline uint64_t to_wire(Duration time) { return std::bit_cast<uint64_t>(time.count()); }
inline Duration from_wire(uint64_t time) { return Duration(std::bit_cast<int64_t>(time)); }

/// The connecting end's first request, and its answer.
struct Intro {
  static constexpr int kType = 1;

  uint16_t listening_port = 0;
  bool allows_load = false;

  static void fields(auto& self, auto& codec) { codec(self.listening_port, self.allows_load); }
};

/// Asks for an Echo.
struct Probe {
  static constexpr int kType = 2;

  PortIndex port = 0;  ///< The sender's.

  static void fields(auto& self, auto& codec) {
    codec(self.port);
    codec.require(self.port < kMaxPaths);
  }
};

struct Echo {
  static constexpr int kType = 3;

  uint64_t arrived = 0;
  uint8_t routers = 0;
  uint8_t dscp = 0;

  static void fields(auto& self, auto& codec) { codec(self.arrived, self.routers, self.dscp); }
};

/// Asks how many Probes have come from each port, and its answer.
struct ProbeCounts {
  static constexpr int kType = 4;

  std::array<uint32_t, kMaxPaths> counts{};
  uint32_t socket_drops = 0;

  static void fields(auto& self, auto& codec) {
    for (auto& count : self.counts) codec(count);
    codec(self.socket_drops);
  }
};

/// Traffic that is only counted.
struct Filler {
  static constexpr int kType = 5;

  uint32_t spell = 0;
  uint64_t due = 0;  ///< When it would arrive if it met no queue, by the receiver's clock.
  bool marked = false;

  static void fields(auto& self, auto& codec) { codec(self.spell, self.due, self.marked); }
};

/// Asks what has arrived of a spell of Fillers, and its answer. The fields are those of Load.
struct Tally {
  static constexpr int kType = 6;

  uint32_t spell = 0;
  uint64_t bytes = 0;
  uint64_t bytes_per_second = 0;
  uint64_t queue = 0;
  bool has_marked = false;
  uint64_t marked_queue = 0;
  uint32_t socket_drops = 0;  ///< Since the socket was opened.
  uint64_t datagrams = 0;
  uint64_t reads = 0;
  bool has_plain = false;
  bool has_gaps = false;
  uint64_t drops_from = 0;
  uint64_t least_delay = 0;  ///< Beyond the Fillers' due times. The queues are measured from it.

  static void fields(auto& self, auto& codec) {
    codec(self.spell, self.bytes, self.bytes_per_second, self.queue, self.has_marked, self.marked_queue,
          self.socket_drops, self.datagrams, self.reads, self.has_plain, self.has_gaps, self.drops_from,
          self.least_delay);
  }
};

/// The connecting end gives its measurements piece by piece, and then fetches the other's. Each side sends the next
/// piece that the other lacks, if it has one.
struct Swap {
  static constexpr int kType = 7;
  static constexpr size_t kPieceSize = 400;

  uint32_t received = 0;  ///< How much of the other side's text the sender holds.
  uint32_t total = 0;     ///< The length of its own text, or zero while it is still measuring.
  uint32_t offset = 0;
  std::string_view piece;

  static void fields(auto& self, auto& codec) { codec(self.received, self.total, self.offset, self.piece); }
};

/// The connecting end has all that it needs.
struct Bye {
  static constexpr int kType = 8;

  static void fields(auto&, auto&) {}
};

/// Asks the peer to take TCP at the number of its listening port, and its answer.
struct TakeTcp {
  static constexpr int kType = 9;

  bool listens = false;

  static void fields(auto& self, auto& codec) { codec(self.listens); }
};

using Message = std::variant<Intro, Probe, Echo, ProbeCounts, Filler, Tally, Swap, Bye, TakeTcp>;

/// Precedes the message in each packet.
struct Envelope {
  bool is_answer = false;
  PacketNumber request = 0;  ///< The packet that it answers.

  static void fields(auto& self, auto& codec) { codec(self.is_answer, self.request); }
};

}  // namespace taketurns::doctor
