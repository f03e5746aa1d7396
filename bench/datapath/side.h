// The two sides of a transfer run in separate processes, as they do in use.
#pragma once

#include <sys/mman.h>

#include <functional>
#include <memory>
#include <span>

#include "os/descriptor.h"
#include "taketurns/units.h"

namespace taketurns::bench {

/// Zeroed memory that later Sides share.
template <typename T>
std::shared_ptr<T[]> make_shared_memory(size_t count) {
  void* start = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<T*>(start), [count](T* memory) { munmap(memory, count * sizeof(T)); }};
}

/// A child process that does one job each time that it is told to.
class Side {
 public:
  using Job = std::function<void()>;

  /// Returns once the child has run `prepare`, which gives the job. The caller must have no other thread.
  explicit Side(const std::function<Job()>& prepare);
  Side(const Side&) = delete;
  ~Side();

  void start() const;
  /// Throws if the job failed.
  void wait() const;
  /// So far, the kernel's share included.
  Duration cpu_time() const;
  Bytes peak_memory() const;

 private:
  Descriptor channel_;
  pid_t process_ = 0;
};

}  // namespace taketurns::bench
