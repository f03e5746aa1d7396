#include "gloo_calls.h"

#include <atomic>
#include <map>
#include <mutex>

#include "base/per_process.h"

namespace taketurns::pytorch {
namespace {

std::atomic<int64_t>& running_calls(const std::string& group) {
  struct Counts {
    std::mutex mutex;
    std::map<std::string, std::atomic<int64_t>> by_group;
  };
  auto& counts = per_process<Counts>();
  const std::lock_guard lock(counts.mutex);
  return counts.by_group[group];
}

}  // namespace

bool follow_gloo_collective(const std::string& group, c10d::Work& work) try {
  const c10::intrusive_ptr<c10::ivalue::Future> future = work.getFuture();
  std::atomic<int64_t>& running = running_calls(group);
  ++running;
  future->addCallback([&running](c10::ivalue::Future&) { --running; });
  return true;
} catch (const c10::Error&) {
  return false;
}

void note_posted_gloo_call(const std::string& group) { ++running_calls(group); }

bool may_have_gloo_calls(const std::string& group) { return running_calls(group) > 0; }

}  // namespace taketurns::pytorch
