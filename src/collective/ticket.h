#pragma once

#include <functional>
#include <optional>

#include "taketurns/error.h"
#include "taketurns/units.h"

namespace taketurns::collective {

/// What comes with every operation.
struct Ticket {
  Duration timeout;
  /// Called once, when no buffer is in use any more. `source` is the sender of what a receive took.
  std::function<void(const std::optional<Error>& error, int source)> finish;
  /// How much of the timeout a send or receive has used up.
  std::function<Duration()> waited;
};

}  // namespace taketurns::collective
