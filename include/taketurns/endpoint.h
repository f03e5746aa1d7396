// The blocking interface. Every call here may be made from any thread. Within a callback, a call that would have to
// wait throws Error(invalid_argument).
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>

#include "taketurns/event_loop.h"

namespace taketurns {

class SharedReactor;

/// How long a call may block, in real time. It then throws Error(deadline), or Error(cancelled) once a stop is
/// requested, and the stream lives on. A call that need not block succeeds whatever this says.
struct Wait {
  template <typename Count, typename Period>
  Wait(std::chrono::duration<Count, Period> limit, std::stop_token token = {})
      : timeout(from_seconds(std::chrono::duration<double>(limit).count())), stop(std::move(token)) {}

  Duration timeout;  ///< May be zero, or kForever.
  std::stop_token stop;
  Duration rest{};  ///< If one wait is made of several calls: how long it goes on after this one's timeout.
};

/// A sender's call that has no deadline throws this, with ErrorCode::deadline, once the applications have waited for
/// each other for the stream's timeout, and for at least 10 s. The stream lives on.
class MutualWaitError : public Error {
 public:
  explicit MutualWaitError(const std::string& message) : Error(ErrorCode::deadline, message) {}
};

/// What Sender and Receiver share; see Stream. A blocking call on a failed stream throws the stream's error.
class StreamHandle {
 public:
  StreamHandle(StreamHandle&&) noexcept = default;
  StreamHandle& operator=(StreamHandle&& other) noexcept;
  ~StreamHandle();

  StreamStatus status() const;
  Cursor acknowledged() const;
  /// Whether `place` is acknowledged. It does not block, but throws the stream's error if `place` never will be.
  bool is_acknowledged(const Cursor& place) const;
  void abort(std::string_view reason);
  /// Destroys the stream, as the destructor does. Calls under way and later ones throw Error(cancelled). If another
  /// thread is in the stream's `on_change`, this waits for it, except within Endpoint::with_transport().
  void close();

  struct State;

 protected:
  explicit StreamHandle(std::shared_ptr<State> state) : state_(std::move(state)) {}
  State& state() const;

 private:
  friend class Selector;
  std::shared_ptr<State> state_;
};

enum class SendResult : uint8_t { queued, would_block, seek_requested };

/// The blocking calls that return a bool return true, unless the stream is seekable and the receiver's position is
/// outside the queue. They then return false at once, having done nothing. Answer seek_request() with seek(), and send
/// from there.
class Sender : public StreamHandle {
 public:
  /// Queues a message without copying it, and blocks only for room in the queue (see Endpoint::open_sender). If that
  /// wait fails, the message is not queued. With no owner, the bytes must stay unchanged until the message is
  /// acknowledged, or the stream fails or is closed.
  bool send(Payload message, const Wait& wait);
  /// As above, but queues a copy of the message.
  bool send(std::span<const std::byte> message, const Wait& wait);
  /// Blocks until `place`, a value of queued(), is acknowledged.
  bool wait_acknowledged(const Cursor& place, const Wait& wait);
  /// Blocks until all that is queued now is acknowledged.
  bool flush(const Wait& wait);
  /// Queues the stream's end, and blocks until it is acknowledged. It may be called again after a deadline.
  bool finish(const Wait& wait);

  /// These two are send() without blocking. A Selector says when to try again.
  [[nodiscard]] SendResult try_send(Payload message);
  [[nodiscard]] SendResult try_send(std::span<const std::byte> message);
  /// Whether a message of this size could be queued now. It is also true if a seek is requested.
  bool has_room_for(Bytes size) const;
  /// Blocks until has_room_for() is true.
  void wait_for_room(Bytes size, const Wait& wait) const;
  /// Queues the stream's end without blocking, and returns the place after it. Nothing if a seek is requested.
  std::optional<Cursor> start_finish();

  Cursor queued() const;
  /// Once a call has reported a request, it stays until it is answered. If the stream fails meanwhile, seek() throws.
  std::optional<Cursor> seek_request() const;
  void seek(const Cursor& place);
  /// As SendStream::show_source(). The endpoint goes on working meanwhile.
  uint64_t show_source(uint64_t digest, std::span<const std::byte> bytes);

