// A Reactor that many threads can use. Each of their calls is a function that the core's owner runs (see CallQueue), so
// it may run on another thread. No owner runs the application's callbacks, which are left to Deliveries.
#pragma once

#include <map>

#include "base/uncancellable.h"
#include "engine/deliveries.h"
#include "engine/servers.h"
#include "taketurns/endpoint.h"

namespace taketurns {

/// Returns the error for a `call` whose wait timed out or was cancelled.
Error cut_short(const Wait& wait, std::string_view call);

/// One Wait, which several waits may share. Its time counts from the start of the first.
struct WaitLimit {
  const Wait& wait;
  mutable std::optional<Time> deadline{};
};

class SharedReactor : public std::enable_shared_from_this<SharedReactor> {
 public:
  /// What a call has while it runs.
  class Access {
   public:
    enum Purpose : uint8_t {
      read,
      queue,  ///< A change that may be held briefly and coalesced with others; see Cork.
      change,
    };

    Access(const Access&) = delete;

    /// Whether this thread is within a call or an action of any endpoint.
    static bool is_held_here();

    /// Throws Error(cancelled) once closed. Its callbacks run on the owner's thread, so it is only for the library's
    /// own code.
    Core& transport() const;
    /// As transport(), but also throws the exception that stopped the endpoint, if there was one.
    Transport& working_transport() const;

    /// False if the call was made from a callback, or within another.
    bool may_wait() const { return !is_nested_ && !is_from_callback_; }
    /// Throws Error(invalid_argument) unless may_wait().
    void require_may_wait() const;
    /// This is for a wait that does not depend on any delivery.
    void allow_wait_in_callback() { is_from_callback_ = false; }
    /// Whether this is the last attempt of a wait that has timed out or been cancelled.
    bool is_out_of_time() const { return is_out_of_time_; }
    void make_last_attempt() { is_out_of_time_ = true; }

    bool has_changed() const { return purpose_ != read; }
    void will_change() { purpose_ = change; }
    void will_queue(size_t bytes) {
      purpose_ = std::max(purpose_, queue);
      change_.bytes = bytes;
    }
    /// As Reactor::on_sent().
    void on_sent(Bytes unreceived) const { shared_.reactor_->on_sent(unreceived, change_.start); }
    /// Says that the caller expects to wait or call again at once, so the background thread need not take over yet.
    void will_return() { change_.caller_returns = true; }
    /// Has the caller's thread call Deliveries::await_releases() before it returns.
    void will_await_releases(std::optional<Deliveries::Patience> patience = Deliveries::Patience::of_blocking_call,
                             const void* source = nullptr) {
      patience_for_releases_ = patience;
      awaited_source_ = source;
    }

   private:
    friend class SharedReactor;

    /// The caller's thread makes and destroys it. Throws Error(invalid_argument) in a forked child.
    Access(SharedReactor& shared, Purpose purpose);
    ~Access();

    const Uncancellable uncancellable_;
    SharedReactor& shared_;
    Purpose purpose_;
    const bool is_nested_;
    bool is_from_callback_ = Deliveries::in_callback();
    bool is_out_of_time_ = false;
    Servers::Change change_{std::chrono::steady_clock::now()};
    std::optional<Deliveries::Patience> patience_for_releases_;
    const void* awaited_source_ = nullptr;
    std::exception_ptr thrown_;
  };

  explicit SharedReactor(const EndpointOptions& options, std::shared_ptr<SharedState> shared = nullptr);
  ~SharedReactor() { close(); }

  Address address() const { return address_; }
  bool is_inherited() const { return !home_.is_current(); }
  Deliveries& deliveries() { return deliveries_; }
  /// Throws Error(invalid_argument) within a call.
  void close();
  /// As close(), but within a call it leaves that to a delivery. A shared_ptr must own the object.
  void close_soon() noexcept;

  /// Has the owner call `work` with an Access, and returns its result. Every call that changes the core goes through
  /// this, because the core is not safe against exceptions. An Error is a deliberate refusal, and passes through.
  /// Anything else stops the endpoint. Within another call, `work` runs at once and cannot wait.
  template <typename Work>
  auto change(Access::Purpose purpose, const Work& work) {
    return result_of(purpose, OnException::stop, work);
  }
  /// The same for work that cannot leave the core half changed. All its exceptions pass through.
  template <typename Work>
  auto use(Access::Purpose purpose, const Work& work) {
    return result_of(purpose, OnException::pass, work);
  }

