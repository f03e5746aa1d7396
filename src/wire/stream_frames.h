// The frames that the two ends of a stream exchange. Add fields only at a frame's end.
#pragma once

#include "wire/codec.h"
#include "wire/packet.h"

namespace taketurns {

/// Identifies one attachment of a stream to a session. Each slot counts its attachments from 1, and the count wraps.
struct Binding {
  uint16_t slot = 0;
  uint32_t number = 0;

  bool operator==(const Binding&) const = default;
  Binding next() const { return {slot, number == UINT32_MAX ? 1 : number + 1}; }
  /// Whether this came after the slot's attachment of that number, which is zero if there was none.
  bool follows(uint32_t other) const { return other == 0 || static_cast<int32_t>(number - other) > 0; }
  static void fields(auto& self, auto& codec) { codec(self.slot, self.number); }
};

/// Where and when a durable end was opened. All are zero for an ephemeral one.
struct EndOrigin {
  uint64_t lock = 0;  // See Disk for these two.
  uint64_t folder = 0;
  uint64_t opening = 0;  // One more than that of the last incarnation which saved its state.
  uint32_t attempt = 0;  // See StreamOptions.

  bool operator==(const EndOrigin&) const = default;
  static void fields(auto& self, auto& codec) { codec(self.lock, self.folder, self.opening, self.attempt); }
};

/// The identity of one end of a stream, and the identity that it knows for the other end.
struct Credentials {
  uint64_t incarnation = 0;    // This is drawn at random each time the end is opened.
  uint64_t epoch = 0;          // The peer issues this to the incarnation. It is zero until then.
  uint64_t highest_epoch = 0;  // The highest known epoch of any incarnation of this end.
  uint64_t peer_incarnation = 0;
  uint64_t peer_epoch = 0;
  uint64_t identity = 0;       // That of this end's state file. It is zero if the stream is ephemeral.
  uint64_t peer_identity = 0;  // That of the last peer, which issued this end's epochs.
  EndOrigin origin;
  EndOrigin peer_origin;      // See SavedHolder.
  uint32_t peer_attempt = 0;  // The latest that this incarnation was told of, or has admitted.
  bool accepts_new_peer = false;
  bool has_unknown_past = false;  // It resumes at a cursor that its state knows nothing of, so it has a predecessor.

  static void fields(auto& self, auto& codec) {
    codec(self.incarnation, self.epoch, self.highest_epoch, self.peer_incarnation, self.peer_epoch, self.identity,
          self.peer_identity, self.origin, self.peer_origin, self.peer_attempt, self.accepts_new_peer,
          self.has_unknown_past);
  }
};

/// What the application has stated about its processes. Only an ephemeral stream has none.
enum class Safeguard : uint8_t { none, no_rivals, counts, shared_folder };

/// The sender asks to attach a stream. The reply is an Answer, a Detached or a Reset.
struct Offer {
  static constexpr int kType = 16;

  Binding binding;
  std::string_view name;
  Safeguard safeguard = Safeguard::none;
  Credentials credentials;
  uint64_t receiver_name = 0;   // A checksum of that option, or zero.
  uint64_t dialled = 0;         // See KnownPeer.
  bool knows_receiver = false;  // The credentials' peer was reached in that way.
  uint64_t acknowledged_bytes = 0;
  Duration round{};  // It may be repeated as rarely as this, unless it is Awaited.
  Duration age{};    // The time since the opening.
  bool seekable = false;
  uint64_t source_version = 0;  // See SavedState. A receiver takes it if it holds nothing.
  bool has_saved_itself = false;

  static void fields(auto& self, auto& codec) {
    codec(self.binding, self.name, self.safeguard, self.credentials, self.receiver_name, self.dialled,
          self.knows_receiver, self.acknowledged_bytes, self.round, self.age, self.seekable, self.has_saved_itself);
    if (codec.has_more(self.source_version != 0)) codec(self.source_version);
  }
};

/// A receiver that cannot wait for several of a peer's rounds of Offers asks for that of its own stream.
struct Awaited {
  static constexpr int kType = 22;

  std::string_view name;

  static void fields(auto& self, auto& codec) { codec(self.name); }
};

/// A closed durable sender says that it has saved the end, to a receiver that may have restarted since it attached.
/// The reply is a Detached, once there is no more use in repeating this.
struct Confirmation {
  static constexpr int kType = 23;

  Binding binding;
  std::string_view name;
  uint64_t receiver_identity = 0;
  Cursor end;

  static void fields(auto& self, auto& codec) { codec(self.binding, self.name, self.receiver_identity, self.end); }
};

/// The receiver has attached the stream, and gives its position.
struct Answer {
  static constexpr int kType = 17;

  Binding binding;
  Credentials credentials;
  bool seekable = false;
  Cursor committed;
  Cursor held;  // The application may yet commit up to here, so the sender goes on from here.
  uint64_t handed_over = 0;
  Duration stamp{};                         // See Lease.
  uint64_t crc_bytes = 0;                   // See SavedState.
  std::optional<Cursor> last_acknowledged;  // The last remembered commit within Offer::acknowledged_bytes.
  uint64_t source_version = 0;              // See SavedState.
  bool minds_repeats = false;               // See Durability.