 private:
  friend class Endpoint;
  using StreamHandle::StreamHandle;
};

class Receiver : public StreamHandle {
 public:
  /// The next message. The stream's end comes as a message too, with `end.ended`, and is committed like any other.
  Message receive(const Wait& wait);
  /// As receive(), but does not block. A Selector says when to try again.
  std::optional<Message> try_receive();
  /// Blocks until try_receive() would give a message.
  void wait_for_message(const Wait& wait) const;
  /// The next message, in `buffer`, which the transport no longer touches once this returns or throws. A message that
  /// does not fit fails the stream.
  Message receive_into(std::span<std::byte> buffer, const Wait& wait);
  /// Gives a buffer ahead of time, for receive(); see ReceiveStream::post.
  void post(std::span<std::byte> buffer);
  /// Takes back all the buffers that post() gave. No message is lost.
  void withdraw();

  /// Declares all up to `end` delivered, and blocks until both ends have saved that. A deadline does not undo it.
  void commit(const Cursor& end, const Wait& wait);
  /// As commit(), but does not block. The commit is complete once acknowledged() reaches `end`.
  void start_commit(const Cursor& end);
  /// The last commit that is safe on this end's disk. On opening, the place where the stream resumes.
  Cursor committed() const;

 private:
  friend class Endpoint;
  using StreamHandle::StreamHandle;
};

/// A Transport on a UDP socket, with a thread that serves it. A blocked caller serves it in that thread's place.
///
/// A second thread runs the callbacks and the log hook, and releases the owners of payloads. It does so in order, one
/// at a time, and with no lock held. So a callback may take a lock, use any endpoint, close this one or call exit(),
/// and a slow one delays only the other callbacks. An exception from a callback stops the endpoint: it fails every
/// stream, and is thrown by every later blocking call.
class Endpoint {
 public:
  static constexpr Bytes kDefaultQueueLimit{256 << 20};
  static constexpr Bytes kGrownQueueLimit{int64_t{2} << 30};

  /// Throws Error(system), Error(storage) or Error(invalid_argument).
  explicit Endpoint(const EndpointOptions& options);
  Endpoint(Endpoint&&) noexcept = default;
  Endpoint& operator=(Endpoint&& other) noexcept;
  ~Endpoint();

  Address address() const;

  /// `queue_limit` bounds the bytes that the stream owns and that the receiving application has yet to receive.
  /// Sender::send() blocks while a message would exceed it, though a larger message may go alone. A durable stream also
  /// keeps what was received until it is committed, up to `uncommitted_limit`. The default is kDefaultQueueLimit. It
  /// grows to kGrownQueueLimit once a receiver has taken nothing for a second, since that receiver may be sending a
  /// whole burst of its own first. The limit may be given in `options` too.
  Sender open_sender(const Peer& peer, std::string name, SenderOptions options = {},
                     std::optional<Bytes> queue_limit = {});
  Receiver open_receiver(std::string name, const ReceiverOptions& options = {});

  void declare_burst(Bytes size);
  /// As Transport::set_computing().
  void set_computing(bool is_computing);
  /// As Transport::extend_digest(). The endpoint goes on working meanwhile.
  uint64_t extend_digest(uint64_t digest, std::span<const std::byte> bytes) const;
  Statistics statistics() const;
  /// As Transport::events().
  std::vector<LogEvent> events(uint64_t after = 0) const;

  /// Runs `action` at once, with the transport to itself. So do the callbacks that it gives to the transport, which
  /// must therefore take no lock that is held around a call of this endpoint, and not call close(). If one lasts over
  /// 0.1 s, the network is served between its calls, so streams may then change under it. Streams that it opens may be
  /// used and destroyed only in such actions and callbacks, and must be destroyed before close(). An exception from
  /// `action` passes through.
  void with_transport(const std::function<void(Transport&)>& action);
  /// Blocks until `done` returns true. It is called with the transport to itself, whenever that may have changed and
  /// after each callback.
  void wait_until(const std::function<bool()>& done, const Wait& wait);

  /// Serves the transport for one pass on this thread, unless another caller is serving it, and never sleeps. The
  /// endpoint's own thread pauses until half a millisecond passes without a call. Returns whether more work is ready at
  /// once. Throws the exception that stopped the endpoint, if there was one.
  bool poll();
  /// For the caller's own epoll or event loop. It is readable whenever poll() has work, timers included, and whenever
  /// another thread has served the transport since the last poll(). So call poll(), look at the streams, and then wait
  /// on it. The endpoint owns it.
  int descriptor();
  /// As EventLoop::on_refusal().
  void on_refusal(std::function<void(const Address&)> action);
  /// As Transport::lanes().
  int lanes() const;

  /// Closes every Sender and Receiver, and frees the port and the state folder, as the destructor does. Calls under
  /// way and later ones throw Error(cancelled). It waits for the callbacks to end, unless it is called from one.
  void close();

 private:
  SharedReactor& reactor() const;
  std::shared_ptr<SharedReactor> reactor_;
};

}  // namespace taketurns
