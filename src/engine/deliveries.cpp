#include "engine/deliveries.h"

#include <cxxabi.h>
#include <unistd.h>

#include <mutex>

#include "base/despite_exceptions.h"
#include "base/real_now.h"
#include "base/steady_condition.h"
#include "os/background_thread.h"
#include "os/home_process.h"

namespace taketurns {
namespace {

// await_releases() gives up once one delivery has run for the first of these, or it has waited for the third in all. A
// query must not block, so it allows a callback only the second.
constexpr Duration kSlowDelivery = std::chrono::milliseconds(200);
constexpr Duration kQuickCallback = std::chrono::milliseconds(1);
constexpr Duration kMaxReleaseWait = std::chrono::seconds(2);
// A hook that is blocked must not make the endpoint use ever more memory.
constexpr size_t kMaxListedNotices = 4096;

thread_local bool serves_a_list = false;

}  // namespace

class Deliveries::List : public std::enable_shared_from_this<List> {
 public:
  explicit List(Observer observer) : observer_(std::move(observer)) {}

  /// The list that the calling thread empties, if any. A child that a callback has forked is not in that callback.
  static List* of_this_thread() { return here_ != nullptr && here_->home_.is_current() ? here_ : nullptr; }

  void start() {
    if (has_started_) return;
    const std::lock_guard lock(mutex_);
    if (has_started_ || is_stopping_) return;
    thread_ = start_background_thread("taketurns-call", [self = shared_from_this()] { self->serve(); });
    has_started_ = true;
  }

  void add(std::shared_ptr<Delivery> delivery, bool is_release) noexcept {
    if (!is_release) despite_exceptions([this] { start(); });
    const std::lock_guard lock(mutex_);
    if (queue_.push(std::move(delivery))) ++added_;
    if (is_release) last_release_ = added_;
    filled_.notify_one();
  }

  void await_releases(Patience patience, const void* source) noexcept {
    if (ended_ >= last_release_) return;
    const Turn turn(*this);
    if (turn.would_deadlock) return;
    const Time limit = real_now() + kMaxReleaseWait;
    std::unique_lock lock(mutex_);
    for (const uint64_t needed = last_release_; ended_ < needed && !has_left_;) {
      if (source != nullptr && running_source_ == source) {
        progressed_.wait(lock);
        continue;
      }
      const Time now = real_now();
      const bool is_query = patience == Patience::of_query;
      const Duration allowed = is_query && runs_callback_ ? kQuickCallback : kSlowDelivery;
      const Time deadline = std::min(limit, running_since_.value_or(now) + allowed);
      if (now >= deadline) return;
      progressed_.wait_until(lock, is_query ? std::min(deadline, now + kQuickCallback) : deadline);
    }
  }

  bool await_listed() noexcept {
    if (!has_started_ || !home_.is_current()) return false;
    const Turn turn(*this);
    std::unique_lock lock(mutex_);
    progressed_.wait(lock, [&, needed = added_] { return ended_ >= needed || has_left_ || turn.would_deadlock; });
    return !has_left_ && !turn.would_deadlock;
  }

  void stop() noexcept {
    const Turn turn(*this);
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    filled_.notify_one();
    if (!has_started_ && !std::exchange(has_left_, true)) {
      lock.unlock();
      while (const std::shared_ptr<Delivery> delivery = take()) despite_exceptions([&] { delivery->run(); });
      lock.lock();
    }
    if (!turn.would_deadlock) progressed_.wait(lock, [this] { return has_left_; });
    is_stopped = true;
    std::jthread thread = std::move(thread_);
    const bool ends_now = has_ended_;
    lock.unlock();
    if (thread.joinable() && !ends_now) thread.detach();
  }

  std::atomic<bool> is_stopped = false;
  std::atomic<size_t> listed_notices = 0;

 private:
  /// While it lives, it records that the calling thread waits for a list, so that callbacks which close each other's
  /// streams or endpoints do not wait for ever.
  struct Turn {
    explicit Turn(List& awaited) {
      if (own == nullptr) return;
      const std::lock_guard lock(mutex);
      const List* last = &awaited;
      while (last != nullptr && last != own) last = last->awaited_;
      would_deadlock = last == own;
      if (!would_deadlock) own->awaited_ = &awaited;
    }
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() {
      if (own == nullptr) return;
      const std::lock_guard lock(mutex);
      own->awaited_ = nullptr;
    }

    static inline std::mutex mutex;
    List* const own = of_this_thread();
    bool would_deadlock = false;
  };

  /// exit() destroys its thread's variables before it runs the handlers. Those are then not in a callback, and nobody
  /// waits for the rest of the list.
  struct Departure {
    ~Departure() {
      if (of_this_thread() != nullptr) here_->leave(false);
    }
  };

