// The frames that the two ends of a stream exchange. Add fields only at a frame's end.
#pragma once

#include "protocol/codec.h"
#include "protocol/packet.h"

namespace taketurns {

/// Identifies one attachment of a stream to a session. Slots are reused, but the number only grows.
struct Binding {
  uint16_t slot = 0;
  uint32_t number = 0;

  bool operator==(const Binding&) const = default;
  static void fields(auto& self, auto& codec) { codec(self.slot, self.number); }
};

/// The identity of one end of a stream, and the identity that it knows for the other end.
struct Credentials {
  uint64_t incarnation = 0;    // This is drawn at random each time the end is opened.
  uint64_t epoch = 0;          // The peer issues this to the incarnation. It is zero until then.
  uint64_t highest_epoch = 0;  // The highest known epoch of any incarnation of this end.
  uint64_t peer_incarnation = 0;
  uint64_t peer_epoch = 0;

  static void fields(auto& self, auto& codec) {
    codec(self.incarnation, self.epoch, self.highest_epoch, self.peer_incarnation, self.peer_epoch);
  }
};

/// The sender asks to attach a stream. The reply is an Answer, a Detached or a Reset.
struct Offer {
  static constexpr int kType = 16;

  Binding binding;
  std::string_view name;
  bool durable = false;
  Credentials credentials;

  static void fields(auto& self, auto& codec) { codec(self.binding, self.name, self.durable, self.credentials); }
};

/// The receiver has attached the stream, and gives its position.
struct Answer {
  static constexpr int kType = 17;

  Binding binding;
  Credentials credentials;
  bool seekable = false;
  Cursor committed;
  Cursor handed_over;  // The application may yet commit up to here, so the sender goes on from here.

  static void fields(auto& self, auto& codec) {
    codec(self.binding, self.credentials, self.seekable, self.committed, self.handed_over);
  }
};

/// The wire form of a Waiting.
struct WaitReport {
  uint8_t what = 0;
  uint32_t milliseconds = 0;

  static WaitReport of(const Waiting& waiting) {
    const int64_t time = std::chrono::duration_cast<std::chrono::milliseconds>(waiting.time).count();
    return {static_cast<uint8_t>(waiting.what), static_cast<uint32_t>(std::clamp<int64_t>(time, 0, UINT32_MAX))};
  }
  Waiting read() const {
    if (what > static_cast<uint8_t>(Waiting::For::credit)) return {};  // A later release may have more.
    return {static_cast<Waiting::For>(what), std::chrono::milliseconds(milliseconds)};
  }
  static void fields(auto& self, auto& codec) { codec(self.what, self.milliseconds); }
};

/// The sender's heartbeat. The reply is a Status, a Detached or a Reset.
struct Progress {
  static constexpr int kType = 18;

  Binding binding;
  uint64_t receiver_epoch = 0;  // Zero until the sender has saved it. Only `waiting` counts until then.
  Cursor acknowledged;
  bool hears_receiver = false;
  WaitReport waiting;
  uint64_t replayed = 0;  // The number of messages queued so far if the receiver already has more, and else zero.

  static void fields(auto& self, auto& codec) {
    codec(self.binding, self.receiver_epoch, self.acknowledged, self.hears_receiver, self.waiting, self.replayed);
  }
};

/// Which messages the receiver has room for.
struct Credit {
  /// How far `messages_below` lies beyond what the receiving application has been handed. That is well inside what a
  /// packet's short message number can tell apart.
  static constexpr uint64_t kMaxMessagesAhead = 1 << (kMessageNumberBits - 2);

  uint64_t posted_below = 0;    // A message below this number has a posted buffer.
  uint64_t messages_below = 0;  // No message at or above this number may be sent.
  uint64_t starting_below = 0;  // A message without a posted buffer must start below this offset.

  bool operator==(const Credit&) const = default;
  bool covers(uint64_t message, uint64_t offset) const {
    return message < messages_below && (message < posted_below || offset < starting_below);
  }
  static void fields(auto& self, auto& codec) { codec(self.posted_below, self.messages_below, self.starting_below); }
};

/// The receiver's position and credit. Until each end has saved the other's epoch, only `waiting` is valid.
struct Status {
  static constexpr int kType = 19;

  Binding binding;
  Cursor committed;
  Credit credit;
  bool finished = false;
  WaitReport waiting;
  std::optional<Cursor> replayed;  // The commit that ended where Progress::replayed does, if it is remembered.

  static void fields(auto& self, auto& codec) {
    codec(self.binding, self.committed, self.credit, self.finished, self.waiting, self.replayed);
  }
};

/// The receiver has no stream attached under this binding.
struct Detached {
  static constexpr int kType = 20;

  Binding binding;
  uint64_t sender_epoch = 0;        // The latest epoch issued to a sender, if the stream is open here.
  std::optional<Cursor> committed;  // The last commit of an ephemeral stream, in case its last Status was lost.

  static void fields(auto& self, auto& codec) { codec(self.binding, self.sender_epoch, self.committed); }
};

/// Either end reports that the stream has failed.
struct Reset {
  static constexpr int kType = 21;
  static constexpr size_t kMaxReason = 200;

  Binding binding;
  uint8_t code = 0;
  std::string_view reason;

  static void fields(auto& self, auto& codec) {
    codec(self.binding, self.code, self.reason);
    // A later release may have more codes.
    if constexpr (!std::is_const_v<std::remove_reference_t<decltype(self)>>) {
      if (self.code == 0 || self.code > static_cast<uint8_t>(ErrorCode::message_too_large)) {
        self.code = static_cast<uint8_t>(ErrorCode::aborted);
      }
    }
  }
};

}  // namespace taketurns
