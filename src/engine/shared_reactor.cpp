#include "engine/shared_reactor.h"

#include <fmt/format.h>

#include "base/despite_exceptions.h"
#include "os/background_thread.h"
#include "os/spare_core.h"

namespace taketurns {
namespace {

// This is longer than one pass or a short round trip, and no longer than a paced sender leaves its socket unread.
constexpr Duration kMaxBackgroundPause = std::chrono::microseconds(500);
// A caller that has waited this long for the lock takes the serving thread to be waiting too.
constexpr Duration kMaxWaitForServer = std::chrono::milliseconds(10);
// After sending more than this, the endpoint must listen for Acks.
constexpr size_t kMaxExchanged = 16 << 10;

// The time is read after unlocking, so that the gap between calls does not include contention for the lock.
thread_local struct {
  const SharedReactor* reactor = nullptr;
  Time ended;
} last_call;

thread_local size_t accesses_here = 0;

Time real_now() { return std::chrono::steady_clock::now(); }
Error closed_error() { return {ErrorCode::cancelled, "the endpoint was closed"}; }

}  // namespace

Error cut_short(const Wait& wait, std::string_view call) {
  if (wait.stop.stop_requested()) return {ErrorCode::cancelled, fmt::format("{} was cancelled", call)};
  return {ErrorCode::deadline, fmt::format("{} did not end within {}", call, to_string(wait.timeout))};
}

SharedReactor::SharedReactor(const EndpointOptions& options, std::shared_ptr<SharedState> shared)
    : close_later_(std::make_shared<Delivery>([this] { std::shared_ptr(std::move(closing_self_))->close(); })),
      transport_callback_(std::make_shared<Delivery>([this] { run_transport_callback(); })),
      deliveries_({.after_each = [this] { after_delivery(); },
                   .on_exception =
                       [this] {
                         const std::lock_guard lock(mutex_);
                         stop(true);
                       }}),
      reactor_(std::in_place, options, deliveries_.defer_log(options.log), std::move(shared)),
      address_(reactor_->address()),
      disk_(reactor_->disk()),
      closed_error_(std::make_exception_ptr(closed_error())),
      standby_(reactor_->poller().descriptor()) {
  const auto list_callback = [this] { deliveries_.add(transport_callback_); };
  reactor_->application_transport().set_host({.on_callback_due = list_callback,
                                              .on_release_due = list_callback,
                                              .fail = [this] { stop_and_throw(); },
                                              .lock = [this] { return lock_for_call(); },
                                              .unlock = [this](bool has_changed) { unlock_after_call(has_changed); }});
  background_ = start_background_thread("taketurns-loop", [this] { serve_in_background(); });
}

void SharedReactor::close() {
  if (is_inherited()) return;
  if (is_callers())
    throw Error(ErrorCode::invalid_argument,
                "an action or callback that holds the transport cannot close its endpoint");
  std::call_once(closed_, [this] {
    std::unique_lock lock(mutex_);
    await_action();
    const bool healthy = !failure_;
    closing_ = true;
    failure_ = closed_error_;
    // The streams go before the lock is released, since a caller that sees the endpoint closed may free its buffers.
    reactor_->transport();
    streams.clear();
    if (healthy) despite_exceptions([this] { reactor_->poll(); });  // This tells their peers.

    check_waiters();
    standby_.wake();
    if (external_) external_->wake();
    vacated_.wait(lock, [this] { return accesses_ == 0; });
    transport_callback_->is_cancelled = true;
    posting_.lock();
    takes_posts_ = false;
    posting_.unlock();
    reactor_.reset();
    lock.unlock();
    background_.join();
  });
  deliveries_.stop();
}

void SharedReactor::close_soon() noexcept {
  if (is_inherited() || !is_callers()) return close();
  closing_self_ = weak_from_this().lock();
  deliveries_.add(close_later_);
}

bool SharedReactor::lock_for_call() {
  if (is_inherited() || mutex_.held_by_caller()) return false;
  mutex_.lock();
  if (!mutex_.is_reserved()) reactor_->transport();  // This advances its clock.
  return true;
}

void SharedReactor::unlock_after_call(bool has_changed) {
  if (is_inherited()) return;
  if (has_changed && !failure_ && !mutex_.is_reserved()) {
    reactor_->poll_within({});
    schedule();
  }
  mutex_.unlock();
}

void SharedReactor::await_action() {
  const uint64_t ticket = tickets_taken_++;
  action_ended_.wait(mutex_, [&] { return !mutex_.has_reserver() && ticket == tickets_served_; });
  if (++tickets_served_ != tickets_taken_) action_ended_.notify_all();
}

void SharedReactor::after_delivery() {
  if (waiting_for_deliveries_ == 0) return;
  const std::lock_guard lock(mutex_);
  check_waiters();
  schedule();
}

void SharedReactor::run_transport_callback() {
  Access access(*this, Access::change);
  if (closing_) return;
  try {
    access.act(&ApplicationTransport::run_next);
  } catch (const abi::__forced_unwind&) {
    throw;
  } catch (...) {
    if (is_inherited()) return;
    stop(true);
  }
  if (!closing_ && reactor_->application_transport().has_work()) deliveries_.add(transport_callback_);
}

void SharedReactor::post(std::function<void()> action) {
  home_.require_current();
  const std::lock_guard lock(posting_);
  if (takes_posts_) reactor_->post(std::move(action));
}

bool SharedReactor::poll() {
  home_.require_current();
  if (is_callers()) throw Error(ErrorCode::invalid_argument, "a callback cannot poll its endpoint");
  if (polling_.exchange(true)) return false;
  const std::lock_guard lock(mutex_);
  polling_thread_ = std::this_thread::get_id();
  guard([this] {
    if (external_) external_->clear();
    external_is_signalled_ = false;
    if (server_ != nullptr) return;
    if (external_) reactor_->poller().clear();
    step(&Reactor::serve);
    polled_until_ = real_now() + kMaxBackgroundPause;
    leave_to_polling_caller();
  });
  polling_ = false;
  if (failure_) std::rethrow_exception(failure_);
  return server_ == nullptr && reactor_->busy();
}

void SharedReactor::leave_to_polling_caller() {
  pause_background(kMaxBackgroundPause);
  if (external_) schedule();
}

int SharedReactor::descriptor() {
  const Access access(*this, Access::read);
  access.transport();  // Throws once closed.
  if (!external_) external_.emplace(reactor_->poller().descriptor()).wake();
  return external_->descriptor();
}

void SharedReactor::read_state_ahead(std::string_view stream, std::string_view role, const StreamOptions& options) {
  if (!is_inherited()) taketurns::read_state_ahead(disk_.get(), stream, role, options);
}

template <typename Work>
void SharedReactor::guard(const Work& work) noexcept {
  try {
    if (!failure_) work();
  } catch (...) {
    stop(reactor_->take_application_threw());
  }
}

void SharedReactor::stop(bool is_the_applications) noexcept {
  if (failure_) return;
  const std::exception_ptr thrown = failure_ = std::current_exception();
  if (on_exception_) on_exception_([this] { reactor_->serve(); });
  const Error cause = reactor_->fail_streams();
  reactor_->report_failures();
  failure_ = is_the_applications ? thrown : std::make_exception_ptr(cause);
  check_waiters();
  if (external_) external_->wake();
}

void SharedReactor::stop_and_throw() {
  stop(false);
  std::rethrow_exception(failure_);
}

void SharedReactor::sleep_on(const Poller& poller) {
  std::exception_ptr thrown;
  mutex_.unlock();
  try {
    poller.wait();
    // A polling caller's pass over bulk data may outlast the pause. Even asking for the lock would then delay that
    // caller.
    while (&poller == &standby_ && (polling_ || real_now() < polled_until_.load())) {
      std::this_thread::sleep_until(polling_ ? real_now() + kMaxBackgroundPause : polled_until_.load());
    }
  } catch (const std::exception&) {
    thrown = std::current_exception();
  }
  mutex_.lock();
  if (thrown) guard([&] { std::rethrow_exception(thrown); });
}

bool SharedReactor::keeps_polling() {
  const bool expects_work = server_ != nullptr ? reactor_->expects_work_or_reply() : reactor_->expects_work();
  if (!expects_work || !may_poll()) return false;
  mutex_.unlock();
  offer_core();
  mutex_.lock();
  return true;  // Another thread may have changed anything meanwhile.
}

void SharedReactor::serve_in_background() {
  const std::lock_guard lock(mutex_);
  for (bool woken = true; !failure_;) {
    bool busy = false;
    const bool takes_over = woken && std::exchange(background_is_paused_, false);
    if (takes_over) cork_.end_exchange();
    if (server_ == nullptr && !background_is_paused_) {
      guard([&] {
        standby_.watch(true);
        // A needless pass would signal descriptor(), and the caller's next poll() would bring this thread here again.
        if (takes_over && external_ && !cork_.is_holding()) return schedule();
        if (woken) reactor_->poller().clear();
        step(&Reactor::serve);
        busy = reactor_->busy();
        if (!busy) schedule();
      });
    }
    if (failure_) return;
    if (!busy && server_ == nullptr && !background_is_paused_) busy = keeps_polling();
    woken = !busy;
    busy ? mutex_.yield() : sleep_on(standby_);
  }
}

void SharedReactor::serve_while_waiting(Waiter& waiter) {
  Poller& poller = reactor_->poller();
  const std::stop_callback interrupt(waiter.stop, [&poller] { poller.wake(); });
  server_ = &waiter;
  guard([&] {
    standby_.watch(false);
    if (background_is_paused_) pause_background(kMaxBackgroundPause);
  });
  // A wait with no time left still reads the socket, or a loop of such waits would keep everybody from doing so.
  if (real_now() >= waiter.deadline) step(&Reactor::serve);
  while (!waiter.finished && !waiter.stop.stop_requested() && real_now() < waiter.deadline) {
    const bool busy = reactor_->busy() || keeps_polling();
    if (!busy) schedule();
    busy || waiter.finished ? mutex_.yield() : sleep_on(poller);
    step(&Reactor::serve);
  }
  server_ = nullptr;
}

void SharedReactor::follow(Waiter& waiter) {
  std::optional<std::condition_variable_any> woken;
  guard([&] { waiter.woken = &woken.emplace(); });
  if (woken) woken->wait_until(mutex_, waiter.stop, waiter.deadline, [&waiter] { return waiter.finished; });
  waiter.woken = nullptr;
}

void SharedReactor::step(void (Reactor::*work)()) {
  // The serving thread gets only one turn among all the callers, which is too rare if there are hundreds.
  if (work == &Reactor::poll && real_now() - std::max(last_call_began_, caught_up_at_) > kMaxWaitForServer)
    work = &Reactor::serve_network;
  guard([&] {
    (*reactor_.*work)();
    if (work != &Reactor::poll && !reactor_->busy()) caught_up_at_ = real_now();
  });
  if (work == &Reactor::serve && background_is_paused_) unread_since_ = real_now();
  cork_.on_released();
  check_waiters();
  if (external_ && std::this_thread::get_id() != polling_thread_ && !std::exchange(external_is_signalled_, true)) {
    external_->wake();
  }
}

void SharedReactor::check(Waiter& waiter) {
  try {
    if (failure_) std::rethrow_exception(failure_);
    if (waiter.done()) waiter.finished = true;  // The condition may stop the endpoint, which finishes it too.
  } catch (const Error&) {
    waiter.failure = std::current_exception();
    waiter.finished = true;
  } catch (...) {
    waiter.finished = true;
    if (waiter.is_the_cores) stop(false);
    waiter.failure = waiter.is_the_cores ? failure_ : std::current_exception();
  }
}

void SharedReactor::check_waiters() {
  for (Waiter* waiter : waiters_) {
    if (waiter->finished || (!waiter->is_the_cores && mutex_.has_reserver() && !failure_)) continue;
    check(*waiter);
    if (!waiter->finished) continue;
    if (waiter->woken != nullptr) {
      waiter->woken->notify_one();
    } else if (waiter->thread != std::this_thread::get_id()) {
      reactor_->poller().wake();
    }
  }
}

void SharedReactor::schedule() {
  guard([this] { reactor_->schedule(server_ != nullptr ? server_->deadline : kNever); });
}

void SharedReactor::act_now(bool caller_returns) {
  const bool caller_polls =
      server_ == nullptr && polling_thread_ != std::thread::id() && real_now() < polled_until_.load();
  step(&Reactor::poll);
  if (caller_polls) return leave_to_polling_caller();
  if (caller_returns && server_ == nullptr && !reactor_->busy()) return pause_background(kMaxBackgroundPause);
  schedule();
  if (server_ != nullptr) return;
  background_is_paused_ = false;
  standby_.watch(true);
}

// The caller serves the reactor between its calls, because a second thread would contend for the lock at each one.
void SharedReactor::act_in_run(bool holds) {
  if (server_ != nullptr) {
    holds ? reactor_->poll_within(Cork::kMaxHold) : step(&Reactor::poll);
    return schedule();
  }
  if (!holds) {
    pause_background(kMaxBackgroundPause);
    step(&Reactor::serve);
  }
  pause_background(Cork::kMaxHold);
}

void SharedReactor::pause_background(Duration time) {
  const Time now = real_now();
  if (!std::exchange(background_is_paused_, true)) unread_since_ = now;
  standby_.watch(false);
  standby_.wake_by(std::min(now + time, unread_since_ + kMaxBackgroundPause));
}

SharedReactor::Access::Access(SharedReactor& shared, Purpose purpose)
    : shared_(shared), purpose_(purpose), nested_(shared.is_callers()) {
  shared_.home_.require_current();
  has_locked_ = !nested_ || shared_.lock_for_call();
  if (nested_) return;
  prepare_to_throw();
  shared_.mutex_.lock();
  ++shared_.accesses_;
  ++accesses_here;
  shared_.last_call_began_ = start_;
  if (shared_.reactor_) shared_.reactor_->set_time(start_);
}

SharedReactor::Access::~Access() {
  if (nested_) {
    // No poll follows a change that a wait's condition makes.
    if (purpose_ != read && !shared_.failure_) shared_.reactor_->poll_within(kMaxBackgroundPause);
    if (has_locked_) shared_.unlock_after_call(purpose_ != read);
    return;
  }
  --accesses_here;
  if (shared_.is_inherited()) return;  // The holder has forked.
  const bool changed = purpose_ != read && !shared_.closing_;
  bool was_quick = false;  // A quick call skips the second clock reading, which would be much of its cost.
  if (changed) {
    Cork& cork = shared_.cork_;
    if (will_return_ && shared_.server_ == nullptr) {
      shared_.step(&Reactor::poll);
      shared_.guard([&] { shared_.pause_background(kMaxBackgroundPause); });
    } else if (cork.is_in_run(last_call.reactor == &shared_ ? start_ - last_call.ended : kForever) &&
               purpose_ == queue) {
      const bool was_holding = cork.is_holding();
      const bool holds = cork.hold(start_, bytes_);
      was_quick = holds && was_holding;
      if (!was_quick) shared_.guard([&] { shared_.act_in_run(holds); });
    } else {
      shared_.guard([&] { shared_.act_now(cork.is_in_exchange() && bytes_ <= kMaxExchanged); });
    }
  }
  if (--shared_.accesses_ == 0 && shared_.closing_) shared_.vacated_.notify_all();
  if (changed) last_call.reactor = &shared_;
  shared_.mutex_.unlock();
  if (patience_for_releases_) shared_.deliveries_.await_releases(*patience_for_releases_, awaited_source_);
  if (changed) last_call.ended = was_quick ? start_ : real_now();
}

void SharedReactor::Access::yield() {
  if (nested_ && has_locked_) shared_.mutex_.yield();
  if (nested_) return;
  purpose_ = change;
  shared_.guard([this] {
    if (shared_.server_ == nullptr) shared_.step(&Reactor::serve);
    shared_.act_now(false);
  });
  shared_.mutex_.yield();
  shared_.reactor_->transport();
}

bool SharedReactor::Access::is_held_here() { return accesses_here > 0; }

void SharedReactor::Access::act(const std::function<void(ApplicationTransport&)>& action) {
  if (!nested_) shared_.await_action();
  if (shared_.closing_) throw closed_error();
  shared_.deliveries_.start();
  ApplicationTransport& transport = shared_.reactor_->application_transport();
  if (!has_locked_) return action(transport);
  if (!nested_) {
    shared_.reactor_->poll_within(kMaxUnserved);  // A long action's first changes must not wait for its end.
    shared_.schedule();
    shared_.mutex_.reserve_until(real_now() + kMaxUnserved);
  }
  const auto end = [](Access* access) {
    SharedReactor& shared = access->shared_;
    if (!shared.lock_for_call() || access->nested_) return;
    shared.mutex_.end_reservation();
    shared.action_ended_.notify_all();
  };
  const std::unique_ptr<Access, decltype(end)> acting(this);
  shared_.mutex_.unlock();
  action(transport);
}

Core& SharedReactor::Access::transport() const {
  if (shared_.closing_) throw closed_error();
  return shared_.reactor_->transport();
}

Transport& SharedReactor::Access::working_transport() const {
  if (shared_.failure_) std::rethrow_exception(shared_.failure_);
  return transport();
}

Statistics SharedReactor::Access::statistics() {
  Statistics all = transport().begin_statistics();
  while (transport().add_streams(all)) yield();
  return all;
}

Time SharedReactor::Access::deadline_of(const Wait& wait) const {
  return start_ + std::clamp(wait.timeout, Duration(0), kForever);
}

void SharedReactor::Access::require_may_wait() const {
  if (!may_wait()) throw Error(ErrorCode::invalid_argument, "a callback cannot wait for an endpoint");
}

bool SharedReactor::Access::wait_until(const std::function<bool()>& done, Time deadline, const std::stop_token& stop) {
  Waiter waiter{.done = done, .deadline = deadline, .stop = stop};
  if (!nested_) shared_.await_action();
  ++shared_.waiting_for_deliveries_;  // This comes before the first check, so that no delivery goes unseen.
  const auto leave = [](std::atomic<size_t>* count) { --*count; };
  const std::unique_ptr<std::atomic<size_t>, decltype(leave)> waiting(&shared_.waiting_for_deliveries_);
  return wait(waiter);
}

bool SharedReactor::Access::wait_for_core(const std::function<bool()>& done, Time deadline,
                                          const std::stop_token& stop) {
  Waiter waiter{.done = done, .deadline = deadline, .stop = stop, .is_the_cores = true};
  return wait(waiter);
}

bool SharedReactor::Access::wait(Waiter& waiter) {
  shared_.check(waiter);
  if (!waiter.finished) {
    require_may_wait();
    shared_.guard([&] { shared_.waiters_.push_back(&waiter); });
    if (shared_.failure_) std::rethrow_exception(shared_.failure_);
    if (purpose_ != read || shared_.cork_.is_holding()) {
      shared_.step(&Reactor::poll);
      if (shared_.server_ != nullptr) shared_.schedule();
    }
    if (shared_.server_ != nullptr) {
      shared_.follow(waiter);
    } else if (!waiter.finished) {
      shared_.serve_while_waiting(waiter);
    }
    std::erase(shared_.waiters_, &waiter);
    shared_.cork_.on_caller_waits();
    purpose_ = change;  // The background thread's next wake-up must be scheduled.
    shared_.reactor_->transport();
  }
  if (waiter.failure) std::rethrow_exception(waiter.failure);
  return waiter.finished;
}

}  // namespace taketurns
