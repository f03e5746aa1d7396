// What the monitors of two endpoints send each other. A note is a NoteHeader, and then a greeting or any Pieces.
#pragma once

#include <optional>
#include <vector>

#include "base/ensure.h"
#include "wire/codec.h"

namespace taketurns {

/// Names an endpoint for as long as it lives. It is random, and never zero.
using PeerId = uint64_t;
using Blob = std::vector<std::byte>;

struct NoteHeader {
  enum class Kind : uint8_t {
    probe,
    greeting,      // It is for whichever endpoint is at the address.
    misdelivered,  // A reply. The probe was for endpoint `to`, which this is not.
    search,        // Whereabouts follow. It too is for whichever endpoint is at the address.
  };

  Kind kind = Kind::probe;
  PeerId from = 0;
  PeerId to = 0;
  bool hears = false;       // The sender has lately heard the recipient.
  bool wants_news = false;  // The recipient should pass on what it learns of other peers.
  bool wants_call = false;  // The sender's own probes get no reply, so the recipient should go on probing it.
  // These number pieces.
  uint64_t received = 0;  // The next that the sender expects.
  uint64_t oldest = 0;    // The first that the sender still holds.
  uint64_t first = 0;     // The first in this note.

  static void fields(auto& self, auto& codec) {
    codec(self.kind, self.from, self.to, self.hears, self.wants_news, self.wants_call, self.received, self.oldest,
          self.first);
    codec.require(self.kind <= Kind::search && self.from != 0 && self.oldest <= self.first && self.first < kMaxCount);
  }
};

/// Asks an endpoint whether it goes by a name. The reply fills in the rest.
struct Whereabouts {
  uint64_t name = 0;
  bool is_here = false;
  Address asker;  // Where the question came from.

  static void fields(auto& self, auto& codec) { codec(self.name, self.is_here, self.asker); }
};

struct Piece {
  bool begins_message = false;
  bool ends_message = false;
  ByteSpan bytes;

  static void fields(auto& self, auto& codec) { codec(self.begins_message, self.ends_message, self.bytes); }
};

/// A message that every monitor passes on. Of two about one peer, the later round counts, and then the later kind.
struct PeerNews {
  enum class Kind : uint8_t {
    suspected,  // `caller` gets no answer from it.
    excused,    // It has said goodbye, which explains that.
    alive,      // It has heard of the suspicion, and now probes `caller` itself.
    ended,
    replaced,
  };

  PeerId peer = 0;
  uint64_t round = 0;
  Kind kind = Kind::excused;
  PeerId caller = 0;
  Duration silent_for{};
  Duration silence{};  // The caller gives it up once it has been silent for this long.
  std::string label;   // What to call it, such as "rank 3 at 10.0.0.4:7000".

  bool follows(const PeerNews& other) const { return std::pair(round, kind) > std::pair(other.round, other.kind); }

  static void fields(auto& self, auto& codec) {
    std::string_view label = self.label;
    codec(self.peer, self.round, self.kind, self.caller, self.silent_for, self.silence, label);
    codec.require(self.peer != 0 && self.round < kMaxCount && self.kind <= Kind::replaced);
    if constexpr (requires { self.label = label; }) self.label = label;
  }
};

/// Encodes or decodes a vector of at most so many records.
template <class List>
void code_list(auto& codec, List& list, size_t most) {
  size_t size = list.size();
  codec(size);
  codec.require(size <= most);
  if constexpr (!std::is_const_v<List>) list.resize(codec.ok() ? size : 0);
  for (auto& record : list) codec(record);
}

/// `text` is the size of the record's text and byte fields.
template <class Record>
void append_record(Blob& bytes, const Record& record, size_t text = 0) {
  const size_t start = bytes.size();
  bytes.resize(start + 2 * sizeof record + text);
  Encoder output{std::span(bytes).subspan(start)};
  output(record);
  ensure(output.ok(), "a record fits its buffer");
  bytes.resize(start + output.size());
}

/// Removes a record from the front of `bytes`, unless it is malformed.
template <class Record>
std::optional<Record> take_record(ByteSpan& bytes) {
  Decoder input(bytes);
  Record record;
  input(record);
  if (!input.ok()) return std::nullopt;
  bytes = input.rest();
  return record;
}

}  // namespace taketurns
