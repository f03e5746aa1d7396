#include <fmt/format.h>

#include "endpoint/stream_handle_state.h"
#include "stream/outbox.h"

namespace taketurns {
namespace {

using Access = SharedReactor::Access;
using Patience = Deliveries::Patience;
using State = StreamHandle::State;

// A copy of this size that may be wasted costs less than taking the mutex twice to check for room first.
constexpr Bytes kCheapCopy{4096};
// Giving back so many pages takes milliseconds, which the network must not wait for.
constexpr Bytes kSlowToFree{64 << 20};

bool wait_for_acknowledgement(Access& access, State& state, const Cursor& place, const Wait& wait) {
  access.will_await_releases();
  state.sending().begin_flush();
  const auto end_flush = [](State* flushed) {
    if (flushed->is_open()) flushed->sending().end_flush();
  };
  const std::unique_ptr<State, decltype(end_flush)> flushing(&state);
  std::optional<bool> result;
  const uint64_t seeks = state.sending().seeks();
  const auto settled = [&] { return (result = state.sending().acknowledgement_of(place, seeks)).has_value(); };
  try {
    state.wait_until(access, settled, wait, access.deadline_of(wait), "waiting for an acknowledgement");
  } catch (const Error& error) {
    if (error.code() != ErrorCode::deadline || !place.ended || wait.rest > Duration{}) throw;
    state.open<Outbox>().stop_lingering();  // A stream that was delivered must not seem to have failed.
    if (!settled()) throw;
  }
  return *result;
}

/// The Access of a call that may show a sender's messages as acknowledged or dropped, and so their owners as released.
struct Query : Access {
  explicit Query(const State& state) : Access(*state.reactor, Access::read) {
    if (std::holds_alternative<SendCalls>(state.calls)) will_await_releases(Patience::of_query);
  }
};

/// Who made a payload's owner. The application's may run any code when it is released.
enum class Owner : uint8_t { library, application };

bool queue(Access& access, State& state, Payload& message, Owner owner) {
  access.will_queue(message.bytes.size());
  access.will_await_releases();
  if (owner == Owner::application || Bytes(message.bytes.size()) > kSlowToFree)
    message.owner = state.reactor->deliveries().defer_release(std::move(message.owner));
  const bool is_queued = state.sending().send(std::move(message));
  if (!is_queued) return false;
  access.will_await_releases(std::nullopt);
  access.on_sent(state.open<SendStream>().unreceived());
  return true;
}

bool send_to(State& state, Payload message, Owner owner, const Wait& wait) {
  return state.reactor->change(Access::read, [&](Access& access) {
    access.will_await_releases();
    const uint64_t seeks = state.sending().seeks();
    const auto has_sought = [&] { return state.sending().seeks() != seeks; };
    const auto ready = [&] { return state.sending().is_ready_for(message) || has_sought(); };
    // Another thread may take the room before this one wakes.
    const Time deadline = access.deadline_of(wait);
    do {
      state.wait_until(access, ready, wait, deadline, "send");
    } while (!ready());
    return !has_sought() && queue(access, state, message, owner);
  });
}

SendResult try_send_to(State& state, Payload message, Owner owner) {
  return state.reactor->change(Access::read, [&](Access& access) {
    if (!state.sending().is_ready_for(message)) return SendResult::would_block;
    if (state.sending().is_seek_requested()) return SendResult::seek_requested;
    return queue(access, state, message, owner) ? SendResult::queued : SendResult::seek_requested;
  });
}

}  // namespace

std::string State::describe(std::string_view call) const {
  const StreamStatus status = open().status();
  std::string cause = status.stall_cause;
  if (cause.empty() && status.peer_waiting.what != Waiting::For::nothing) {
    cause = fmt::format("the peer has waited {} for {}", to_string(status.peer_waiting.time),
                        to_string(status.peer_waiting.what));
  }
  return fmt::format("{} on stream \"{}\" ({}, {}{}{})", call, name, to_string(status.state),
                     status.peer ? "peer " + to_string(*status.peer) : "no peer yet", cause.empty() ? "" : "; ", cause);
}

StreamHandle& StreamHandle::operator=(StreamHandle&& other) noexcept {
  const StreamHandle replaced(std::move(*this));
  state_ = std::move(other.state_);
  return *this;
}

StreamHandle::~StreamHandle() { close(); }

void StreamHandle::close() {
  if (!state_ || state_->reactor->is_inherited()) return;
  const std::shared_ptr<State> own = state_;  // A release that this waits for may destroy the handle.
  Access access(*own->reactor, Access::change);
  access.will_await_releases(Patience::of_blocking_call, own.get());
  own->reactor->streams.erase(std::exchange(own->stream, nullptr));
}

State& StreamHandle::state() const {
  if (!state_) throw Error(ErrorCode::invalid_argument, "this stream handle was moved from");
  return *state_;
}

StreamStatus StreamHandle::status() const {
  const Query query(state());
  return state().open().status();
}

Cursor StreamHandle::acknowledged() const {
  const Query query(state());
  return state().open().acknowledged();
}

bool StreamHandle::is_acknowledged(const Cursor& place) const {
  const Query query(state());
  if (std::holds_alternative<ReceiveCalls>(state().calls)) return state().receiving().holds(place);
  return state().sending().acknowledgement_of(place).value_or(false);
}

void StreamHandle::abort(std::string_view reason) {
  const std::shared_ptr<State> own = state().shared_from_this();  // As in close().
  own->reactor->change(Access::change, [&](Access& access) {
    access.will_await_releases();
    own->open().abort(reason);
  });
}

bool Sender::send(Payload message, const Wait& wait) {
  return send_to(state(), std::move(message), Owner::application, wait);
}

bool Sender::send(std::span<const std::byte> message, const Wait& wait) {
  if (Bytes(message.size()) > kMaxMessageSize) return send(Payload{message}, wait);  // Refused without the copy.
  return send_to(state(), Payload::copy_of(message), Owner::library, wait);
}

SendResult Sender::try_send(Payload message) { return try_send_to(state(), std::move(message), Owner::application); }

SendResult Sender::try_send(std::span<const std::byte> message) {
  const Bytes size(message.size());
  if (size > kMaxMessageSize) return try_send(Payload{message});  // Refused without the copy.
  if (size > kCheapCopy && !has_room_for(size)) return SendResult::would_block;
  return try_send_to(state(), Payload::copy_of(message), Owner::library);
}

bool Sender::has_room_for(Bytes size) const {
  const Access access(*state().reactor, Access::read);
  return state().sending().is_ready_for(std::min(size, kMaxMessageSize));
}

void Sender::wait_for_room(Bytes size, const Wait& wait) const {
  State& own = state();
  own.reactor->change(Access::read, [&](Access& access) {
    const auto has_room = [&] { return own.sending().is_ready_for(std::min(size, kMaxMessageSize)); };
    own.wait_until(access, has_room, wait, access.deadline_of(wait), "send");
  });
}

std::optional<Cursor> Sender::start_finish() {
  return state().reactor->change(Access::change, [&](Access&) {
    SendCalls& calls = state().sending();
    return calls.finish() ? std::optional(calls.queued()) : std::nullopt;
  });
}

bool Sender::wait_acknowledged(const Cursor& place, const Wait& wait) {
  return state().reactor->change(
      Access::read, [&](Access& access) { return wait_for_acknowledgement(access, state(), place, wait); });
}

bool Sender::flush(const Wait& wait) {
  return state().reactor->change(Access::read, [&](Access& access) {
    return wait_for_acknowledgement(access, state(), state().sending().last_queued(), wait);
  });
}

bool Sender::finish(const Wait& wait) {
  return state().reactor->change(Access::change, [&](Access& access) {
    SendCalls& calls = state().sending();
    // A call that cannot wait is refused before it has changed anything.
    if (!access.may_wait() && !calls.acknowledgement_of({.ended = true})) access.require_may_wait();
    return calls.finish() && wait_for_acknowledgement(access, state(), calls.last_queued(), wait);
  });
}

Cursor Sender::queued() const {
  const Access access(*state().reactor, Access::read);
  return state().sending().queued();
}

std::optional<Cursor> Sender::seek_request() const {
  const Query query(state());
  return state().sending().seek_request();
}

void Sender::seek(const Cursor& place) {
  state().reactor->change(Access::change, [&](Access&) { state().sending().seek(place); });
}

}  // namespace taketurns
