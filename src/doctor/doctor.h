// Measures two hosts and the network between them. One doctor listens, and another connects to it.
#pragma once

#include <functional>

#include "doctor/measurements.h"
#include "taketurns/address.h"
#include "taketurns/error.h"
#include "taketurns/key.h"
#include "taketurns/settings.h"

namespace taketurns::doctor {

struct Options {
  Address listen;
  std::vector<Address> to;  ///< The other host's addresses, which are tried in turn. Without any, this end listens.
  std::string interface;    ///< To send by. Empty for the route's.
  Key key;
  Settings settings;                            ///< Those that jobs will use.
  Duration timeout = std::chrono::seconds(30);  ///< For the other end to appear.
  bool allows_load = true;  ///< Whether the path may be overloaded briefly, to find its rate and buffer.
  std::function<void(const std::string&)> on_warning;
};

/// An Error(peer_silent) that another key could explain.
struct KeyInDoubt : Error {
  explicit KeyInDoubt(const std::string& cause) : Error(ErrorCode::peer_silent, cause) {}
};

/// Both ends return the same. Throws Error(peer_silent), Error(incompatible), Error(system) or Error(invalid_argument).
Measurements measure(const Options& options);

}  // namespace taketurns::doctor
