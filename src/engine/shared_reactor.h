// A Reactor that many threads can use. A thread that must wait serves the reactor itself, which saves a second wake-up
// when its result arrives. So does a thread that makes a quick run of calls. A background thread serves it at other
// times. None of them runs the application's code, which is left to Deliveries.
#pragma once

#include <cxxabi.h>

#include <condition_variable>
#include <map>
#include <thread>
#include <vector>

#include "engine/cork.h"
#include "engine/deliveries.h"
#include "engine/reactor.h"
#include "os/fair_mutex.h"
#include "os/home_process.h"
#include "taketurns/endpoint.h"

namespace taketurns {

/// Returns the error for a `call` whose wait timed out or was cancelled.
Error cut_short(const Wait& wait, std::string_view call);

class SharedReactor : public std::enable_shared_from_this<SharedReactor> {
  struct Waiter;

 public:
  /// Gives one thread exclusive use of the transport, and acts on its changes when it is destroyed. On a thread that
  /// already holds the transport or is in an action, it cannot wait, and leaves the changes to the outer one.
  class Access {
   public:
    enum Purpose : uint8_t {
      read,
      queue,  ///< A change that may be held briefly and coalesced with others; see Cork.
      change,
    };

    /// Throws Error(invalid_argument) in a forked child.
    Access(SharedReactor& shared, Purpose purpose);
    Access(const Access&) = delete;
    ~Access();

    /// Whether this thread holds any endpoint's transport.
    static bool is_held_here();

    /// Throws Error(cancelled) once closed. Its callbacks run on the serving thread with the lock held, so it is only
    /// for the library's own code.
    Core& transport() const;
    /// Runs the application's code as an action: no other action or condition of the application's runs meanwhile. For
    /// kMaxUnserved, nothing else does either. After that, other threads get in between its calls of the transport.
    /// Throws Error(cancelled) once closed.
    void act(const std::function<void(ApplicationTransport&)>& action);
    /// As transport(), but also throws the exception that stopped the endpoint, if there was one.
    Transport& working_transport() const;
    /// As Transport::statistics(), but it yields if there are many streams.
    Statistics statistics();
    /// The timeout counts from the start of this Access.
    Time deadline_of(const Wait& wait) const;
    /// Lets other threads in until `done` returns true, which it may do on one of theirs. Its exceptions pass through.
    /// Returns false if the deadline or the stop comes first. Throws Error(invalid_argument) unless `done` is true at
    /// once or may_wait(). `done` is also checked after each delivery.
    bool wait_until(const std::function<bool()>& done, Time deadline, const std::stop_token& stop);
    /// As above, for a condition on the library's own state. No delivery bears on it, and any exception from it but an
    /// Error stops the endpoint.
    bool wait_for_core(const std::function<bool()>& done, Time deadline, const std::stop_token& stop);
    bool may_wait() const { return !nested_ && (waits_in_callback_ || !Deliveries::in_callback()); }
    /// Throws Error(invalid_argument) unless may_wait().
    void require_may_wait() const;
    /// This is for a wait that does not depend on any delivery.
    void allow_wait_in_callback() { waits_in_callback_ = true; }
    /// Has the destructor call Deliveries::await_releases() once it has released the lock.
    void will_await_releases(std::optional<Deliveries::Patience> patience = Deliveries::Patience::of_blocking_call,
                             const void* source = nullptr) {
      patience_for_releases_ = patience;
      awaited_source_ = source;
    }
    /// Lets the network be served, and other threads in, between two parts of a long job. Anything may change
    /// meanwhile.
    void yield();
    /// Says that the caller expects to wait or call again at once, so the background thread need not take over yet.
    void will_return() { will_return_ = true; }
    void will_queue(size_t bytes) {
      purpose_ = std::max(purpose_, queue);
      bytes_ = bytes;
    }
    /// As Reactor::on_sent().
    void on_sent(Bytes unreceived) { shared_.reactor_->on_sent(unreceived, start_); }

   private:
    bool wait(Waiter& waiter);

    SharedReactor& shared_;
    Purpose purpose_;
    bool nested_;
    bool has_locked_ = false;
    Time start_ = std::chrono::steady_clock::now();
    size_t bytes_ = 0;
    bool will_return_ = false;
    bool waits_in_callback_ = false;
    std::optional<Deliveries::Patience> patience_for_releases_;
    const void* awaited_source_ = nullptr;
  };

  explicit SharedReactor(const EndpointOptions& options, std::shared_ptr<SharedState> shared = nullptr);
  ~SharedReactor() { close(); }

  Address address() const { return address_; }
  bool is_inherited() const { return !home_.is_current(); }
  Deliveries& deliveries() { return deliveries_; }
  /// Throws Error(invalid_argument) if this thread holds the transport.
  void close();
  /// As close(), but leaves it to a delivery if this thread holds the transport. A shared_ptr must own the object.
  void close_soon() noexcept;

  /// Calls `work` with an Access. Every call that changes the core goes through this, because the core is not safe
  /// against exceptions. An Error is a deliberate refusal, and passes through. Anything else stops the endpoint.
  template <typename Work>
  auto change(Access::Purpose purpose, const Work& work) {
    Access access(*this, purpose);
    try {
      return work(access);
    } catch (const Error&) {
      throw;
    } catch (const abi::__forced_unwind&) {  // The thread is being cancelled, or is exiting.
      throw;
    } catch (...) {
      stop_and_throw();
    }
  }