  using Attempt = std::function<bool(Access&)>;
  /// As change(), but makes the attempt again after each change to the subject, or to anything if that is null, until
  /// it returns true. Returns false if the limit comes first. Throws Error(invalid_argument) if it has to wait, and may
  /// not.
  bool wait_for_core(const WaitLimit& limit, const Attempt& attempt, WaitSubject* subject = nullptr) {
    return wait(limit, attempt, OnException::stop, subject);
  }
  /// The same for a condition that callbacks bear on. It is also tried after each of those, but never during an action,
  /// and all its exceptions pass through.
  bool wait_until(const Wait& limit, const Attempt& done);

  /// Runs the application's code on this thread, as an action: no other action or condition of the application's runs
  /// meanwhile. For kMaxUnserved, nothing else does either. After that, other threads get in between its calls of the
  /// transport. Throws Error(cancelled) once closed.
  void act(const std::function<void(ApplicationTransport&)>& action);
  /// Has the serving thread run the library's own `action`, in the order of these calls, unless the endpoint stops
  /// first. It never waits for that thread.
  void post(std::function<void()> action);

  /// These three are as in Endpoint.
  Statistics statistics();
  bool poll();
  int descriptor();
  /// Says that the caller of poll() stops, so that the background thread takes over at once.
  void end_polling() { servers_.end_polling(); }
  /// Call it before opening a stream, so that the other streams go on while its state file is synced.
  void read_state_ahead(std::string_view stream, std::string_view role, const StreamOptions& options);
  /// As in EventLoop.
  void stay_awake(Duration time) { reactor_->stay_awake(time); }

  /// Use the rest only within a call. close() destroys the streams.
  bool closed() const { return closing_; }
  std::map<const Stream*, std::unique_ptr<Stream>> streams;
  void on_change(const WaitSubject& subject) { waiters_.on_change(subject); }
  void on_refusal(std::function<void(const Address&)> action) { reactor_->on_refusal(std::move(action)); }
  /// `action` is called in the handler of an exception that is about to stop the endpoint and fail its streams. It
  /// may call `serve` to let the transport make further passes, and must not throw.
  void on_exception(std::function<void(const std::function<void()>& serve)> action) {
    on_exception_ = std::move(action);
  }

 private:
  enum class OnException : uint8_t { stop, pass };
  class Action;

  template <typename Work>
  auto result_of(Access::Purpose purpose, OnException on_exception, const Work& work) {
    using Result = std::invoke_result_t<Work, Access&>;
    if constexpr (std::is_void_v<Result>) {
      call(purpose, on_exception, [&](Access& access) { return work(access), true; });
    } else {
      std::optional<Result> result;
      call(purpose, on_exception, [&](Access& access) { return result.emplace(work(access)), true; });
      return std::move(*result);
    }
  }
  void call(Access::Purpose purpose, OnException on_exception, const Attempt& work);
  bool wait(const WaitLimit& limit, const Attempt& attempt, OnException on_exception, WaitSubject* subject);
  /// Returns whether the call is over. An exception ends it, and is left in the Access.
  bool try_once(Access& access, const Attempt& attempt, OnException on_exception) noexcept;
  void as_owner(const auto& work);
  void end_call(Access& access);
  /// Whether this thread is within a call or an action.
  bool is_nested() const { return calls_.is_owner() || actor_.load() == std::this_thread::get_id(); }
  /// These two bracket an action's call of the transport. The second is needed if the first returns true.
  bool enter_from_action();
  void leave_to_action(bool has_changed);
  void run_transport_callback();
  /// Call this in the handler of the exception.
  void stop(bool is_the_applications) noexcept;

  const HomeProcess home_;
  CallQueue calls_;
  Waiters waiters_;
  std::atomic<size_t> waiting_for_deliveries_ = 0;
  CallQueue actions_;  // Its owner is in an action, or is closing the endpoint.
  std::atomic<std::thread::id> actor_;
  Time action_lapses_at_;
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
  std::function<void(const std::function<void()>&)> on_exception_;
  std::exception_ptr failure_;  // This is set once the endpoint has met an exception or been closed.
  bool closing_ = false;
  std::once_flag closed_;
  Servers servers_;
};

}  // namespace taketurns
