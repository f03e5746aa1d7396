// The names of the public enumerations.
#include <fmt/format.h>

#include <array>

#include "base/text.h"
#include "taketurns/events.h"
#include "taketurns/settings.h"
#include "taketurns/statistics.h"

namespace taketurns {

std::string_view to_string(ErrorCode code) {
  static constexpr std::array kNames = {"invalid_argument",  "system",         "deadline", "cancelled",
                                        "peer_silent",       "peer_restarted", "aborted",  "fenced",
                                        "history_lost",      "diverged",       "storage",  "incompatible",
                                        "message_too_large", "excluded",       "no_quorum"};
  return kNames.at(static_cast<size_t>(code) - 1);
}

std::string_view to_string(Waiting::For what) {
  constexpr std::string_view kNames[] = {"nothing", "disk", "application", "credit"};
  return kNames[static_cast<size_t>(what)];
}

std::string_view to_string(StreamState state) {
  static constexpr std::array kNames = {"opening", "flowing", "stalled", "finished", "failed"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view to_string(FlowActivity activity) {
  static constexpr std::array kNames = {"idle", "sending", "yielding", "receiver_limited", "stalled"};
  return kNames.at(static_cast<size_t>(activity));
}

std::string_view to_string(FlowTransport transport) {
  static constexpr std::array kNames = {"udp", "shared_memory"};
  return kNames.at(static_cast<size_t>(transport));
}

std::string_view to_string(NicState state) {
  static constexpr std::array kNames = {"up", "silent", "no_address", "down", "missing"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view to_string(LogLevel level) {
  static constexpr std::array kNames = {"debug", "info", "warning"};
  return kNames.at(static_cast<size_t>(level));
}

std::string_view to_string(EventKind kind) {
  static constexpr std::array kNames = {"session", "yielding", "receiver_limited", "silence",   "guard", "loss",
                                        "policer", "paths",    "stream",           "long_wait", "peer",  "nic"};
  return kNames.at(static_cast<size_t>(kind));
}

std::string_view to_string(Policy policy) {
  static constexpr std::array kNames = {"taketurns", "fair", "mltcp"};
  return kNames.at(static_cast<size_t>(policy));
}

Policy parse_policy(std::string_view name) {
  for (const Policy policy : {Policy::taketurns, Policy::fair, Policy::mltcp}) {
    if (equal_ignoring_case(name, to_string(policy))) return policy;
  }
  throw Error(ErrorCode::invalid_argument, fmt::format("\"{}\" is not a policy: use taketurns, fair or mltcp", name));
}

}  // namespace taketurns
