#include "completer.h"

#include <csignal>
#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "base/despite_exceptions.h"
#include "base/per_process.h"
#include "base/prepare_to_throw.h"
#include "base/steady_condition.h"
#include "ending.h"

namespace taketurns::pytorch {
namespace {

constexpr Duration kPatience = std::chrono::milliseconds(500);
/// Further threads end when they have nothing to do.
constexpr int kMaxIdleThreads = 16;

struct Ticket {
  Completer::Queue queue = nullptr;
  uint64_t number = 0;
};

thread_local Ticket running;

class Pool {
 public:
  void add(Completer::Queue queue, std::function<void()> action) {
    const std::lock_guard lock(mutex_);
    queues_[queue].actions.push_back(std::move(action));
    ++unfinished_;
    alert_a_thread();
  }

  void adopt_signal_mask() {
    const std::lock_guard lock(mutex_);
    pthread_sigmask(SIG_SETMASK, nullptr, &signal_mask_);
  }

  void make_way() {
    const std::lock_guard lock(mutex_);
    if (release(running)) alert_a_thread();
  }

  bool is_idle_within(Duration limit) {
    std::unique_lock lock(mutex_);
    return finished_.wait_for(lock, limit, [this] { return unfinished_ == 0; });
  }

 private:
  struct Waiting {
    std::deque<std::function<void()>> actions;
    uint64_t holder = 0;  // The number of the action that began last.
    Time held_until;
  };

  void alert_a_thread() {
    if (idle_threads_ > 0) return changed_.notify_one();
    std::thread(&Pool::serve, this).detach();
    ++idle_threads_;
  }

  /// Returns whether that lets another action begin.
  bool release(const Ticket& ticket) {
    const auto entry = queues_.find(ticket.queue);
    if (entry == queues_.end() || entry->second.holder != ticket.number) return false;
    entry->second.held_until = {};
    if (!entry->second.actions.empty()) return true;
    queues_.erase(entry);
    return false;
  }

  /// The queue whose next action may begin first.
  std::map<Completer::Queue, Waiting>::iterator soonest() {
    auto found = queues_.end();
    for (auto entry = queues_.begin(); entry != queues_.end(); ++entry) {
      if (entry->second.actions.empty()) continue;
      if (found == queues_.end() || entry->second.held_until < found->second.held_until) found = entry;
    }
    return found;
  }

  void serve() {
    pthread_setname_np(pthread_self(), "taketurns-done");
    prepare_to_throw();
    counts_as_daemon = true;
    std::unique_lock lock(mutex_);
    pthread_sigmask(SIG_SETMASK, &signal_mask_, nullptr);
    while (true) {
      const auto next = soonest();
      const Time now = std::chrono::steady_clock::now();
      if (next == queues_.end()) {
        if (idle_threads_ > kMaxIdleThreads) break;
        changed_.wait(lock);
      } else if (const Time start = next->second.held_until; start > now) {
        changed_.wait_until(lock, start);
      } else {
        running = {next->first, next->second.holder = ++begun_};
        next->second.held_until = now + kPatience;
        run_first(next->second.actions, lock);
      }
    }
    --idle_threads_;
  }

  void run_first(std::deque<std::function<void()>>& actions, std::unique_lock<std::mutex>& lock) {
    std::function<void()> action = std::move(actions.front());
    actions.pop_front();
    --idle_threads_;
    // If no thread can be started, this one takes the next action too.
    if (soonest() != queues_.end()) despite_exceptions([this] { alert_a_thread(); });
    lock.unlock();
    action();
    action = nullptr;
    lock.lock();
    ++idle_threads_;
    release(std::exchange(running, {}));
    if (--unfinished_ == 0) finished_.notify_all();
  }

  std::mutex mutex_;
  SteadyCondition changed_;
  SteadyCondition finished_;
  std::map<Completer::Queue, Waiting> queues_;
  sigset_t signal_mask_{};
  uint64_t begun_ = 0;
  int unfinished_ = 0;
  int idle_threads_ = 0;
};

}  // namespace

void Completer::adopt_signal_mask() { per_process<Pool>().adopt_signal_mask(); }

void Completer::run(Queue queue, std::function<void()> action) { per_process<Pool>().add(queue, std::move(action)); }

Completer::Queue Completer::current_queue() { return running.queue; }

bool Completer::is_own_thread() { return running.number != 0; }

void Completer::make_way() {
  if (is_own_thread()) per_process<Pool>().make_way();
}

bool Completer::is_idle_within(Duration limit) { return per_process<Pool>().is_idle_within(limit); }

}  // namespace taketurns::pytorch
