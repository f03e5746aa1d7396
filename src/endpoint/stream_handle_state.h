// The state that a Sender or a Receiver refers to. Use it only while holding an Access.
#pragma once

#include <variant>

#include "engine/shared_reactor.h"
#include "engine/stream_calls.h"

namespace taketurns {

class StreamWatch;

struct StreamHandle::State : std::enable_shared_from_this<State> {
  bool is_open() const { return stream != nullptr && !reactor->closed(); }

  /// Throws Error(cancelled) once the stream or its endpoint is closed.
  template <typename Kind = Stream>
  Kind& open() const {
    if (!is_open()) throw Error(ErrorCode::cancelled, "stream \"" + name + "\" was closed");
    return static_cast<Kind&>(*stream);
  }

  SendCalls& sending() {
    open();
    return std::get<SendCalls>(calls);
  }
  ReceiveCalls& receiving() {
    open();
    return std::get<ReceiveCalls>(calls);
  }

  /// Access::wait_for_core(), with the stream's name, state and peer in the error of a wait that is cut short.
  template <typename Done>
  void wait_until(SharedReactor::Access& access, const Done& done, const Wait& wait, Time deadline,
                  std::string_view call) const {
    const auto unblock = [](const State* state) {
      if (state->is_open()) state->stream->set_blocked(false);
    };
    open().set_blocked(true);
    const std::unique_ptr<const State, decltype(unblock)> blocked(this);
    if (!access.wait_for_core(std::cref(done), deadline, wait.stop)) throw cut_short(wait, describe(call));
  }

  std::string describe(std::string_view call) const;

  std::shared_ptr<SharedReactor> reactor;
  std::string name;
  bool is_durable = false;
  Stream* stream = nullptr;  // Owned by the reactor.
  std::variant<std::monostate, SendCalls, ReceiveCalls> calls;
  bool receiving_into = false;  // A call of receive_into() has the next message.
  std::vector<StreamWatch*> watches;
  bool update_is_due = false;  // A timer will update the watches.
};

}  // namespace taketurns
