#include "endpoint/stream_handle_state.h"
#include "stream/inbox.h"

namespace taketurns {
namespace {

using Access = SharedReactor::Access;
using State = StreamHandle::State;

Reassembly& reassembly_of(const State& state) { return state.open<Inbox>().reassembly(); }

/// Repeats `slice` while it returns true, unless the stream is closed. The network is served in between.
void in_slices(State& state, const auto& slice) {
  while (state.change(Access::change, [&](Access&) { return state.is_open() && slice(); })) {
  }
}

/// Returns whether another slice must follow.
bool withdraw_slice(State& state) {
  if (reassembly_of(state).prepare_withdraw()) return true;
  state.receiving().withdraw();
  return false;
}

/// One call's attempts to take the next message. A message that has arrived is copied to its posted buffer whatever the
/// deadline, since a later call would have to begin that again.
class Taking {
 public:
  explicit Taking(State& state, std::optional<std::span<std::byte>> buffer = {}) : state_(state), buffer_(buffer) {}

  std::optional<Message> now() {
    while (!message_ && state_.change(Access::read, [this](Access& access) { return advance(access); })) {
    }
    return std::move(message_);
  }

  Message wait(const WaitLimit& limit) {
    while (!message_) state_.wait_until(limit, "receive", [this](Access& access) { return advance(access); });
    return std::move(*message_);
  }

  void withdraw() {
    if (has_posted_) in_slices(state_, [this] { return state_.receiving_into = withdraw_slice(state_); });
  }

 private:
  /// Returns whether it took the message, or copied a slice of it.
  bool advance(Access& access) {
    if (state_.open(); state_.receiving_into && !has_posted_) return false;
    if (buffer_ && !has_posted_ && state_.receiving().post_next(*buffer_)) {
      state_.receiving_into = has_posted_ = is_moving_ = true;
      access.will_queue(0);
    }
    Reassembly& reassembly = reassembly_of(state_);
    is_moving_ = is_moving_ && reassembly.continue_post();
    if (is_moving_ || reassembly.prepare_take()) {
      if (!is_moving_) first_place_ = reassembly.storage_of_next();
      access.will_change();
      return true;
    }
    message_ = state_.receiving().take();
    if (!message_) return false;
    state_.receiving_into = false;
    access.will_queue(0);
    return true;
  }

  State& state_;
  const std::optional<std::span<std::byte>> buffer_;
  bool has_posted_ = false;  // This call has set State::receiving_into.
  bool is_moving_ = false;   // What had arrived before that is being moved into the buffer.
  std::optional<Message> message_;
  std::shared_ptr<const void> first_place_;  // This is slow to free, so the caller's thread does that.
};

}  // namespace

Message Receiver::receive(const Wait& wait) { return Taking(state()).wait({wait}); }

std::optional<Message> Receiver::try_receive() { return Taking(state()).now(); }

void Receiver::wait_for_message(const Wait& wait) const {
  State& own = state();
  own.wait_until({wait}, "receive", [&](Access&) { return own.receiving().is_ready() && !own.receiving_into; });
}

Message Receiver::receive_into(std::span<std::byte> buffer, const Wait& wait) {
  Taking taking(state(), buffer);
  try {
    return taking.wait({wait});
  } catch (...) {
    taking.withdraw();
    throw;
  }
}

void Receiver::post(std::span<std::byte> buffer) {
  State& own = state();
  const auto move_slice = [&] { return reassembly_of(own).continue_post(); };
  const bool is_moving = own.change(Access::queue, [&](Access&) {
    if (own.receiving_into) {
      throw Error(ErrorCode::invalid_argument, "a buffer cannot be posted while receive_into() waits");
    }
    own.receiving().post(buffer);
    return move_slice();
  });
  if (is_moving) in_slices(own, move_slice);
}

// Between the slices, other threads may take the posted buffers' messages and begin a receive_into().
void Receiver::withdraw() {
  State& own = state();
  in_slices(own, [&] { return !own.receiving_into && withdraw_slice(own); });
}

void Receiver::commit(const Cursor& end, const Wait& wait) {
  State& own = state();
  own.wait_until({wait}, "commit", [&](Access& access) {
    if (!access.has_changed()) {
      // A call that cannot wait is refused before it has changed anything. Only these two kinds of commit take time.
      if (!access.may_wait() && (own.is_durable || end.ended) && !own.receiving().holds(end)) return false;
      access.will_queue(0);
      own.receiving().commit(end);
    }
    return own.receiving().holds(end);
  });
}

void Receiver::start_commit(const Cursor& end) {
  state().change(Access::queue, [&](Access&) { state().open<ReceiveStream>().commit(end); });
}

Cursor Receiver::committed() const {
  return state().reactor->use(Access::read, [&](Access&) { return state().open<ReceiveStream>().committed(); });
}

}  // namespace taketurns
