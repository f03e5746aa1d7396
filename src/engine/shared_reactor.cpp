#include "engine/shared_reactor.h"

#include <cxxabi.h>
#include <fmt/format.h>

#include "base/despite_exceptions.h"
#include "base/real_now.h"
#include "os/background_thread.h"

namespace taketurns {
namespace {

// The time is read after leaving the core, so that the gap between calls does not include contention for it.
thread_local struct {
  const SharedReactor* reactor = nullptr;
  Time ended;  // The time in the reads that followed is added.
  int reads = 0;
} last_change;
// A binding asks whether a call can go through before it makes the call. A thread that keeps asking is waiting.
constexpr int kMaxReadsInGap = 2;

Error closed_error() { return {ErrorCode::cancelled, "the endpoint was closed"}; }

}  // namespace

Error cut_short(const Wait& wait, std::string_view call) {
  if (wait.stop.stop_requested()) return {ErrorCode::cancelled, fmt::format("{} was cancelled", call)};
  return {ErrorCode::deadline, fmt::format("{} did not end within {}", call, to_string(wait.timeout))};
}

SharedReactor::Access::Access(SharedReactor& shared, Purpose purpose)
    : shared_(shared), purpose_(purpose), is_nested_(shared.is_nested()) {
  shared_.home_.require_current();
  prepare_to_throw();
  change_.gap = last_change.reactor == &shared_ ? change_.start - last_change.ended : kForever;
}

// A gap is the application's own time. If waiting for the background thread counted, no run would ever displace that.
SharedReactor::Access::~Access() {
  if (is_nested_ || shared_.is_inherited()) return;
  if (patience_for_releases_) shared_.deliveries_.await_releases(*patience_for_releases_, awaited_source_);
  if (has_changed()) {
    last_change = {&shared_, real_now()};
  } else if (last_change.reactor == &shared_ && last_change.reads < kMaxReadsInGap) {
    ++last_change.reads;
    last_change.ended += real_now() - change_.start;
  }
}

bool SharedReactor::Access::is_held_here() { return CallQueue::owns_any(); }

Core& SharedReactor::Access::transport() const {
  if (shared_.closing_) throw closed_error();
  return shared_.reactor_->transport();
}

Transport& SharedReactor::Access::working_transport() const {
  if (shared_.failure_) std::rethrow_exception(shared_.failure_);
  return transport();
}

void SharedReactor::Access::require_may_wait() const {
  if (!may_wait()) throw Error(ErrorCode::invalid_argument, "a callback cannot wait for an endpoint");
}

SharedReactor::SharedReactor(const EndpointOptions& options, std::shared_ptr<SharedState> shared)
    : close_later_(std::make_shared<Delivery>([this] { std::shared_ptr(std::move(closing_self_))->close(); })),
      transport_callback_(std::make_shared<Delivery>([this] { run_transport_callback(); })),
      deliveries_({.after_each =
                       [this] {
                         if (waiting_for_deliveries_ > 0) calls_.run([this] { servers_.review(); });
                       },
                   .on_exception =
                       [this] {
                         calls_.enter();
                         stop(true);
                         calls_.leave();
                       }}),
      reactor_(std::in_place, options, deliveries_.defer_log(options.log), std::move(shared)),
      address_(reactor_->address()),
      disk_(reactor_->disk()),
      closed_error_(std::make_exception_ptr(closed_error())),
      servers_(*reactor_, calls_, waiters_, [this] { stop(reactor_->take_application_threw()); }) {
  const auto list_callback = [this] { deliveries_.add(transport_callback_); };
  const auto fail = [this] {
    stop(false);
    std::rethrow_exception(failure_);
  };
  reactor_->application_transport().set_host({.on_callback_due = list_callback,
                                              .on_release_due = list_callback,
                                              .fail = fail,
                                              .lock = [this] { return enter_from_action(); },
                                              .unlock = [this](bool has_changed) { leave_to_action(has_changed); }});
  servers_.start();
}

void SharedReactor::as_owner(const auto& work) { calls_.is_owner() ? work() : calls_.run(std::cref(work)); }

bool SharedReactor::try_once(Access& access, const Attempt& attempt, OnException on_exception) noexcept {
  try {
    return attempt(access);
  } catch (const Error&) {
    access.thrown_ = std::current_exception();
  } catch (...) {
    if (on_exception == OnException::stop) stop(false);
    access.thrown_ = on_exception == OnException::stop ? failure_ : std::current_exception();
  }
  return true;
}

void SharedReactor::end_call(Access& access) {
  if (!access.has_changed() || failure_ || is_inherited()) return;
  if (access.is_nested_) return reactor_->poll_within({});
  access.change_.may_be_held = access.purpose_ == Access::queue;
  servers_.after(access.change_);
}

void SharedReactor::call(Access::Purpose purpose, OnException on_exception, const Attempt& work) {
  Access access(*this, purpose);
  const bool is_from_action = access.is_nested_ && enter_from_action();
  as_owner([&] {
    if (!closing_ && !access.is_nested_) reactor_->set_time(access.change_.start);
    try_once(access, work, on_exception);
    end_call(access);
  });
  if (is_from_action) leave_to_action(access.has_changed());
  if (access.thrown_) std::rethrow_exception(access.thrown_);
}

bool SharedReactor::wait(const WaitLimit& limit, const Attempt& attempt, OnException on_exception,
                         WaitSubject* subject) {
  // The attempt itself may stop the endpoint.
  const auto checked = [&](Access& access) {
    if (!failure_ && attempt(access) && !failure_) return true;
    if (failure_) std::rethrow_exception(failure_);
    access.require_may_wait();
    return false;
  };
  if (is_nested()) return call(Access::read, on_exception, checked), true;

  Access access(*this, Access::read);
  if (!limit.deadline) limit.deadline = access.change_.start + std::clamp(limit.wait.timeout, Duration(0), kForever);
  enum class Role : uint8_t { none, server, sleeper } role = Role::none;
  const auto try_again = [&] {
    if (!try_once(access, checked, on_exception)) return false;
    if (role != Role::server && access.has_changed() && !failure_) reactor_->poll_within({});
    return true;
  };
  std::optional<Waiter> waiter;
  as_owner([&] {
    if (!closing_) reactor_->set_time(access.change_.start);
    const auto enlist = [&](Access&) { return waiters_.add(waiter.emplace(std::cref(try_again), subject)), false; };
    if (try_once(access, checked, on_exception) || try_once(access, std::cref(enlist), OnException::stop))
      return end_call(access);
    role = servers_.appoint(*waiter) ? Role::server : Role::sleeper;
    servers_.before_wait(access.has_changed(), role == Role::server);
  });

  bool is_done = true;
  const auto conclude = [&] {
    if (!waiter->is_over()) {
      waiters_.end(*waiter);
      access.is_out_of_time_ = true;
      is_done = try_once(access, checked, on_exception);
    }
    access.will_change();  // The background thread's next wake-up must be scheduled.
    end_call(access);
  };
  if (role == Role::server) {
    calls_.enter();
    servers_.serve_until(*limit.deadline, limit.wait.stop);
    conclude();
    calls_.leave();
  } else if (role == Role::sleeper && !waiter->sleep_until(*limit.deadline, limit.wait.stop)) {
    as_owner(conclude);
  }
  if (access.thrown_) std::rethrow_exception(access.thrown_);
  return is_done;
}

bool SharedReactor::wait_until(const Wait& limit, const Attempt& done) {
  ++waiting_for_deliveries_;  // This comes before the first attempt, so that no delivery goes unseen.
  const auto leave = [](std::atomic<size_t>* count) { --*count; };
  const std::unique_ptr<std::atomic<size_t>, decltype(leave)> waiting(&waiting_for_deliveries_);
  const auto outside_actions = [&](Access& access) {
    return (access.is_nested_ || actor_.load() == std::thread::id()) && done(access);
  };
  // A condition that holds already must be seen, even by a call that may not wait or has no time to.
  if (!is_nested() && actor_.load() != std::thread::id()) actions_.run([] {});
  return wait({limit}, outside_actions, OnException::pass, nullptr);
}

/// While it lives, its thread has the core reserved, though it is the owner only during each of its calls.
class SharedReactor::Action {
 public:
  explicit Action(SharedReactor& shared) : shared_(shared), access_(shared, Access::change) {
    if (access_.is_nested_) return;
    shared.actions_.enter();
    shared.calls_.enter();
    shared.actor_ = std::this_thread::get_id();
    if (!shared.failure_) {
      shared.reactor_->poll_within(kMaxUnserved);  // A long action's first changes must not wait for its end.
      shared.servers_.review();
    }
    shared.calls_.reserve_until(shared.action_lapses_at_ = real_now() + kMaxUnserved);
    shared.calls_.leave();
  }
  Action(const Action&) = delete;
  ~Action() {
    if (access_.is_nested_ || shared_.is_inherited()) return;
    shared_.calls_.enter();
    shared_.calls_.reserve_until({});
    shared_.actor_ = std::thread::id();
    shared_.end_call(access_);
    shared_.calls_.leave();
    shared_.actions_.leave();
  }

