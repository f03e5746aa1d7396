#pragma once

#include "engine/call_queue.h"
#include "engine/cork.h"
#include "engine/reactor.h"
#include "engine/waiters.h"

namespace taketurns {

/// Decides which thread serves a shared reactor. A caller that must wait does so itself, which saves a second wake-up
/// when its result arrives. So does one that polls, or makes a quick run of calls. A background thread serves it at
/// other times. Only the core's owner makes these calls, except where they say otherwise.
class Servers {
 public:
  /// A call that has changed the core.
  struct Change {
    Time start;
    Duration gap{};  ///< The time since its thread's last one.
    size_t bytes = 0;
    bool may_be_held = false;     ///< See Cork.
    bool caller_returns = false;  ///< Its thread expects to wait or call again at once.
  };

  /// `on_exception` is called in the handler of one that the reactor has thrown, and must call stop().
  Servers(Reactor& reactor, CallQueue& calls, Waiters& waiters, std::function<void()> on_exception);

  /// The owner's constructor calls this last.
  void start();
  /// Nobody serves after this.
  void stop();
  /// For a thread that does not own the core. After stop(), it waits until no thread uses the reactor.
  void join();

  /// Sends what the call has made due, now or soon.
  void after(const Change& change);
  /// Sends what a call that is about to wait, or any that is held, has made due.
  void before_wait(bool has_changed, bool will_serve);
  /// Tries the waiting calls, and has the core polled when it is due.
  void review();
  /// Makes the waiter's thread the server, unless another caller is. It must then call serve_until().
  bool appoint(const Waiter& waiter);
  void serve_until(Time deadline, const std::stop_token& stop);

  /// These two are as in Endpoint. Any thread that does not own the core may call the first, which returns nothing
  /// once the endpoint has stopped.
  std::optional<bool> poll();
  int descriptor();
  /// Any thread may call this, to have the background thread take over from a polling caller now.
  void end_polling();

 private:
  template <typename Work>
  void guard(const Work& work) noexcept;
  void step(void (Reactor::*work)());
  void check_waiters();
  void schedule();
  /// Leaves the core meanwhile.
  void sleep_on(const Poller& poller);
  void await_end_of_polling();
  /// Whether to serve again instead of sleeping. It offers the processor and the core to other threads.
  bool keeps_polling();
  /// Whether there is work at once, or keeps_polling().
  bool stays_awake();
  void serve_in_background();
  void leave_to_polling_caller();
  void act_now(bool caller_returns);
  void act_in_run(bool holds);
  /// Keeps the background thread asleep for up to `time`.
  void pause_background(Duration time);

  Reactor& reactor_;
  CallQueue& calls_;
  Waiters& waiters_;
  const std::function<void()> on_exception_;
  bool is_stopped_ = false;
  Cork cork_;

  std::atomic<const Waiter*> caller_ = nullptr;  // The call whose thread serves.
  Time callers_deadline_ = kNever;
  bool caller_sleeps_ = false;

  std::atomic<bool> polling_ = false;
  std::thread::id polling_thread_;  // The last thread that called poll().
  std::atomic<Time> polled_until_;  // That thread is expected to call again before this time.
  std::mutex polling_mutex_;
  SteadyCondition polling_ended_;
  std::optional<Poller> external_;  // This watches the reactor for descriptor().
  bool external_is_signalled_ = false;

  Poller standby_;  // Where the background thread sleeps. It watches the reactor unless a caller serves.
  bool background_is_paused_ = false;
  Time unread_since_;  // While it is paused: since when nobody has read or watched the socket.
  std::jthread background_;
};

}  // namespace taketurns
