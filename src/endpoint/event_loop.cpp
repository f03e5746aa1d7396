#include "taketurns/event_loop.h"

#include <cxxabi.h>

#include <list>
#include <thread>

#include "base/despite_exceptions.h"
#include "durable/lease.h"
#include "engine/reactor.h"
#include "os/spare_core.h"

namespace taketurns {
namespace {

[[nodiscard]] auto set_while_held(bool& flag) {
  const auto clear = [](bool* held) { *held = false; };
  flag = true;
  return std::unique_ptr<bool, decltype(clear)>(&flag);
}

/// Keeps the core's events from the application's hook until the core has finished its pass.
class HeldEvents {
 public:
  explicit HeldEvents(LogOptions log) : log_(std::move(log)) {}
  HeldEvents(const HeldEvents&) = delete;
  HeldEvents& operator=(const HeldEvents&) = delete;
  ~HeldEvents() { log_events(); }

  LogOptions options_for_core() {
    if (!log_.hook) return log_;
    return {[this](const LogEvent& event) { events_.push_back(event); }, log_.level};
  }

  void log_events() {
    for (const LogEvent& event : std::exchange(events_, {})) despite_exceptions([&] { log_.hook(event); });
  }

 private:
  const LogOptions log_;
  std::list<LogEvent> events_;
};

}  // namespace

class EventLoop::Implementation : private HeldEvents, public Reactor {
 public:
  explicit Implementation(const EndpointOptions& options)
      : HeldEvents(options.log), Reactor(options, options_for_core()), application_(application_transport()) {
    // Callbacks come from the core's timers, which are safe points.
    application_.set_host({.on_callback_due =
                               [this] {
                                 if (!is_within_call_) application_.run_next();
                               },
                           .on_release_due = [] {},
                           .fail = [this] { throw fail_streams(); },
                           .lock = [this] { return set_time_for_call(), false; },
                           .serve_meanwhile = [this] { return serve_within_call(); },
                           // Messages that a timer sends would keep the loop polling, whether or not replies came.
                           .on_sent =
                               [this](Bytes unreceived) {
                                 if (has_heard()) on_sent(unreceived, last_pass_);
                               }});
  }

  // The reactor may own streams, which use the host as they close.
  ~Implementation() { application_.drop_lock(); }

  ApplicationTransport& application() { return application_; }

  /// Applies EventLoop::run()'s rules to the exceptions of `work`.
  auto guarded(const auto& work) {
    home().require_current();
    try {
      return work();
    } catch (const abi::__forced_unwind&) {  // The thread is being cancelled, or is exiting.
      throw;
    } catch (...) {
      if (is_watched) poller().wake();  // The interrupted pass may have left work undone.
      if (take_application_threw()) throw;
      const Error cause = fail_streams();
      report_failures();
      application_.run_next();
      log_events();
      throw Error(cause);
    }
  }

  void make_pass() {
    const auto passing = set_while_held(is_within_pass_);
    last_pass_ = std::chrono::steady_clock::now();
    serve();
    if (application_.has_work()) {
      application_.run_next();
      poll_within({});  // That may have used the streams, and more may be listed.
    }
    log_events();
  }

  /// Call it before a pass. A loop that is polled rarely must stay for a round trip, or no lease would ever be renewed.
  bool awaits_echo() {
    constexpr Duration kRoundTrip = std::chrono::milliseconds(50);
    if (!disk()) return false;
    const Time now = std::chrono::steady_clock::now();
    if (now - last_pass_ >= kLease * 5 / 6) awaits_echo_until_ = now + kRoundTrip;
    if (now - last_pass_ >= kMaxUnserved) awaits_look_until_ = now + kRoundTrip;
    return now < awaits_echo_until_;
  }
  /// Call it after that pass. A look at a shared folder counts only if the loop was not away meanwhile.
  bool awaits_look() { return last_pass_ < awaits_look_until_ && disk()->shared_folders().is_awaited(); }