 private:
  SharedReactor& shared_;
  Access access_;
};

void SharedReactor::act(const std::function<void(ApplicationTransport&)>& action) {
  const Action acting(*this);
  action(*use(Access::change, [this](Access& access) {
    access.transport();  // Throws once closed.
    deliveries_.start();
    return &reactor_->application_transport();
  }));
}

bool SharedReactor::enter_from_action() {
  if (is_inherited() || calls_.is_owner()) return false;
  calls_.enter();
  if (!closing_ && real_now() >= action_lapses_at_) reactor_->transport();  // This advances its clock.
  return true;
}

void SharedReactor::leave_to_action(bool has_changed) {
  if (is_inherited()) return;
  if (has_changed && !failure_ && real_now() >= action_lapses_at_) {
    reactor_->poll_within({});
    servers_.review();
  }
  calls_.leave();
}

void SharedReactor::run_transport_callback() {
  const Action acting(*this);
  if (closing_) return;
  try {
    act(&ApplicationTransport::run_next);
  } catch (const abi::__forced_unwind&) {  // The thread is being cancelled, or is exiting.
    throw;
  } catch (...) {
    if (!enter_from_action()) return;
    stop(true);
    leave_to_action(false);
  }
  use(Access::read, [this](Access&) {
    if (reactor_->application_transport().has_work()) deliveries_.add(transport_callback_);
  });
}

void SharedReactor::post(std::function<void()> action) {
  home_.require_current();
  const std::lock_guard lock(posting_);
  if (takes_posts_) reactor_->post(std::move(action));
}

// The network is served between the parts.
Statistics SharedReactor::statistics() {
  std::optional<Statistics> all;
  const auto add_part = [&](Access& access) {
    if (!all) all = access.transport().begin_statistics();
    return access.transport().add_streams(*all);
  };
  while (use(Access::read, add_part)) {
  }
  return std::move(*all);
}

bool SharedReactor::poll() {
  home_.require_current();
  if (is_nested()) throw Error(ErrorCode::invalid_argument, "a callback cannot poll its endpoint");
  if (const std::optional<bool> busy = servers_.poll()) return *busy;
  std::rethrow_exception(use(Access::read, [this](Access&) { return failure_; }));
}

int SharedReactor::descriptor() {
  return use(Access::read, [this](Access& access) {
    access.transport();  // Throws once closed.
    return servers_.descriptor();
  });
}

void SharedReactor::read_state_ahead(std::string_view stream, std::string_view role, const StreamOptions& options) {
  if (!is_inherited()) taketurns::read_state_ahead(disk_.get(), stream, role, options);
}

void SharedReactor::stop(bool is_the_applications) noexcept {
  if (failure_) return;
  const std::exception_ptr thrown = failure_ = std::current_exception();
  if (on_exception_) on_exception_([this] { reactor_->serve(); });
  const Error cause = reactor_->fail_streams();
  reactor_->report_failures();
  failure_ = is_the_applications ? thrown : std::make_exception_ptr(cause);
  servers_.stop();
}

void SharedReactor::close() {
  if (is_inherited()) return;
  if (is_nested())
    throw Error(ErrorCode::invalid_argument,
                "an action or callback that holds the transport cannot close its endpoint");
  const Uncancellable uncancellable;
  std::call_once(closed_, [this] {
    actions_.enter();
    calls_.run([this] {
      const bool healthy = !std::exchange(failure_, closed_error_);
      closing_ = true;
      // The streams go first, since a caller that sees the endpoint closed may free its buffers.
      reactor_->transport();
      streams.clear();
      if (healthy) despite_exceptions([this] { reactor_->poll(); });  // This tells their peers.
      servers_.stop();
    });
    actions_.leave();
    servers_.join();
    {
      const std::lock_guard lock(posting_);
      takes_posts_ = false;
    }
    transport_callback_->is_cancelled = true;
    calls_.run([this] { reactor_.reset(); });
  });
  deliveries_.stop();
}

void SharedReactor::close_soon() noexcept {
  if (is_inherited() || !is_nested()) return close();
  closing_self_ = weak_from_this().lock();
  deliveries_.add(close_later_);
}

}  // namespace taketurns
