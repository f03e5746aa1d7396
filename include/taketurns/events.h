// An endpoint's recent events, which show why a flow slowed down or fell silent, and a hook that is called for each.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "taketurns/address.h"
#include "taketurns/units.h"

namespace taketurns {

enum class LogLevel : uint8_t {
  debug,    ///< Part of normal running, and may come many times in a burst.
  info,     ///< A lasting change.
  warning,  ///< Data cannot be delivered, or a fault of the host or the network holds it back.
};

std::string_view to_string(LogLevel level);

enum class EventKind : uint8_t {
  session,           ///< A flow has completed a handshake, or a peer's wire version has been refused.
  yielding,          ///< A queue on the path has begun or ceased to hold a flow back.
  receiver_limited,  ///< The receiver's window or credit has begun or ceased to hold a flow back.
  silence,           ///< A flow's peer has fallen silent, or answers again.
  guard,             ///< The guard against competing traffic has changed its state.
  loss,              ///< A flow has sent data again, or has timed out waiting for an ack.
  policer,           ///< A policer has been found, or has gone.
  paths,             ///< The source ports, the MTU or the acks' DSCP have changed, or a group seems to span sites.
  stream,            ///< A stream has stalled, recovered or failed.
  long_wait,         ///< A group's operation has waited for 30 s, or twice as long as at its last such event.
  peer,              ///< A process of the job has died or is lost, or answers again.
  nic,               ///< A NIC of this host or of a peer has failed, or works again.
};

std::string_view to_string(EventKind kind);

struct LogEvent {
  uint64_t number = 0;  ///< An endpoint counts its events from 1.
  Time time;            ///< By the system's monotonic clock.
  LogLevel level = LogLevel::debug;
  EventKind kind = EventKind::session;
  std::optional<Address> peer;
  std::string message;  ///< It names the peer or the stream, so it can be logged by itself.
};

struct LogOptions {
  /// Called for each event, in order, as a callback of the endpoint. What it throws is ignored. Closing the endpoint
  /// may call it too. It misses events while it is over 4,096 behind.
  std::function<void(const LogEvent&)> hook;
  LogLevel level = LogLevel::info;  ///< The hook is called for events of this level and above.
};

}  // namespace taketurns
