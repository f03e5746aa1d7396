// The logic of each blocking call, without the blocking. Sender and Receiver add the threads, and the fault search
// drives the same code in simulated time.
#pragma once

#include "base/ring.h"
#include "taketurns/stream.h"

namespace taketurns {

class Outbox;

/// Each call throws the error of a failed stream, unless the condition that it asks about was met first.
class SendCalls {
 public:
  /// The limit becomes `grown_limit` once the receiver has stopped taking messages. See SenderOptions.
  SendCalls(SendStream& stream, Bytes queue_limit, Bytes grown_limit, std::optional<Bytes> uncommitted_limit = {});

  /// Whether send() need wait no longer.
  bool is_ready_for(const Payload& message) { return is_ready_for(owned_size(message)); }
  /// As above, for a message of this size that the stream would own.
  bool is_ready_for(Bytes size);
  /// Whether that last returned false because too much is uncommitted.
  bool awaits_commit() const { return uncommitted_cost_ > uncommitted_limit_; }
  Bytes uncommitted_limit() const { return uncommitted_limit_; }
  /// These two queue nothing, and return false, if a seek is requested.
  bool send(Payload message);
  bool finish();
  void seek(const Cursor& place);
  /// Also notes the request, for seek_request().
  bool is_seek_requested() const;
  /// A request that the application has been told of outlasts a failure of the stream, which seek() then throws.
  std::optional<Cursor> seek_request() const;

  /// How many seeks have been answered. Each drops the queue, so a call that waits across one must return false.
  uint64_t seeks() const { return seeks_; }
  /// The position that a flush waits for. The stream itself forgets it when a seek is requested.
  Cursor last_queued() const { return last_queued_; }
  /// As SendStream::queued(), but it shows the messages that a request to seek has dropped, until that is answered.
  Cursor queued() const;
  /// Call these around each wait for an acknowledgement.
  void begin_flush() { stream_.set_flushing(++flushes_ > 0); }
  void end_flush() { stream_.set_flushing(--flushes_ > 0); }
  /// True once `place` is acknowledged, false if a seek is requested, and nothing until then.
  std::optional<bool> acknowledgement_of(const Cursor& place) const;
  /// As above, for a wait that began when seeks() had this value.
  std::optional<bool> acknowledgement_of(const Cursor& place, uint64_t seeks_before) const {
    return seeks_ == seeks_before ? acknowledgement_of(place) : false;
  }

 private:
  void follow_stream();
  static Bytes owned_size(const Payload& message) { return Bytes(message.owner ? message.bytes.size() : 0); }

  SendStream& stream_;
  Outbox& outbox_;  // The same stream.
  Bytes queue_limit_;
  Bytes grown_limit_;
  Bytes uncommitted_limit_;
  bool has_grown_ = false;
  Cursor last_queued_;
  Ring<Bytes> costs_;  // The cost of each queued message that the receiving application has not been handed yet.
  Bytes total_cost_;
  Ring<Bytes> uncommitted_;  // The cost of each earlier one that the stream still keeps.
  Bytes uncommitted_cost_;
  int flushes_ = 0;
  uint64_t seeks_ = 0;
  mutable std::optional<Cursor> reported_request_;
};

class ReceiveCalls {
 public:
  ReceiveCalls(ReceiveStream& stream, const ReceiverOptions& options)
      : stream_(stream), timeout_(options.timeout), has_no_window_(options.window == Bytes(0)) {}

  /// The next message if it is here. Past the stream's end, that is the end again. Throws
  /// Error(invalid_argument) once the sender has waited out the timeout for a receiver that gives it no room.
  std::optional<Message> take();
  /// Whether take() would give a message. It throws what take() would.
  bool is_ready() const;
  bool lacks_any_room() const { return has_no_window_ && buffers_posted_ == 0; }
  void post(std::span<std::byte> buffer);
  /// Posts the buffer for the very next message. False if the stream has ended, so that take() needs none.
  bool post_next(std::span<std::byte> buffer);
  void withdraw();

  void commit(const Cursor& end);
  /// Whether the commit of `end` is acknowledged.
  bool holds(const Cursor& end) const;

 private:
  ReceiveStream& stream_;
  Duration timeout_;
  bool has_no_window_;
  size_t buffers_posted_ = 0;
  std::optional<Cursor> end_received_;
};

}  // namespace taketurns
