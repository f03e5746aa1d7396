#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace taketurns {

/// The numbers travel between peers and through the C interface, so they never change.
enum class ErrorCode : uint8_t {
  invalid_argument = 1,  ///< The call was invalid, and changed nothing.
  system = 2,            ///< The operating system refused, for example to bind a port.
  deadline = 3,          ///< A blocking call's deadline passed. The stream lives on.
  cancelled = 4,         ///< A blocking call was cancelled. The stream lives on.
  peer_silent = 5,       ///< The peer was silent for the stream's timeout.
  peer_restarted = 6,    ///< The other end of an ephemeral stream restarted.
  aborted = 7,           ///< One end gave the stream up before its end.
  fenced = 8,            ///< A later process has taken this end over, or a new one has not shown that it may.
  history_lost = 9,      ///< The receiver lacks acknowledged bytes, and they cannot be sent again.
  diverged = 10,         ///< The sender's bytes differ from those that the stream has already carried.
  storage = 11,          ///< The state folder cannot be read or written, or another process holds it.
  incompatible = 12,     ///< The two ends' options or versions are not compatible.
  message_too_large = 13,
  excluded = 14,   ///< The group's next generation does not include this rank.
  no_quorum = 15,  ///< This rank reaches too few others to make the group's next generation.
};

std::string_view to_string(ErrorCode code);

class Error : public std::runtime_error {
 public:
  Error(ErrorCode code, const std::string& message) : std::runtime_error(message), code_(code) {}
  Error(ErrorCode code, const std::string& message, std::vector<int> failed_ranks) : Error(code, message) {
    failed_ranks_ = std::make_shared<const std::vector<int>>(std::move(failed_ranks));
  }

  ErrorCode code() const { return code_; }
  /// For an error of a group: its ranks that were known to have died, restarted, frozen or been cut off, in order.
  std::span<const int> failed_ranks() const { return failed_ranks_ ? *failed_ranks_ : std::span<const int>(); }

 private:
  ErrorCode code_;
  std::shared_ptr<const std::vector<int>> failed_ranks_;  // It is shared, so that a copy cannot throw.
};

}  // namespace taketurns
