#include "runtime/resolver.h"

#include "runtime/background_thread.h"

namespace taketurns {
namespace {

// There are several threads, so that a name whose server is silent does not hold up the rest.
constexpr int kMaxThreads = 8;

}  // namespace

Resolver::~Resolver() {
  const std::lock_guard lock(work_->mutex);
  work_->lookups.clear();
}

std::future<std::vector<Address>> Resolver::look_up(const std::string& name) {
  const std::lock_guard lock(work_->mutex);
  if (work_->threads < kMaxThreads) {
    try {
      start_background_thread("taketurns-names", [work = work_] { serve(*work); }).detach();
      ++work_->threads;
    } catch (const std::system_error&) {
      if (work_->threads == 0) throw;
    }
  }
  return work_->lookups.emplace_back([name] { return Address::resolve_all(name); }).get_future();
}

void Resolver::serve(Work& work) {
  std::unique_lock lock(work.mutex);
  while (!work.lookups.empty()) {
    auto lookup = std::move(work.lookups.front());
    work.lookups.pop_front();
    lock.unlock();
    lookup();
    lock.lock();
  }
  --work.threads;
}

}  // namespace taketurns
