#include "engine/servers.h"

#include "base/real_now.h"
#include "os/background_thread.h"
#include "os/core_claims.h"
#include "os/spare_core.h"

namespace taketurns {
namespace {

// This is longer than one pass or a short round trip, and no longer than a paced sender leaves its socket unread.
constexpr Duration kMaxBackgroundPause = std::chrono::microseconds(500);
// After sending more than this, the endpoint must listen for Acks.
constexpr size_t kMaxExchanged = 16 << 10;

}  // namespace

Servers::Servers(Reactor& reactor, CallQueue& calls, Waiters& waiters, std::function<void()> on_exception)
    : reactor_(reactor),
      calls_(calls),
      waiters_(waiters),
      on_exception_(std::move(on_exception)),
      standby_(reactor.poller().descriptor()) {}

void Servers::start() {
  background_ = start_background_thread("taketurns-loop", [this] { serve_in_background(); });
}

void Servers::stop() {
  is_stopped_ = true;
  waiters_.on_change_to_all();
  check_waiters();
  standby_.wake();
  if (external_) external_->wake();
}

void Servers::join() {
  background_.join();
  while (const Waiter* const caller = caller_) caller_.wait(caller);
}

template <typename Work>
void Servers::guard(const Work& work) noexcept {
  try {
    if (!is_stopped_) work();
  } catch (...) {
    on_exception_();
  }
}

void Servers::step(void (Reactor::*work)()) {
  guard([&] { (reactor_.*work)(); });
  if (work == &Reactor::serve && background_is_paused_) unread_since_ = real_now();
  cork_.on_released();
  check_waiters();
  if (external_ && std::this_thread::get_id() != polling_thread_ && !std::exchange(external_is_signalled_, true)) {
    external_->wake();
  }
}

void Servers::check_waiters() {
  waiters_.check();
  if (caller_sleeps_ && caller_.load()->is_over()) reactor_.poller().wake();
}

void Servers::schedule() {
  guard([this] { reactor_.schedule(callers_deadline_); });
}

void Servers::review() {
  check_waiters();
  schedule();
}

void Servers::sleep_on(const Poller& poller) {
  std::exception_ptr thrown;
  calls_.leave();
  release_core();
  try {
    poller.wait();
    if (&poller == &standby_) await_end_of_polling();
  } catch (const std::exception&) {
    thrown = std::current_exception();
  }
  calls_.enter();
  if (thrown) guard([&] { std::rethrow_exception(thrown); });
}

// A polling caller's pass over bulk data may outlast the pause. Even asking for the core would then delay that caller.
void Servers::await_end_of_polling() {
  std::unique_lock lock(polling_mutex_);
  while (polling_ || real_now() < polled_until_.load())
    polling_ended_.wait_until(lock, polling_ ? real_now() + kMaxBackgroundPause : polled_until_.load());
}

void Servers::end_polling() {
  if (polled_until_.load() == Time() || polled_until_.exchange({}) < real_now()) return;
  standby_.wake();
  const std::lock_guard lock(polling_mutex_);
  polling_ended_.notify_one();
}

bool Servers::keeps_polling() {
  const bool expects_work = caller_ != nullptr ? reactor_.expects_work_or_reply() : reactor_.expects_work();
  if (!expects_work || !may_poll()) return false;
  calls_.leave();
  offer_core();
  calls_.enter();
  return true;
}

bool Servers::stays_awake() {
  if (!reactor_.busy() && !keeps_polling()) return false;
  claim_core(real_now());
  return true;
}

void Servers::serve_in_background() {
  allow_moves();
  calls_.enter();
  for (bool woken = true; !is_stopped_;) {
    bool busy = false;
    const bool takes_over = woken && std::exchange(background_is_paused_, false);
    if (takes_over) cork_.end_exchange();
    if (caller_ == nullptr && !background_is_paused_) {
      guard([&] {
        standby_.watch(true);
        // A needless pass would signal descriptor(), and the caller's next poll() would bring this thread here again.
        if (takes_over && external_ && !cork_.is_holding()) return schedule();
        if (woken) reactor_.poller().clear();
        step(&Reactor::serve);
        busy = stays_awake();
        if (!busy) schedule();
      });
    }
    woken = !busy;
    busy || is_stopped_ ? calls_.yield() : sleep_on(standby_);
  }
  calls_.leave();
}

void Servers::before_wait(bool has_changed, bool will_serve) {
  if (!has_changed && !cork_.is_holding()) return;
  step(&Reactor::poll);
  if (!will_serve) schedule();
}

bool Servers::appoint(const Waiter& waiter) {
  if (caller_ != nullptr) return false;
  caller_ = &waiter;
  guard([&] {
    standby_.watch(false);
    if (background_is_paused_) pause_background(kMaxBackgroundPause);
  });
  return true;
}

void Servers::serve_until(Time deadline, const std::stop_token& stop) {
  const Waiter& waiter = *caller_;
  {
    const Poller& poller = reactor_.poller();
    const std::stop_callback interrupt(stop, [&poller] { poller.wake(); });
    callers_deadline_ = deadline;
    // A wait with no time left still reads the socket, or a loop of such waits would keep everybody from doing so.
    if (!waiter.is_over() && real_now() >= deadline) step(&Reactor::serve);
    while (!waiter.is_over() && !stop.stop_requested() && real_now() < deadline) {
      const bool busy = stays_awake();
      if (!busy) schedule();
      caller_sleeps_ = !busy && !waiter.is_over();
      caller_sleeps_ ? sleep_on(poller) : calls_.yield();
      caller_sleeps_ = false;
      step(&Reactor::serve);
    }
  }
  callers_deadline_ = kNever;
  cork_.on_caller_waits();
  caller_ = nullptr;
  if (is_stopped_) caller_.notify_all();
}

std::optional<bool> Servers::poll() {
  if (polling_.exchange(true)) return false;
  calls_.enter();
  polling_thread_ = std::this_thread::get_id();
  guard([this] {
    if (external_) external_->clear();
    external_is_signalled_ = false;
    if (caller_ != nullptr) return;
    if (external_) reactor_.poller().clear();
    step(&Reactor::serve);
    const Time now = real_now();
    claim_core(now);
    polled_until_ = now + kMaxBackgroundPause;
    leave_to_polling_caller();
  });
  polling_ = false;
  const std::optional<bool> busy = is_stopped_ ? std::nullopt : std::optional(caller_ == nullptr && reactor_.busy());
  calls_.leave();
  return busy;
}

void Servers::leave_to_polling_caller() {
  pause_background(kMaxBackgroundPause);
  if (external_) schedule();
}

int Servers::descriptor() {
  if (!external_) external_.emplace(reactor_.poller().descriptor()).wake();
  return external_->descriptor();
}

void Servers::after(const Change& change) {
  if (change.caller_returns && caller_ == nullptr) {
    step(&Reactor::poll);
    guard([&] { pause_background(kMaxBackgroundPause); });
  } else if (cork_.is_in_run(change.gap) && change.may_be_held) {
    const bool was_holding = cork_.is_holding();
    const bool holds = cork_.hold(change.start, change.bytes);
    if (!holds || !was_holding) guard([&] { act_in_run(holds); });
  } else {
    guard([&] { act_now(cork_.is_in_exchange() && change.bytes <= kMaxExchanged); });
  }
}

void Servers::act_now(bool caller_returns) {
  const bool caller_polls =
      caller_ == nullptr && polling_thread_ != std::thread::id() && real_now() < polled_until_.load();
  step(&Reactor::poll);
  if (caller_polls) return leave_to_polling_caller();
  if (caller_returns && caller_ == nullptr && !reactor_.busy()) return pause_background(kMaxBackgroundPause);
  schedule();
  if (caller_ != nullptr) return;
  background_is_paused_ = false;
  standby_.watch(true);
}

// The caller serves the reactor between its calls, because a second thread would contend for the core at each one.
void Servers::act_in_run(bool holds) {
  if (caller_ != nullptr) {
    holds ? reactor_.poll_within(Cork::kHold) : step(&Reactor::poll);
    return schedule();
  }
  if (!holds) {
    pause_background(kMaxBackgroundPause);
    step(&Reactor::serve);
  }
  pause_background(cork_.max_hold());
}

void Servers::pause_background(Duration time) {
  const Time now = real_now();
  if (!std::exchange(background_is_paused_, true)) unread_since_ = now;
  standby_.watch(false);
  standby_.wake_by(std::min(now + time, unread_since_ + kMaxBackgroundPause));
}

}  // namespace taketurns
