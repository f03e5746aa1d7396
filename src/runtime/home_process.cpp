#include "runtime/home_process.h"

#include <pthread.h>

#include <mutex>
#include <vector>

#include "taketurns/error.h"

namespace taketurns {
namespace {

// This needs no lock, because it changes only in a new child, which has one thread.
uint64_t forks_so_far = 0;

struct ForkActions {
  std::mutex mutex;  // Held across each fork.
  std::vector<const std::function<void()>*> all;
};

// Never destroyed, since a program may fork or close an endpoint from an exit handler.
ForkActions& fork_actions() {
  static ForkActions* const actions = [] {
    static auto* const made = new ForkActions;
    pthread_atfork([] { made->mutex.lock(); }, [] { made->mutex.unlock(); },
                   [] {
                     for (const auto* action : made->all) (*action)();
                     made->all.clear();
                     made->mutex.unlock();
                   });
    return made;
  }();
  return *actions;
}

}  // namespace

ForkAction::ForkAction(std::function<void()> action) : action_(std::move(action)) {
  const std::lock_guard lock(fork_actions().mutex);
  fork_actions().all.push_back(&action_);
}

ForkAction::~ForkAction() {
  const std::lock_guard lock(fork_actions().mutex);
  std::erase(fork_actions().all, &action_);
}

HomeProcess::HomeProcess() : forks_(forks_so_far) {
  [[maybe_unused]] static const int kCounting = pthread_atfork(nullptr, nullptr, [] { ++forks_so_far; });
}

bool HomeProcess::is_current() const { return forks_ == forks_so_far; }

void HomeProcess::require_current() const {
  if (is_current()) return;
  throw Error(ErrorCode::invalid_argument, "this endpoint belongs to the parent process; open another after fork()");
}

}  // namespace taketurns
