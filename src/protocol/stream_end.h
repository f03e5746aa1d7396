#pragma once

#include "protocol/context.h"
#include "protocol/cursor_file.h"
#include "protocol/fence.h"

namespace taketurns {

/// Whether `a` is an earlier place than `b`, even if messages were cut differently on the way to them.
inline bool is_before(const Cursor& a, const Cursor& b) {
  return std::tie(a.bytes, a.ended, a.messages) < std::tie(b.bytes, b.ended, b.messages);
}

/// Heartbeats would not come often enough to meet a timeout below half a second.
inline Duration timeout_of(const StreamOptions& options) {
  return std::clamp<Duration>(options.timeout, std::chrono::milliseconds(500), kForever);
}

/// What the two ends of a stream have in common: saved state, fencing, and the state that the application sees.
class StreamEnd {
 public:
  static constexpr Duration kStallAfter = std::chrono::milliseconds(800);

  StreamEnd(const StreamEnd&) = delete;
  StreamEnd& operator=(const StreamEnd&) = delete;
  virtual ~StreamEnd() = default;

  /// The endpoint cannot go on. This works even with no memory to be had.
  void fail_with_endpoint(const Error& cause) noexcept;

 protected:
  /// `role` is "sender" or "receiver".
  StreamEnd(Context& context, std::string name, const StreamOptions& options, std::string_view role);

  virtual std::optional<Address> peer() const = 0;
  /// Called once. The end must let go of the application's buffers.
  virtual void on_failed() = 0;
  virtual void on_saved() = 0;
  /// Whether the stream is done even if the peer never speaks again.
  virtual bool needs_no_peer() const { return false; }
  virtual std::string_view silence_in_words() const { return "has been silent"; }

  StreamStatus describe() const { return {name_, state_, peer(), error_}; }
  bool is_over() const { return state_ == StreamState::finished || state_ == StreamState::failed; }
  Duration silence() const { return context_.clock.awake() - last_heard_; }
  /// The Reset that the peer should get, if it should get one.
  std::optional<Reset> reset_for(const Binding& binding) const;

  void notify();
  void hear_peer();
  /// The peer says that it has not heard this end for half of kStallAfter. That does not end the silence.
  void hear_deaf_peer();
  void mark_finished();
  void fail(ErrorCode code, std::string_view cause);
  void fail(const Reset& reset);
  void fail_as_succeeded();
  void throw_if_failed() const;
  [[noreturn]] void refuse(std::string_view cause) const;
  /// Saves the fence's epochs too.
  void save(const Cursor& cursor, bool finished = false);

  Context& context_;
  const std::string name_;
  const bool durable_;
  const bool seekable_;
  CursorFile file_;
  const Cursor start_;  // Where this incarnation resumed.
  Fence fence_;
  StreamState state_ = StreamState::opening;

 private:
  void enter(StreamState state);
  void enter_failure(ErrorCode code, std::string_view cause);
  void watch_silence();

  const Duration timeout_;
  const std::string_view peer_role_;
  std::optional<Error> error_;
  std::optional<std::string> reason_for_peer_;
  Time last_heard_;
  std::optional<Time> peer_deaf_since_;
  Timer watchdog_;
  bool has_callback_;
  Timer callback_;
};

}  // namespace taketurns
