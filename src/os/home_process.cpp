#include "os/home_process.h"

#include "base/per_process.h"
#include "taketurns/error.h"

namespace taketurns {

HomeProcess::HomeProcess() : forks_(forks_so_far) {}

bool HomeProcess::is_current() const { return forks_ == forks_so_far; }

void HomeProcess::require_current() const {
  if (is_current()) return;
  throw Error(ErrorCode::invalid_argument, "this endpoint belongs to the parent process; open another after fork()");
}

}  // namespace taketurns
