#include "os/short_slice.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <optional>

namespace taketurns {
namespace {

constexpr uint64_t kSliceNanoseconds = 100'000;  // The least that the kernel grants.

/// The kernel's sched_attr, which glibc declares only from 2.41 on.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime = 0;
  uint64_t deadline = 0;
  uint64_t period = 0;
};

std::optional<SchedulingAttributes> own_attributes() {
  SchedulingAttributes attributes;
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return std::nullopt;
  return attributes;
}

}  // namespace

// A thread that is refused only wakes as late as before, so errors are ignored.
void request_short_slice() {
  std::optional<SchedulingAttributes> attributes = own_attributes();
  if (!attributes || attributes->policy != SCHED_OTHER) return;
  attributes->runtime = kSliceNanoseconds;
  syscall(SYS_sched_setattr, 0, &*attributes, 0);
}

Duration scheduler_slice() { return Duration(own_attributes().value_or(SchedulingAttributes()).runtime); }

}  // namespace taketurns
