// A rank does not wait for a stalled neighbour before it closes its streams, and a closed stream drops the messages
// that were not read. So the rank's last notice also travels as the reason with which its streams are aborted.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "taketurns/error.h"

namespace taketurns::collective {

/// The group's failure, or else the number of collectives after which the rank left.
using Farewell = std::variant<Error, uint64_t>;

/// A failure's text is shortened if a stream's reason cannot hold it.
std::string to_reason(const Farewell& farewell);
/// Finds the peer's farewell in the error of a stream that the peer has aborted.
std::optional<Farewell> find_farewell(const Error& stream_error);

}  // namespace taketurns::collective
