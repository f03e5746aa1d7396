// A forked child gets a copy of each endpoint, but none of its threads, and shares its keys and lock with the
// parent. So it must neither use the copy nor run its destructor.
#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "base/uncancellable.h"

namespace taketurns {

/// Remembers the process that created it, so that an object can tell when it is in a forked child, without a system
/// call.
class HomeProcess {
 public:
  HomeProcess();

  bool is_current() const;
  /// Throws Error(invalid_argument) in a forked child.
  void require_current() const;

 private:
  uint64_t forks_;
};

/// As std::make_shared, but a forked child lets go of the object without destroying it.
template <typename Object, typename... Arguments>
std::shared_ptr<Object> make_shared_in_this_process(Arguments&&... arguments) {
  const Uncancellable uncancellable;
  return {new Object(std::forward<Arguments>(arguments)...), [home = HomeProcess()](Object* object) {
            const Uncancellable while_deleting;
            if (home.is_current()) delete object;
          }};
}

}  // namespace taketurns