  bool is_watched = false;  // The caller has asked for descriptor().
  std::atomic<bool> stopping = false;
  std::atomic<int> calls_of_stop = 0;  // Those under way. It is no mutex, so that a signal handler may stop the loop.

 private:
  /// The callbacks of a quick pass share its time.
  void set_time_for_call() {
    if (!home().is_current()) return;
    if (!is_within_pass_ || std::chrono::steady_clock::now() >= last_pass_ + kMaxUnserved) set_time_unserved();
  }

  /// Serves the network if a pass is overdue, and leaves the callbacks listed. The call may come from a callback, since
  /// that runs at a safe point. Returns how soon to do this again.
  Duration serve_within_call() {
    constexpr Duration kIdlePause = std::chrono::milliseconds(1);
    const Duration left = last_pass_ + kMaxUnserved - std::chrono::steady_clock::now();
    if (left > Duration{}) return left;
    const auto within = set_while_held(is_within_call_);
    try {
      serve_network();
    } catch (const abi::__forced_unwind&) {
      throw;
    } catch (...) {
      throw fail_streams();
    }
    return busy() ? Duration{} : kIdlePause;
  }

  ApplicationTransport& application_;
  Time last_pass_ = std::chrono::steady_clock::now();
  Time awaits_echo_until_;
  Time awaits_look_until_;
  bool is_within_pass_ = false;
  bool is_within_call_ = false;
};

EventLoop::EventLoop(const EndpointOptions& options) : implementation_(std::make_unique<Implementation>(options)) {}

EventLoop::~EventLoop() {
  if (!implementation_->home().is_current()) {
    [[maybe_unused]] const Implementation* const the_parents = implementation_.release();
    return;
  }
  while (implementation_->calls_of_stop > 0) std::this_thread::yield();
}

Transport& EventLoop::transport() {
  implementation_->home().require_current();
  return implementation_->application();
}

Address EventLoop::address() const { return implementation_->address(); }

void EventLoop::on_refusal(std::function<void(const Address&)> action) {
  Implementation& loop = *implementation_;
  loop.home().require_current();
  if (!action) return loop.on_refusal(nullptr);
  loop.on_refusal([&loop, shared = std::make_shared<decltype(action)>(std::move(action))](const Address& peer) {
    loop.post([weak = std::weak_ptr(shared), peer] {
      if (const auto current = weak.lock()) (*current)(peer);
    });
  });
}

void EventLoop::close_in_forked_children() {}

void EventLoop::run() {
  Implementation& loop = *implementation_;
  loop.guarded([&] {
    while (true) {
      loop.make_pass();
      if (loop.stopping.exchange(false)) return;
      if (loop.busy()) continue;
      if (loop.expects_work_or_reply() && core_is_spare()) continue;
      loop.schedule();
      loop.poller().wait();
    }
  });
}

// A caller that never asked for descriptor() is spared the system calls that keep it up to date.
bool EventLoop::poll() {
  Implementation& loop = *implementation_;
  return loop.guarded([&] {
    if (loop.is_watched) loop.poller().clear();
    const bool awaits_echo = loop.awaits_echo();
    loop.make_pass();
    if (loop.is_watched) loop.schedule();
    return loop.busy() || awaits_echo || loop.awaits_look();
  });
}

int EventLoop::descriptor() {
  Implementation& loop = *implementation_;
  loop.home().require_current();
  if (!std::exchange(loop.is_watched, true)) loop.poller().wake();
  return loop.poller().descriptor();
}

void EventLoop::stop() {
  Implementation& loop = *implementation_;
  ++loop.calls_of_stop;
  loop.stopping = true;
  loop.poller().wake();
  --loop.calls_of_stop;
}

void EventLoop::stay_awake(Duration time) { implementation_->stay_awake(time); }

void EventLoop::post(std::function<void()> action) {
  implementation_->home().require_current();
  implementation_->post(std::move(action));
}

}  // namespace taketurns
