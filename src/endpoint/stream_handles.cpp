#include <fmt/format.h>

#include "crypto/fingerprint.h"
#include "endpoint/stream_handle_state.h"
#include "stream/outbox.h"

namespace taketurns {
namespace {

using Access = SharedReactor::Access;
using Patience = Deliveries::Patience;
using State = StreamHandle::State;

// A copy of this size that may be wasted costs less than a further call to check for room first.
constexpr Bytes kCheapCopy{4096};
// Giving back so many pages takes milliseconds, which the network must not wait for.
constexpr Bytes kSlowToFree{64 << 20};

/// `choose_place` is called once, and returns nothing if a seek is requested.
bool wait_for_acknowledgement(State& state, const Wait& wait, const auto& choose_place) {
  std::optional<Cursor> place;
  uint64_t seeks = 0;
  std::optional<bool> result;
  const auto end_flush = [](State* flushed) {
    if (flushed->is_open()) flushed->sending().end_flush();
  };
  state.wait_until({wait}, "waiting for an acknowledgement", [&](Access& access) {
    if (!place) {
      place = choose_place(access);
      if (!place) return true;
      access.will_await_releases();
      seeks = state.sending().seeks();
      state.sending().begin_flush();
    }
    std::unique_ptr<State, decltype(end_flush)> flushing(&state);
    result = state.sending().acknowledgement_of(*place, seeks);
    if (!result && access.may_wait() && !access.is_out_of_time()) std::ignore = flushing.release();
    return result.has_value();
  });
  return result.value_or(false);
}

/// A call that may show a sender's messages as acknowledged or dropped, and so their owners as released.
auto query(const State& state, const auto& read) {
  return state.reactor->use(Access::read, [&](Access& access) {
    if (std::holds_alternative<SendCalls>(state.calls)) access.will_await_releases(Patience::of_query);
    return read();
  });
}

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
  std::optional<uint64_t> seeks;
  bool is_queued = false;
  state.wait_until({wait}, "send", [&](Access& access) {
    access.will_await_releases();
    if (!seeks) seeks = state.sending().seeks();
    const bool is_ready = state.sending().is_ready_for(message);
    if (state.sending().seeks() != seeks) return true;
    is_queued = is_ready && queue(access, state, message, owner);
    return is_ready;
  });
  return is_queued;
}

SendResult try_send_to(State& state, Payload message, Owner owner) {
  return state.change(Access::read, [&](Access& access) {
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

// Part of an endless wait has passed if it is made of several calls.
bool State::gives_up_mutual_wait(const Wait& wait) const {
  const bool is_endless = std::max(wait.timeout, wait.rest) >= kForever / 2;
  return is_endless && std::holds_alternative<SendCalls>(calls) && open<Outbox>().give_up_mutual_wait();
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
  own->reactor->use(Access::change, [&](Access& access) {
    access.will_await_releases(Patience::of_blocking_call, own.get());
    own->reactor->streams.erase(std::exchange(own->stream, nullptr));
  });
}

State& StreamHandle::state() const {
  if (!state_) throw Error(ErrorCode::invalid_argument, "this stream handle was moved from");
  return *state_;
}

StreamStatus StreamHandle::status() const {
  return query(state(), [&] { return state().open().status(); });
}

Cursor StreamHandle::acknowledged() const {
  return query(state(), [&] { return state().open().acknowledged(); });
}

bool StreamHandle::is_acknowledged(const Cursor& place) const {
  return query(state(), [&] {
    if (std::holds_alternative<ReceiveCalls>(state().calls)) return state().receiving().holds(place);
    return state().sending().acknowledgement_of(place).value_or(false);
  });
}

void StreamHandle::abort(std::string_view reason) {
  const std::shared_ptr<State> own = state().shared_from_this();  // As in close().
  own->change(Access::change, [&](Access& access) {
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
  return state().reactor->use(Access::read,
                              [&](Access&) { return state().sending().is_ready_for(std::min(size, kMaxMessageSize)); });
}

void Sender::wait_for_room(Bytes size, const Wait& wait) const {
  State& own = state();
  own.wait_until({wait}, "send", [&](Access&) { return own.sending().is_ready_for(std::min(size, kMaxMessageSize)); });
}

std::optional<Cursor> Sender::start_finish() {
  return state().change(Access::change, [&](Access&) {
    SendCalls& calls = state().sending();
    return calls.finish() ? std::optional(calls.queued()) : std::nullopt;
  });
}

bool Sender::wait_acknowledged(const Cursor& place, const Wait& wait) {
  return wait_for_acknowledgement(state(), wait, [&](Access&) { return place; });
}

bool Sender::flush(const Wait& wait) {
  return wait_for_acknowledgement(state(), wait, [&](Access&) { return state().sending().last_queued(); });
}

bool Sender::finish(const Wait& wait) {
  return wait_for_acknowledgement(state(), wait, [&](Access& access) {
    SendCalls& calls = state().sending();
    // A call that cannot wait is refused before it has changed anything.
    if (!access.may_wait() && !calls.acknowledgement_of({.ended = true})) access.require_may_wait();
    access.will_change();
    return calls.finish() ? std::optional(calls.last_queued()) : std::nullopt;
  });
}

Cursor Sender::queued() const {
  return state().reactor->use(Access::read, [&](Access&) { return state().sending().queued(); });
}

std::optional<Cursor> Sender::seek_request() const {
  return query(state(), [&] { return state().sending().seek_request(); });
}

uint64_t Sender::show_source(uint64_t digest, std::span<const std::byte> bytes) {
  State& own = state();
  SourceReading reading =
      own.reactor->use(Access::read, [&](Access&) { return own.open<Outbox>().begin_reading(digest); });
  reading.read(bytes, extend_fingerprint);
  own.change(Access::change, [&](Access&) { own.open<Outbox>().end_reading(reading); });
  return reading.digest;
}

void Sender::seek(const Cursor& place) {
  state().change(Access::change, [&](Access&) { state().sending().seek(place); });
}

}  // namespace taketurns
