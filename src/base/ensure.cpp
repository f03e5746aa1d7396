#include "base/ensure.h"

#include <stdexcept>
#include <string>

namespace taketurns {

void fail_on_bug(const char* expectation) {
  throw std::logic_error(std::string("Taketurns has a bug, since it expected that ") + expectation);
}

}  // namespace taketurns
