#include "endpoint/stream_handle_state.h"
#include "stream/inbox.h"

namespace taketurns {
namespace {

using Access = SharedReactor::Access;
using State = StreamHandle::State;

Reassembly& reassembly_of(const State& state) { return state.open<Inbox>().reassembly(); }

/// Repeats one of Reassembly's sliced copies to its end, unless the stream is closed first.
void copy_in_slices(Access& access, const State& state, bool (Reassembly::*copy_slice)()) {
  while (state.is_open() && (reassembly_of(state).*copy_slice)()) access.yield();
}

/// One call's attempts to take the next message. It must outlive the Access, so that a large message's first place is
/// freed with the lock released.
class Taking {
 public:
  /// Only the call that has set State::receiving_into may take a message while that is set.
  Taking(State& state, bool is_receiving_into) : state_(state), is_receiving_into_(is_receiving_into) {}

  /// A message that has arrived is copied to its posted buffer whatever the deadline, since a later call would have to
  /// begin that again.
  std::optional<Message> now(Access& access) {
    while (!try_to_take() && needs_copy_) access.yield();
    return std::move(message_);
  }

  Message wait(Access& access, const Wait& wait) {
    const auto progresses = [this] { return try_to_take() || needs_copy_; };
    while (true) {
      state_.wait_until(access, progresses, wait, access.deadline_of(wait), "receive");
      if (message_) return std::move(*message_);
      if (std::optional<Message> message = now(access)) return std::move(*message);
    }
  }

 private:
  bool try_to_take() {
    needs_copy_ = false;
    if (state_.receiving_into && !is_receiving_into_) return false;
    Reassembly& reassembly = reassembly_of(state_);
    needs_copy_ = reassembly.prepare_take();
    if (needs_copy_) {
      first_place_ = reassembly.storage_of_next();
      return false;
    }
    message_ = state_.receiving().take();
    return message_.has_value();
  }

  State& state_;
  const bool is_receiving_into_;
  bool needs_copy_ = false;
  std::optional<Message> message_;
  std::shared_ptr<const void> first_place_;
};

}  // namespace

Message Receiver::receive(const Wait& wait) {
  Taking taking(state(), false);
  return state().reactor->change(Access::read, [&](Access& access) {
    Message message = taking.wait(access, wait);
    access.will_queue(0);
    return message;
  });
}

std::optional<Message> Receiver::try_receive() {
  Taking taking(state(), false);
  return state().reactor->change(Access::read, [&](Access& access) {
    std::optional<Message> message = taking.now(access);
    if (message) access.will_queue(0);
    return message;
  });
}

void Receiver::wait_for_message(const Wait& wait) const {
  State& own = state();
  own.reactor->change(Access::read, [&](Access& access) {
    const auto is_ready = [&] { return !own.receiving_into && own.receiving().is_ready(); };
    own.wait_until(access, is_ready, wait, access.deadline_of(wait), "receive");
  });
}

Message Receiver::receive_into(std::span<std::byte> buffer, const Wait& wait) {
  State& own = state();
  Taking taking(own, true);
  return own.reactor->change(Access::queue, [&](Access& access) {
    const auto is_free = [&] { return !own.receiving_into; };
    while (!is_free()) own.wait_until(access, is_free, wait, access.deadline_of(wait), "receive");
    if (!own.receiving().post_next(buffer)) return *own.receiving().take();
    own.receiving_into = true;
    const auto end_turn = [](State* state) { state->receiving_into = false; };
    const std::unique_ptr<State, decltype(end_turn)> turn(&own);
    try {
      copy_in_slices(access, own, &Reassembly::continue_post);
      return taking.wait(access, wait);
    } catch (const Error&) {  // Any other exception fails the stream, which gives the buffer back too.
      copy_in_slices(access, own, &Reassembly::prepare_withdraw);
      if (own.is_open()) own.receiving().withdraw();
      throw;
    }
  });
}

void Receiver::post(std::span<std::byte> buffer) {
  state().reactor->change(Access::queue, [&](Access& access) {
    if (state().receiving_into) {
      throw Error(ErrorCode::invalid_argument, "a buffer cannot be posted while receive_into() waits");
    }
    state().receiving().post(buffer);
    copy_in_slices(access, state(), &Reassembly::continue_post);
  });
}

void Receiver::withdraw() {
  State& own = state();
  own.reactor->change(Access::change, [&](Access& access) {
    // While this yields, other threads may take the posted buffers' messages and begin a receive_into().
    while (own.is_open() && !own.receiving_into && reassembly_of(own).prepare_withdraw()) access.yield();
    if (own.is_open() && !own.receiving_into) own.receiving().withdraw();
  });
}

void Receiver::commit(const Cursor& end, const Wait& wait) {
  State& own = state();
  own.reactor->change(Access::queue, [&](Access& access) {
    // A call that cannot wait is refused before it has changed anything. Only these two kinds of commit take time.
    if (!access.may_wait() && (own.is_durable || end.ended) && !own.receiving().holds(end)) access.require_may_wait();
    own.receiving().commit(end);
    own.wait_until(
        access, [&] { return own.receiving().holds(end); }, wait, access.deadline_of(wait), "commit");
  });
}

void Receiver::start_commit(const Cursor& end) {
  state().reactor->change(Access::queue, [&](Access&) { state().open<ReceiveStream>().commit(end); });
}

Cursor Receiver::committed() const {
  const Access access(*state().reactor, Access::read);
  return state().open<ReceiveStream>().committed();
}

}  // namespace taketurns
