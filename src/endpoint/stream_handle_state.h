// The state that a Sender or a Receiver refers to. Use it only within a call of its endpoint.
#pragma once

#include <variant>

#include "engine/shared_reactor.h"
#include "engine/stream_calls.h"

namespace taketurns {

class StreamWatch;

struct StreamHandle::State : std::enable_shared_from_this<State> {
  using Access = SharedReactor::Access;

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

  /// SharedReactor::change(), after which the calls that wait on this stream are tried again.
  template <typename Work>
  auto change(Access::Purpose purpose, const Work& work) {
    return reactor->change(purpose, [&](Access& access) {
      reactor->on_change(subject);
      return work(access);
    });
  }

  /// SharedReactor::wait_for_core(), which throws if the wait is cut short. The error gives the stream's name, state
  /// and peer. The stream counts as blocked between the attempts.
  template <typename Attempt>
  void wait_until(const WaitLimit& limit, std::string_view call, const Attempt& attempt) {
    const auto tell_others = [](const State* state) { state->reactor->on_change(state->subject); };
    bool is_blocked = false;
    const auto blocked_attempt = [&](Access& access) {
      const bool was_blocked = std::exchange(is_blocked, false);
      if (was_blocked) open().set_blocked(false);
      std::unique_ptr<const State, decltype(tell_others)> ending(this);
      const bool is_mutual = was_blocked && gives_up_mutual_wait(limit.wait);
      if (is_mutual) access.make_last_attempt();
      if (attempt(access)) return true;
      access.require_may_wait();
      if (is_mutual) throw MutualWaitError(describe(call) + " was given up. To wait longer, give the call a deadline");
      if (access.is_out_of_time()) throw cut_short(limit.wait, describe(call));
      open().set_blocked(is_blocked = true);
      std::ignore = ending.release();
      return false;
    };
    reactor->wait_for_core(limit, std::cref(blocked_attempt), &subject);
  }

  std::string describe(std::string_view call) const;
  bool gives_up_mutual_wait(const Wait& wait) const;

  std::shared_ptr<SharedReactor> reactor;
  std::string name;
  bool is_durable = false;
  Stream* stream = nullptr;  // Owned by the reactor.
  std::variant<std::monostate, SendCalls, ReceiveCalls> calls;
  bool receiving_into = false;  // A call of receive_into() has the next message.
  WaitSubject subject;
  std::vector<StreamWatch*> watches;
  bool update_is_due = false;  // A timer will update the watches.
};

}  // namespace taketurns