  static void fields(auto& self, auto& codec) {
    codec(self.binding, self.credentials, self.seekable, self.committed, self.held, self.handed_over, self.stamp,
          self.crc_bytes, self.last_acknowledged);
    if (codec.has_more(self.source_version != 0 || self.minds_repeats)) codec(self.source_version);
    if (codec.has_more(self.minds_repeats)) codec(self.minds_repeats);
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

/// A wait that will not end unless one of the two applications does something else. The sender detects it.
struct Impasse {
  enum class Kind : uint8_t {
    none,
    sender_is_behind,      // Nothing moves until the sender's application queues more of its old messages, or seeks.
    no_commit,             // The sender flushes, and the receiver waits for another message before it commits.
    all_are_sending,       // The receiver waits in a send or a flush, and in the end for this sender's application.
    deadlock,              // Likewise, but it waits on any stream.
    too_much_uncommitted,  // As no_commit, but the sender waits for room.
  };

  Kind kind = Kind::none;
  Duration time{};

  static void fields(auto& self, auto& codec) { codec(self.kind, self.time); }
};

/// See DeclaredWaits. Counting the hops makes a token die out once its stream no longer waits.
struct WaitToken {
  uint64_t value = 0;
  uint8_t hops = 0;
  Duration ring_age{};  // The time since it first came back to its stream, or zero.
  bool passed_a_receive = false;

  static void fields(auto& self, auto& codec) {
    codec(self.value);
    if (self.value != 0) codec(self.hops, self.ring_age, self.passed_a_receive);
  }
};

/// The sender's heartbeat. The reply is a Status, a Detached or a Reset.
struct Progress {
  static constexpr int kType = 18;
  /// An ephemeral stream's commit of fewer bytes frees little of the sender's queue, so its Status may be delayed.
  static constexpr uint64_t kSmallCommitBytes = 4096;

  Binding binding;
  uint64_t receiver_epoch = 0;  // Zero until the sender has saved it. Only `waiting` counts until then.
  Cursor acknowledged;
  bool hears_receiver = false;
  WaitReport waiting;
  uint64_t replayed = 0;  // The number of messages queued so far if the receiver already has more, and else zero.
  Impasse impasse;
  Duration rest{};              // An idle stream may ask to go so long without a heartbeat. See SessionWatch.
  WaitToken blocked;            // This is set if the receiver has all that is queued, and the application waits.
  Duration echo{};              // The latest stamp that the receiver has sent. It renews the lease.
  bool awaits_commits = false;  // The application has lately waited for a small commit, so none is to be delayed.
  uint64_t source_version = 0;  // See SavedState. It is unknown until the sender may continue the stream.

  static void fields(auto& self, auto& codec) {
    codec(self.binding, self.receiver_epoch, self.acknowledged, self.hears_receiver, self.waiting, self.replayed,
          self.impasse, self.rest, self.blocked, self.echo, self.awaits_commits);
    if (codec.has_more(self.source_version != 0)) codec(self.source_version);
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
  /// The stream's end needs no room.
  bool covers(uint64_t message, uint64_t offset, bool is_end = false) const {
    return message < messages_below && (message < posted_below || offset < starting_below || is_end);
  }
  static void fields(auto& self, auto& codec) { codec(self.posted_below, self.messages_below, self.starting_below); }
};

/// The receiver's position and credit. Until each end has saved the other's epoch, only `committed`, `waiting`
/// and `stamp` are valid.
struct Status {
  static constexpr int kType = 19;

  Binding binding;
  Cursor committed;
  Credit credit;
  bool finished = false;
  WaitReport waiting;
  std::optional<Cursor> replayed;  // The last commit within Progress::replayed that is remembered.
  Duration silence{};              // The time since anything came from the sender.
  bool wants_more = false;         // The application waits for a message, and will not commit before it has one.
  WaitToken blocked_send;
  Duration rest{};  // What is left of the rest that the receiver has granted.
  Duration stamp{};

  static void fields(auto& self, auto& codec) {
    codec(self.binding, self.committed, self.credit, self.finished, self.waiting, self.replayed, self.silence,
          self.wants_more, self.blocked_send, self.rest, self.stamp);
  }
};

/// The receiver has no stream attached under this binding.
struct Detached {
  static constexpr int kType = 20;

  enum class Cause : uint8_t {
    closed,    // The stream is not open here, or the binding is used up.
    not_now,   // The sender must quote `sender_epoch`, or wait.
    foreign,   // Likewise, but that epoch is from another history than the sender's. See Fence::is_foreign().
    stranger,  // The two ends belong to different streams of this name.
    failed,
    finished,
    new_peer,  // The receiver has another state than the sender's last one, and nothing says that it replaces it.
    unproven,  // The receiver has failed, since it may have a predecessor that still runs.
    unlisted,  // The receiver's `attempts_folder` has no file of the sender's attempt.
  };

  Binding binding;
  Cause cause = Cause::closed;
  uint64_t sender_epoch = 0;        // The latest epoch issued to a sender, if the stream is open here.
  std::optional<Cursor> committed;  // The receiver's last commit, in case its last Status was lost.

  static void fields(auto& self, auto& codec) { codec(self.binding, self.cause, self.sender_epoch, self.committed); }
};

inline constexpr std::string_view kEphemeralPeerRestarted = "it has restarted, and the stream is ephemeral";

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
