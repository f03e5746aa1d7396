#include <fmt/format.h>

#include "runtime/stream_handle_state.h"

namespace taketurns {
namespace {

using Access = SharedReactor::Access;
using State = StreamHandle::State;

bool is_acknowledged(const Stream& stream, const Cursor& place) {
  return place.ended ? stream.state() == StreamState::finished : stream.acknowledged().messages >= place.messages;
}

/// Whether `place` is acknowledged. Throws the stream's error if it never will be, or if the error casts doubt on what
/// was. A peer may well close a stream once it has committed all that it expects.
bool holds(const State& state, const Cursor& place) {
  const Stream& stream = state.open();
  const bool reached = is_acknowledged(stream, place);
  if (stream.state() != StreamState::failed) return reached;
  const ErrorCode code = state.failure().code();
  const bool peer_left =
      code == ErrorCode::aborted || code == ErrorCode::peer_silent || code == ErrorCode::peer_restarted;
  if (reached && peer_left && place.messages > 0) return true;
  throw state.failure();
}

/// False if a seek is requested first.
bool wait_for_room(Access& access, const State& state, const Payload& message, const Wait& wait) {
  const auto ready = [&] { return state.working<SendStream>().seek_request() || state.backlog.has_room_for(message); };
  // Another thread may take the room before this one wakes.
  const Time deadline = access.deadline_of(wait);
  do {
    state.wait_until(access, ready, wait, deadline, "send");
  } while (!ready());
  return !state.open<SendStream>().seek_request();
}

bool wait_for_acknowledgement(Access& access, const State& state, const Cursor& place, const Wait& wait) {
  bool reached = false;
  const auto settled = [&] {
    if (state.open<SendStream>().seek_request()) return true;
    return reached = holds(state, place);
  };
  state.wait_until(access, settled, wait, access.deadline_of(wait), "waiting for an acknowledgement");
  return reached;
}

/// The next message if it is here. Past the stream's end, that is the end again.
std::optional<Message> take_message(State& state) {
  auto& stream = state.working<ReceiveStream>();
  std::optional<Message> message = stream.receive();
  if (message) {
    if (state.buffers_posted > 0) --state.buffers_posted;
    if (message->end.ended) state.end_received = message->end;
    return message;
  }
  if (state.end_received) return Message{.end = *state.end_received};
  if (stream.committed().ended) return Message{.end = stream.committed()};
  return std::nullopt;
}

void withdraw_buffers(State& state) {
  state.buffers_posted = 0;
  if (state.is_open() && state.open().state() != StreamState::failed) state.open<ReceiveStream>().withdraw();
}

}  // namespace

std::string State::describe(std::string_view call) const {
  const StreamStatus status = open().status();
  return fmt::format("{} on stream \"{}\" ({}, {})", call, name, to_string(status.state),
                     status.peer ? "peer " + to_string(*status.peer) : "no peer yet");
}

StreamHandle& StreamHandle::operator=(StreamHandle&& other) noexcept {
  const StreamHandle replaced(std::move(*this));
  state_ = std::move(other.state_);
  return *this;
}

StreamHandle::~StreamHandle() { close(); }

void StreamHandle::close() {
  if (!state_ || state_->reactor->is_inherited()) return;
  const Access access(*state_->reactor, Access::change);
  state_->reactor->streams.extract(std::exchange(state_->stream, nullptr));
}

State& StreamHandle::state() const {
  if (!state_) throw Error(ErrorCode::invalid_argument, "this stream handle was moved from");
  return *state_;
}

StreamStatus StreamHandle::status() const {
  const Access access(*state().reactor, Access::read);
  return state().open().status();
}

Cursor StreamHandle::acknowledged() const {
  const Access access(*state().reactor, Access::read);
  return state().open().acknowledged();
}

void StreamHandle::abort(std::string_view reason) {
  const Access access(*state().reactor, Access::change);
  state().open().abort(reason);
}

bool Sender::send(Payload message, const Wait& wait) {
  Access access(*state().reactor, Access::read);
  if (!wait_for_room(access, state(), message, wait)) return false;
  access.will_queue(message.bytes.size());
  auto& stream = state().open<SendStream>();
  const uint64_t number = stream.queued().messages;
  stream.send(state().backlog.counted(std::move(message)));
  state().last_queued = {.messages = number + 1};
  return true;
}

bool Sender::send(std::span<const std::byte> message, const Wait& wait) {
  if (Bytes(message.size()) > kMaxMessageSize) return send(Payload{message}, wait);  // Refused without the copy.
  return send(Payload::copy_of(message), wait);
}

bool Sender::wait_acknowledged(const Cursor& place, const Wait& wait) {
  Access access(*state().reactor, Access::read);
  return wait_for_acknowledgement(access, state(), place, wait);
}

bool Sender::flush(const Wait& wait) {
  Access access(*state().reactor, Access::read);
  const auto& stream = state().open<SendStream>();
  return wait_for_acknowledgement(access, state(),
                                  stream.state() == StreamState::failed ? state().last_queued : stream.queued(), wait);
}

bool Sender::finish(const Wait& wait) {
  Access access(*state().reactor, Access::change);
  auto& stream = state().working<SendStream>();
  if (stream.seek_request()) return false;
  state().last_queued = {.ended = true};
  if (!stream.queued().ended) stream.finish();
  return wait_for_acknowledgement(access, state(), state().last_queued, wait);
}

Cursor Sender::queued() const {
  const Access access(*state().reactor, Access::read);
  return state().open<SendStream>().queued();
}

std::optional<Cursor> Sender::seek_request() const {
  const Access access(*state().reactor, Access::read);
  return state().open<SendStream>().seek_request();
}

void Sender::seek(const Cursor& place) {
  const Access access(*state().reactor, Access::change);
  state().open<SendStream>().seek(place);
  state().last_queued = place;
}

Message Receiver::receive(const Wait& wait) {
  State& own = state();
  Access access(*own.reactor, Access::read);
  std::optional<Message> message;
  const auto taken = [&] {
    if (!own.receiving_into) message = take_message(own);
    return message.has_value();
  };
  own.wait_until(access, taken, wait, access.deadline_of(wait), "receive");
  access.will_queue(0);
  return std::move(*message);
}

Message Receiver::receive_into(std::span<std::byte> buffer, const Wait& wait) {
  State& own = state();
  Access access(*own.reactor, Access::queue);
  const Time deadline = access.deadline_of(wait);
  const auto my_turn = [&] { return !own.receiving_into; };
  while (!my_turn()) own.wait_until(access, my_turn, wait, deadline, "receive");
  auto& stream = own.working<ReceiveStream>();
  if (own.end_received || stream.committed().ended) return *take_message(own);
  if (own.buffers_posted > 0) {
    throw Error(ErrorCode::invalid_argument, "the next message has a posted buffer already, so call receive()");
  }

  stream.post(buffer);
  own.receiving_into = true;
  std::optional<Message> message;
  try {
    own.wait_until(
        access, [&] { return (message = take_message(own)).has_value(); }, wait, deadline, "receive");
  } catch (...) {
    own.receiving_into = false;
    withdraw_buffers(own);
    throw;
  }
  own.receiving_into = false;
  return std::move(*message);
}

void Receiver::post(std::span<std::byte> buffer) {
  const Access access(*state().reactor, Access::queue);
  if (state().receiving_into) {
    throw Error(ErrorCode::invalid_argument, "a buffer cannot be posted while receive_into() waits");
  }
  state().open<ReceiveStream>().post(buffer);
  ++state().buffers_posted;
}

void Receiver::withdraw() {
  const Access access(*state().reactor, Access::change);
  if (state().buffers_posted > 0) withdraw_buffers(state());
}

void Receiver::commit(const Cursor& end, const Wait& wait) {
  const State& own = state();
  Access access(*own.reactor, Access::queue);
  if (!is_acknowledged(own.open(), end)) own.open<ReceiveStream>().commit(end);
  own.wait_until(
      access, [&] { return holds(own, end); }, wait, access.deadline_of(wait), "commit");
}

void Receiver::start_commit(const Cursor& end) {
  const Access access(*state().reactor, Access::queue);
  state().open<ReceiveStream>().commit(end);
}

Cursor Receiver::committed() const {
  const Access access(*state().reactor, Access::read);
  return state().open<ReceiveStream>().committed();
}

}  // namespace taketurns
