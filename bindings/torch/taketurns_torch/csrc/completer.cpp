#include "completer.h"

#include <pthread.h>

#include <array>
#include <thread>

namespace taketurns::pytorch {
namespace {

using Completers = std::array<Completer, 8>;

thread_local size_t next_depth = 0;

/// Never destroyed, since the threads are never joined. A forked child has none of them, and starts afresh.
Completers& completers() {
  static Completers* all = nullptr;
  [[maybe_unused]] static const int once =
      (all = new Completers, pthread_atfork(nullptr, nullptr, [] { all = new Completers; }));
  return *all;
}

}  // namespace

Completer& Completer::for_calls_from_this_thread() {
  const size_t depth = next_depth % completers().size();
  Completer& completer = completers()[depth];
  const std::lock_guard lock(completer.mutex_);
  if (!completer.started_) std::thread(&Completer::serve, &completer, depth).detach();
  completer.started_ = true;
  return completer;
}

void Completer::wait_until_all_idle(Duration limit) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  for (Completer& completer : completers()) {
    std::unique_lock lock(completer.mutex_);
    completer.changed_.wait_until(lock, deadline, [&] { return completer.actions_.empty() && !completer.busy_; });
  }
}

void Completer::run(std::function<void()> action) {
  {
    const std::lock_guard lock(mutex_);
    actions_.push_back(std::move(action));
  }
  changed_.notify_all();
}

void Completer::serve(size_t depth) {
  pthread_setname_np(pthread_self(), "taketurns-done");
  next_depth = depth + 1;
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return !actions_.empty(); });
    std::function<void()> action = std::move(actions_.front());
    actions_.pop_front();
    busy_ = true;
    lock.unlock();
    action();
    action = nullptr;
    lock.lock();
    busy_ = false;
    changed_.notify_all();
  }
}

}  // namespace taketurns::pytorch