  void serve() {
    [[maybe_unused]] thread_local const Departure departure;
    here_ = this;
    serves_a_list = true;
    while (std::shared_ptr<Delivery> delivery = take()) {
      try {
        delivery->run();
      } catch (const abi::__forced_unwind&) {  // The thread is being cancelled, or is exiting.
        leave(false);
        throw;
      } catch (...) {
        if (!is_stopped) observer_.on_exception();
      }
      delivery.reset();
      if (!home_.is_current()) _exit(0);  // The delivery has forked, and this is the child's only thread.
      if (!is_stopped) observer_.after_each();
    }
    leave(true);
  }

  /// Ends the last delivery, and waits for the next. Null once the list has stopped.
  std::shared_ptr<Delivery> take() {
    std::unique_lock lock(mutex_);
    if (std::exchange(running_since_, std::nullopt)) ++ended_;
    running_source_ = nullptr;
    runs_callback_ = false;
    progressed_.notify_all();
    filled_.wait(lock, [this] { return !queue_.empty() || is_stopping_; });
    std::shared_ptr<Delivery> delivery = queue_.pop();
    if (delivery) {
      running_since_ = real_now();
      running_source_ = delivery->source;
      runs_callback_ = delivery->action && !delivery->is_cancelled;
    }
    return delivery;
  }

  void leave(bool ends) {
    here_ = nullptr;
    const std::lock_guard lock(mutex_);
    has_left_ = true;
    has_ended_ = ends;
    progressed_.notify_all();
  }

  static inline thread_local List* here_ = nullptr;

  const HomeProcess home_;
  const Observer observer_;
  const List* awaited_ = nullptr;  // Turn::mutex guards this.
  std::mutex mutex_;
  SteadyCondition filled_;
  SteadyCondition progressed_;
  DeliveryQueue queue_;
  uint64_t added_ = 0;
  std::atomic<uint64_t> last_release_ = 0;
  std::atomic<uint64_t> ended_ = 0;
  std::optional<Time> running_since_;
  const void* running_source_ = nullptr;
  bool runs_callback_ = false;
  bool is_stopping_ = false;
  bool has_left_ = false;   // The thread takes no more deliveries.
  bool has_ended_ = false;  // It can be joined, too.
  std::atomic<bool> has_started_ = false;
  std::jthread thread_;
};

Deliveries::Deliveries(Observer observer) : list_(std::make_shared<List>(std::move(observer))) {}

void Deliveries::start() { list_->start(); }

bool Deliveries::is_callback_thread() { return serves_a_list; }

bool Deliveries::in_callback() { return List::of_this_thread() != nullptr; }

void Deliveries::add(std::shared_ptr<Delivery> delivery) noexcept { list_->add(std::move(delivery), false); }

std::shared_ptr<const void> Deliveries::defer_release(std::shared_ptr<const void> owner) {
  if (owner.use_count() == 0) return owner;
  start();
  return stand_in_for(std::move(owner));
}

std::shared_ptr<const void> Deliveries::stand_in_for(std::shared_ptr<const void> owner) {
  const void* const pointer = owner.get();
  return stand_in(pointer, std::make_shared<Delivery>(nullptr, std::move(owner)),
                  [list = list_](std::shared_ptr<Delivery> release) { list->add(std::move(release), true); });
}

std::function<void()> Deliveries::defer_change(std::function<void()> action, const void* source) {
  if (!action) return nullptr;
  start();
  auto delivery = std::make_shared<Delivery>(std::move(action));
  delivery->source = source;
  const std::weak_ptr<Delivery> weak = delivery;
  Delivery* const pointer = delivery.get();
  const auto cancel = [list = list_](std::shared_ptr<Delivery> last) {
    last->is_cancelled = true;
    list->add(std::move(last), true);
  };
  return [list = list_, weak, kept = stand_in(pointer, std::move(delivery), cancel)] { list->add(weak.lock(), false); };
}

template <typename Argument>
std::function<void(const Argument&)> Deliveries::defer_notices(std::function<void(const Argument&)> action) {
  if (!action) return nullptr;
  auto original = std::make_shared<const std::function<void(const Argument&)>>(std::move(action));
  const auto* const call = original.get();  // Its release is listed after every call of it.
  return [list = list_, call, kept = stand_in_for(std::move(original))](const Argument& argument) {
    if (list->listed_notices >= kMaxListedNotices) return;
    auto notice = std::make_shared<Delivery>([&list = *list, call, argument] {
      --list.listed_notices;
      if (!list.is_stopped) (*call)(argument);
    });
    ++list->listed_notices;
    list->add(std::move(notice), false);
  };
}

LogOptions Deliveries::defer_log(LogOptions options) {
  if (!options.hook) return options;
  options.hook = defer_notices<LogEvent>(
      [hook = std::move(options.hook)](const LogEvent& event) { despite_exceptions([&] { hook(event); }); });
  return options;
}

std::function<void(const Address&)> Deliveries::defer_refusal(std::function<void(const Address&)> action) {
  return defer_notices(std::move(action));
}

void Deliveries::await_releases(Patience patience, const void* source) noexcept {
  list_->await_releases(patience, source);
}

bool Deliveries::await_listed() noexcept { return list_->await_listed(); }

void Deliveries::stop() noexcept { list_->stop(); }

}  // namespace taketurns
