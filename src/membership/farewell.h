// A rank's last word. It is the reason with which its streams are aborted, and its endpoint's answer to any rank that
// asks for the group later.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "taketurns/error.h"

namespace taketurns::collective {

/// The group's failure, or else the number of collectives after which the rank left.
using Farewell = std::variant<Error, uint64_t>;

/// Cuts the text to at most so many bytes, and marks the cut.
std::string shortened(std::string text, size_t limit);

/// A failure's text is shortened if a stream's reason cannot hold it.
std::string to_reason(const Farewell& farewell);
std::optional<Farewell> parse_farewell(std::string_view reason);
/// Finds the peer's farewell in the error of a stream that the peer has aborted.
std::optional<Farewell> find_farewell(const Error& stream_error);

/// The failure of a group whose ranks have made different calls. Its text carries their number to the other ranks.
Error mismatch_in(uint64_t collective, std::string_view cause);
/// That number, if the failure is of that kind.
std::optional<uint64_t> mismatched_collective(const Error& failure);

}  // namespace taketurns::collective