  /// Has the serving thread run the library's own `action`, in the order of these calls, unless the endpoint stops
  /// first. It never waits for that thread.
  void post(std::function<void()> action);

  /// See Endpoint::poll() and Endpoint::descriptor().
  bool poll();
  int descriptor();
  /// Call it before the Access that opens a stream, so that the other streams go on while its state file is synced.
  void read_state_ahead(std::string_view stream, std::string_view role, const StreamOptions& options);

  /// Use these two under an Access. close() destroys the streams.
  bool closed() const { return closing_; }
  std::map<const Stream*, std::unique_ptr<Stream>> streams;

  /// Use these under an Access too. The first two are as in EventLoop.
  void on_refusal(std::function<void(const Address&)> action) { reactor_->on_refusal(std::move(action)); }
  void stay_awake(Duration time) { reactor_->stay_awake(time); }
  /// As LanePool::expect_batches().
  void expect_batches(Duration time) { reactor_->expect_batches(time); }
  /// `action` is called in the handler of an exception that is about to stop the endpoint and fail its streams. It
  /// may call `serve` to let the transport make further passes, and must not throw.
  void on_exception(std::function<void(const std::function<void()>& serve)> action) {
    on_exception_ = std::move(action);
  }

 private:
  struct Waiter {
    const std::function<bool()>& done;
    Time deadline;
    std::stop_token stop;
    bool is_the_cores = false;  // See Access::wait_for_core().
    std::thread::id thread = std::this_thread::get_id();
    bool finished = false;
    std::exception_ptr failure;
    std::condition_variable_any* woken = nullptr;  // This is null for the waiter that serves the reactor.
  };

  /// Does `work` unless the endpoint has stopped. An exception stops the endpoint, and fails every stream and every
  /// wait.
  template <typename Work>
  void guard(const Work& work) noexcept;
  /// Call these two in the handler of the exception.
  void stop(bool is_the_applications) noexcept;
  [[noreturn]] void stop_and_throw();
  /// Whether this thread holds the transport, or is in an action.
  bool is_callers() const { return mutex_.held_by_caller() || mutex_.is_reserved_by_caller(); }
  /// These two bracket a call that an action makes. The second is needed if the first returns true.
  bool lock_for_call();
  void unlock_after_call(bool has_changed);
  /// Waits for another thread's action to end. Threads that wait go on in the order that they came.
  void await_action();
  void after_delivery();
  void run_transport_callback();
  /// Releases the lock while it sleeps.
  void sleep_on(const Poller& poller);
  /// Whether to poll again instead of sleeping. It offers the core and the lock to other threads.
  bool keeps_polling();
  void serve_in_background();
  void serve_while_waiting(Waiter& waiter);
  void follow(Waiter& waiter);
  void step(void (Reactor::*work)());
  void check(Waiter& waiter);
  void check_waiters();
  void schedule();
  void leave_to_polling_caller();
  void act_now(bool caller_returns);
  void act_in_run(bool holds);
  /// Keeps the background thread asleep for up to `time`.
  void pause_background(Duration time);

  const HomeProcess home_;
  FairMutex mutex_;
  std::atomic<size_t> waiting_for_deliveries_ = 0;
  std::shared_ptr<SharedReactor> closing_self_;  // See close_soon().
  const std::shared_ptr<Delivery> close_later_;
  const std::shared_ptr<Delivery> transport_callback_;
  Deliveries deliveries_;
  std::mutex posting_;  // It keeps the reactor alive for post().
  bool takes_posts_ = true;
  std::optional<Reactor> reactor_;
  const Address address_;
  const std::shared_ptr<FolderDisk> disk_;
  const std::exception_ptr closed_error_;  // This is allocated ahead, so that closing needs no memory.
  Poller standby_;  // Where the background thread sleeps. It watches the reactor unless a caller serves.
  bool background_is_paused_ = false;
  Time unread_since_;     // While it is paused: since when nobody has read or watched the socket.
  Time caught_up_at_;     // When a pass last left nothing unread or due.
  Time last_call_began_;  // That was before it waited for the lock.
  std::function<void(const std::function<void()>&)> on_exception_;
  std::optional<Poller> external_;  // This watches the reactor for descriptor().
  bool external_is_signalled_ = false;
  std::atomic<bool> polling_ = false;
  std::thread::id polling_thread_;  // The last thread that called poll().
  std::atomic<Time> polled_until_;  // That thread is expected to call again before this time.
  Cork cork_;
  std::vector<Waiter*> waiters_;
  Waiter* server_ = nullptr;
  std::exception_ptr failure_;  // This is set once the endpoint has met an exception or been closed.
  bool closing_ = false;
  size_t accesses_ = 0;
  std::condition_variable_any vacated_;
  std::condition_variable_any action_ended_;
  uint64_t tickets_taken_ = 0;  // See await_action().
  uint64_t tickets_served_ = 0;
  std::once_flag closed_;
  std::jthread background_;
};

}  // namespace taketurns
