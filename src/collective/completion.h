#pragma once

#include <functional>
#include <optional>

#include "taketurns/error.h"
#include "taketurns/staging.h"
#include "taketurns/units.h"

namespace taketurns::collective {

struct Attention {
  Duration waited{};  // Only this time counts against a send's or receive's timeout.
  Duration waited_at_all{};
  bool blocks_process = false;  // See Operation::set_blocks_process().
};

/// An operation's timeout, and the way to report its outcome.
struct Completion {
  Duration timeout;
  /// Called once, when no buffer is in use any more. For a receive, `source` is the rank that sent the message.
  std::function<void(const std::optional<Error>& error, int source)> finish;
  std::function<Attention()> attention;
  /// Tells the operation from the others of its group.
  uint64_t id = 0;
  Staging* staging = nullptr;
  bool* has_label = nullptr;  // A receive sets it before it finishes. See Operation::has_label().
};

}  // namespace taketurns::collective
