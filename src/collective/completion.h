#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>

#include "taketurns/error.h"
#include "taketurns/units.h"

namespace taketurns::collective {

struct Attention {
  Duration waited{};        // Only this time counts against a send's or receive's timeout.
  bool is_blocked = false;  // Whether a thread waits with no limit, and has done nothing else for a while.
  bool has_callback = false;
  pid_t thread = 0;  // Which that is.
};

/// An operation's timeout, and the way to report its outcome.
struct Completion {
  Duration timeout;
  /// Called once, when no buffer is in use any more. For a receive, `source` is the rank that sent the message.
  std::function<void(const std::optional<Error>& error, int source)> finish;
  std::function<Attention()> attention;
  /// Tells the operation from the others of its group.
  uint64_t id = 0;
};

}  // namespace taketurns::collective
