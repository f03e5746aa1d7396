// Streams: named, one-way sequences of whole messages. No call here blocks.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "taketurns/address.h"
#include "taketurns/error.h"
#include "taketurns/key.h"
#include "taketurns/units.h"

namespace taketurns {

/// A flow's place in a transfer that several flows carry side by side. It bids the product of the two; see Bids.
struct FlowSplit {
  double part = 1;  ///< Its part of the bytes that the transfer sends through its NIC.
  double bid = 1;   ///< What all the transfer's flows through that NIC bid together.
};

inline constexpr Bytes kMaxMessageSize{0xffff'ffff};
inline constexpr size_t kMaxStreamNameLength = 100;
inline constexpr size_t kMaxStreamsPerPeer = 65'536;

/// A place between two messages of a stream. Plain data, for an application to save beside its own state.
struct Cursor {
  static constexpr uint64_t kMaxIssuer = (uint64_t{1} << 56) - 1;

  uint64_t messages = 0;
  uint64_t bytes = 0;
  uint64_t digest = 0;  ///< Of all bytes so far, whatever the message sizes. Zero if ephemeral.
  bool ended = false;   ///< Past the stream's end, which counts as one last, empty message.
  /// In a received message's end: which opening of the durable receiver issued it. A receiver that resumes beyond its
  /// last commit thereby knows its state for its own. Without it the stream resumes, but forgets its earlier commits.
  /// It also records the `source_version`, for a job that restarts with no state folder.
  uint64_t issuer : 56 = 0;

  /// The issuer is no part of the place, so comparisons and structured bindings leave it out.
  bool operator==(const Cursor& other) const {
    return messages == other.messages && bytes == other.bytes && digest == other.digest && ended == other.ended;
  }
  template <size_t Index>
  const auto& get() const& {
    return std::get<Index>(std::tie(messages, bytes, digest, ended));
  }
  template <size_t Index>
  auto& get() & {
    return std::get<Index>(std::tie(messages, bytes, digest, ended));
  }
  template <size_t Index>
  auto&& get() && {
    return std::move(get<Index>());
  }
};
static_assert(sizeof(Cursor) == 32, "applications save cursors as they lie in memory");

/// Bytes, and whatever keeps them alive. With no owner, the caller does.
struct Payload {
  std::span<const std::byte> bytes;
  std::shared_ptr<const void> owner;

  static Payload copy_of(std::span<const std::byte> bytes);
};

struct Message {
  Payload payload;  ///< Lies in the posted buffer, if there was one.
  Cursor end;       ///< The place just after it. If `end.ended`, this is the stream's end and holds no bytes.
};

enum class StreamState : uint8_t {
  opening,   ///< The peer has yet to answer for the first time.
  flowing,   ///< The peer answers. A stream that is idle or yielding is flowing.
  stalled,   ///< The peer has been silent for most of a second, or see `stall_cause`.
  finished,  ///< The end was committed and acknowledged.
  failed,    ///< The failure is permanent, and `error` gives its cause.
};

std::string_view to_string(StreamState state);

/// What one end of a stream is waiting for, other than the network.
struct Waiting {
  enum class For : uint8_t {
    nothing,
    disk,  ///< This end's own disk.
    /// A receiver waits for it to receive or commit, and a sender for it to seek or to queue old messages again.
    application,
    credit,  ///< A sender waits for room at the receiver.
  };

  For what = For::nothing;
  Duration time{};  ///< The time since the wait last made progress.
};

std::string_view to_string(Waiting::For what);

struct StreamStatus {
  std::string name;
  StreamState state = StreamState::opening;
  std::optional<Address> peer;  ///< A receiver learns it from the sender.
  std::optional<Error> error;
  std::string stall_cause;  ///< This is set if the stream is stalled, or if a disk holds up its opening.
  Waiting waiting;
  Waiting peer_waiting;  ///< What the peer last reported.
};

/// What a stream knows of its other end.
struct PeerDetails {
  /// Whether the stream's other end has been heard since this one opened.
  bool peer_heard = false;
  /// The stream has failed or finished, and is still trying to tell its peer. It gives up at its timeout.
  bool is_telling_peer = false;
  /// At a receiver: how many bytes its sender had saved as acknowledged when it attached.
  uint64_t sender_acknowledged = 0;
  /// If the stream began before release 0.3: its digest at this byte is a CRC-64/XZ, which Transport::extend_digest()
  /// continues but cannot compute. A receiver that holds all the bytes may reopen at committed() with their digest.
  uint64_t crc_bytes = 0;
  /// At a durable sender: its state is about the receiver that it dials. Releases before 0.3 saved no such name.
  bool knows_receiver = false;
  /// At a sender: no receiver has shown since the opening that it still holds what acknowledged() covers.
  bool is_unconfirmed = false;
};

struct StreamOptions {
  /// A durable stream keeps a cursor in the state folder and outlives restarts. An ephemeral one fails at a restart.
  /// Both ends must agree.
  bool durable = false;
  /// States of both ends that each process is dead before its successor starts, and that no other worker opens a stream
  /// of this name and `receiver_name`. A durable stream needs either this, or attempts and a `receiver_name`, and is
  /// otherwise refused with Error(invalid_argument). Both ends must agree.
  bool no_rivals = false;
  /// The stream fails once the peer has been silent, or either end's disk has not answered, for this long. A time under
  /// 0.5 s counts as that.
  Duration timeout = std::chrono::seconds(30);
  /// The position of a durable stream's application, if it saves that itself. The default is the state folder's cursor,
  /// which a receiver may use only if it is `seekable` or `at_least_once`.
  std::optional<Cursor> resume_from;
  /// Lets a durable stream repair a receiver that lost acknowledged bytes, if both ends set it. A sender thereby says
  /// that it can read its source from any position (see SendStream::seek_request). A receiver says that it holds
  /// nothing past its position, so that nothing past it counts as delivered.
  bool seekable = false;
  /// Called on the transport's thread after anything that the stream's accessors show has changed, and never from
  /// within a call of yours. It may use or destroy any stream.
  std::function<void()> on_change;
  /// Set this on each of thousands of streams if another stream monitors the peer. The stream then sends an eighth of
  /// the heartbeats, but silence takes over 2 s to show, and `timeout` is at least 3 s. Both ends must agree.
  bool slow_heartbeat = false;
  /// For an ephemeral stream whose peer is monitored otherwise: it sends nothing while all is acknowledged. Once it has
  /// opened, only a sender with data notices a silence, after 1.4 s. Both ends must agree.
  bool sleeps_when_idle = false;
  /// A durable end on an empty state folder, or on a copy, takes over only with a higher attempt, and the stream
  /// otherwise fails with Error(fenced). With this at either end, it needs none.
  bool accepts_new_peer = false;
  /// How often the launcher has restarted or replaced this end's process, and the peer's, from zero. A higher attempt
  /// takes over. Give both, so that an end which has lost its state still refuses the peer's earlier attempts. An
  /// end that is frozen for longer than its `timeout`, and over 3.25 s, fails with Error(fenced).
  std::optional<uint32_t> attempt;
  std::optional<uint32_t> peer_attempt;
  /// In place of those two: a folder that exists, and that all hosts of both ends share. Each opening takes the next
  /// attempt there and ends all earlier ones before it returns, even if they reach each other and no successor.
  std::string attempts_folder;
  /// Names the receiving worker, as no other is named. Ends that differ in this never attach.
  std::string receiver_name;
  /// Lets a durable sender resume or seek without reading the earlier part of its source. Give any text that changes
  /// whenever that part may have, such as a run's ID. Both ends save the stream's first, and a later sender with
  /// another or none fails with Error(diverged). To add one to a stream that has begun, show the source as well, or set
  /// `checks_source`, until a message has been acknowledged.
  std::string source_version;
  /// Lets a durable receiver do without `resume_from`. It then gets a message again if it crashes before the commit,
  /// and even an acknowledged one if both ends' state folders are restored or lost.
  bool at_least_once = false;
};

struct SenderOptions : StreamOptions {
  /// For small messages such as barriers: they pass all bulk data at the sender, and count toward no burst.
  bool urgent = false;
  /// The key of the peer's endpoint, in place of this one's. The handshake then adds a P-256 exchange, so whoever has
  /// only read that key cannot decrypt the stream. They could still connect to the peer, or pose as it.
  std::optional<Key> peer_key;
  /// Says that the application compares its source by its own means with each cursor that it resumes from or seeks to.
  /// After a seek back, the stream then sends each message at once, and does not wait until it has matched a digest.
  bool checks_source = false;
  /// A durable stream finishes once its receiver has heard that the end is acknowledged, or else at the timeout. Clear
  /// this to wait only 1 s, if the receiving application succeeds without that news.
  bool awaits_confirmation = true;
  /// Bounds the bytes that the stream owns and that the receiving application has yet to receive, though a larger
  /// message may go alone. Beyond it SendStream::send() throws Error(invalid_argument), and its default there is
  /// Transport::kDefaultQueueLimit. For a Sender, see Endpoint::open_sender().
  std::optional<Bytes> queue_limit;
  /// A durable stream keeps each message until its commit is acknowledged. It has no room for another while it owns
  /// more than this in messages that were received and not committed. The default is 16 times `queue_limit`, but at
  /// least 256 MiB and at most 4 GiB.
  std::optional<Bytes> uncommitted_limit;
};

struct ReceiverOptions : StreamOptions {
  /// The transport holds messages that start within this many bytes of the last one received. With zero, the sender
  /// waits for posted buffers.
  Bytes window{16 << 20};
  /// The largest message that the transport will allocate for. It does not limit posted buffers.
  Bytes max_message = kMaxMessageSize;
  /// On an ephemeral stream, the commit of a few small messages waits up to 1 ms to share a packet. A sender that
  /// flushes ends that wait. This ends it too, for a sender that only watches acknowledged().
  bool prompt_commits = false;
  /// The sender is kept waiting until ReceiveStream::confirm_position(), while the application checks what it holds.
  bool checks_position = false;
};

class StreamPlumbing;

/// Destroying an unfinished durable stream is like a crash, so it can be opened again. An ephemeral one is aborted.
/// Calls that would change a failed stream throw its error.
class Stream {
 public:
  virtual ~Stream() = default;
  virtual StreamState state() const = 0;
  virtual StreamStatus status() const = 0;
  virtual PeerDetails peer_details() const { return {}; }
  /// What both ends have saved as delivered. A sender that resumes or seeks to an earlier place shows that place, until
  /// the messages that it queues again have proved to be the ones delivered. It goes back if the receiver has lost
  /// data, and starts at nothing toward another receiver than the last.
  virtual Cursor acknowledged() const = 0;
  /// Fails the stream at both ends with Error(aborted). The peer sees the first 200 bytes of `reason`.
  virtual void abort(std::string_view reason) = 0;
  /// Call this around each wait in which a thread blocks on the stream. If applications then wait for each other, the
  /// stream shows as stalled.
  virtual void set_blocked(bool /*blocked*/) {}

 private:
  friend class StreamPlumbing;
  virtual StreamPlumbing* plumbing() { return nullptr; }
};

class SendStream : public Stream {
 public:
  /// Queues the next message, at any time from opening. Its bytes must not change until the transport lets go of the
  /// owner, which it does by the time that the message is acknowledged, a seek is requested or the stream fails.
  /// After a restart, messages that the receiver already has are checked against its digest and not sent again.
  ///
  /// A sender that resumes or seeks past the stream's first byte needs a `source_version`, or else show_source(). Until
  /// then send(), finish(), seek() and a Sender's waits for an acknowledgement throw Error(invalid_argument).
  virtual void send(Payload message) = 0;
  /// Queues the stream's end, unless that is queued already.
  virtual void finish() = 0;
  /// The number of the next message that send() will queue, and the offset of its first byte. Its digest is zero
  /// until all that is queued has been sent, and `resume_from` takes such a cursor only while it is among the last
  /// 8,192 that were acknowledged. So read it after a flush.
  virtual Cursor queued() const = 0;
  /// How many messages the receiving application is known to have been handed, whether or not it has committed them.
  virtual uint64_t handed_over() const { return acknowledged().messages; }
  /// How much of the queued payload has yet to reach the receiving host.
  virtual Bytes unreceived() const { return {}; }

  /// For a transfer that is split over several flows: from the next message on, this stream's flow is split so, unless
  /// another of its streams has data and bids more. Throws Error(invalid_argument) unless both numbers are above 0 and
  /// at most 1.
  virtual void set_split(FlowSplit /*split*/) {}
  /// Says whether the application is waiting for an acknowledgement, and queues nothing meanwhile. If none can come
  /// until it has repeated more old messages, the stream then fails at its timeout, and does not just show as stalled.
  virtual void set_flushing(bool /*flushing*/) {}

  /// On a seekable stream: where the receiver stands, if that is outside what was queued. The queue has then been
  /// dropped, and send() and finish() throw Error(invalid_argument) until seek() is called. During a long repair it may
  /// also name the end of what was delivered, to check the source. Another request then follows.
  virtual std::optional<Cursor> seek_request() const = 0;
  /// Answers the request with the source's own cursor for that position. A different digest fails the stream as
  /// diverged. If the receiver has moved meanwhile, another request follows.
  virtual void seek(const Cursor& place) = 0;
  /// Shows that the source still has the bytes before queued(), or before seek_request(). Pass them in order, after the
  /// opening or the request, in pieces of any size. Give a `digest` of zero with the first, and with each other what
  /// the last call returned. That is the Cursor::digest of the bytes so far.
  virtual uint64_t show_source(uint64_t digest, std::span<const std::byte> /*bytes*/) { return digest; }
};

class ReceiveStream : public Stream {
 public:
  /// Gives the buffer for the next message that has none and has not been received. It must stay valid until that
  /// message or the end is received, or the stream fails or is destroyed. A message that does not fit fails the stream.
  virtual void post(std::span<std::byte> buffer) = 0;
  /// Takes all posted buffers back. What has arrived in them moves to the transport's own memory.
  virtual void withdraw() = 0;
  /// How much has come of the messages that have not been received, whole or not.
  virtual Bytes arrived() const { return {}; }
  /// Whether the next message is here whole, and may be handed over. A durable stream withholds it while its sender has
  /// not answered for 3 s, since another receiver may have taken over. So this can turn false again.
  virtual bool has_message() const = 0;
  /// The next message, if has_message().
  virtual std::optional<Message> receive() = 0;
  /// Declares everything up to `end`, the end of a received message, delivered. The commit is saved and then reported
  /// to the sender, and is complete once acknowledged() reaches it.
  virtual void commit(const Cursor& end) = 0;
  /// The last commit that is safe on this end's disk. On opening, the place where the stream resumes.
  virtual Cursor committed() const = 0;
  /// See ReceiverOptions::checks_position.
  virtual void confirm_position() {}
};

}  // namespace taketurns

template <>
struct std::tuple_size<taketurns::Cursor> : std::integral_constant<size_t, 4> {};
template <size_t Index>
struct std::tuple_element<Index, taketurns::Cursor>
    : std::tuple_element<Index, std::tuple<uint64_t, uint64_t, uint64_t, bool>> {};
