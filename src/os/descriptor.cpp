#include "os/descriptor.h"

#include <pthread.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <unordered_set>

namespace taketurns {
namespace {

/// The descriptors that each forked child closes before fork() returns.
struct PrivateDescriptors {
  std::mutex mutex;  // Held across each fork.
  std::unordered_set<int> numbers;
  std::atomic<uint64_t> forks = 0;
};

// Never destroyed, since a program may fork or close an endpoint from an exit handler.
PrivateDescriptors& private_descriptors() {
  static PrivateDescriptors* const all = [] {
    static auto* const made = new PrivateDescriptors;
    pthread_atfork([] { made->mutex.lock(); },
                   [] {
                     ++made->forks;
                     made->mutex.unlock();
                   },
                   [] {
                     for (const int number : made->numbers) ::close(number);
                     made->numbers.clear();
                     made->mutex.unlock();
                   });
    return made;
  }();
  return *all;
}

// The handlers are set up at loading, since a fork on another thread could pass them by while the first endpoint opens.
[[maybe_unused]] const PrivateDescriptors& at_loading = private_descriptors();

}  // namespace

Descriptor Descriptor::open_private(const std::function<int()>& open) {
  const std::lock_guard lock(private_descriptors().mutex);
  Descriptor opened(open());
  if (opened) opened.make_private();
  return opened;
}

Descriptor Descriptor::open_private_file(const std::function<int()>& open) {
  PrivateDescriptors& all = private_descriptors();
  while (true) {
    const uint64_t forks = all.forks;
    Descriptor opened(open());
    if (!opened) return opened;
    const std::lock_guard lock(all.mutex);
    if (all.forks != forks) continue;
    opened.make_private();
    return opened;
  }
}

// Linux always returns the lowest free descriptor, so its number shows how many are in use.
bool Descriptor::is_spare() const {
  constexpr rlim_t kReserved = 256;
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) != 0 ||
         static_cast<rlim_t>(number_) < limit.rlim_cur - std::min(limit.rlim_cur / 2, kReserved);
}

void Descriptor::make_private() {
  private_descriptors().numbers.insert(number_);
  is_private_ = true;
}

void Descriptor::close_private() const noexcept {
  const std::lock_guard lock(private_descriptors().mutex);
  private_descriptors().numbers.erase(number_);
  ::close(number_);
}

}  // namespace taketurns
