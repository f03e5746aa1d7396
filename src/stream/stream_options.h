// What the options of a stream must say, before anything is opened for it.
#pragma once

#include <algorithm>

#include "taketurns/stream.h"

namespace taketurns {

/// Throws Error(invalid_argument) unless the options fit together, and have the statement that they need.
void check_options(std::string_view stream, const StreamOptions& options, bool has_state_folder);
/// The last of those checks. `counts` names the options by which the caller's language gives a launcher's attempts.
void require_statement(std::string_view stream, const StreamOptions& options,
                       std::string_view counts = "`attempt` and `peer_attempt`");

/// The timeout has a lower limit, because heartbeats are too far apart for a shorter one.
inline Duration timeout_of(const StreamOptions& options) {
  return std::clamp<Duration>(options.timeout, std::chrono::milliseconds(options.slow_heartbeat ? 3000 : 500),
                              kForever);
}

}  // namespace taketurns
