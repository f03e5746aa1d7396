// Measures two hosts and the network between them. One doctor listens, and another connects to it.
#pragma once

#include <functional>

#include "doctor/measurements.h"
#include "taketurns/address.h"
#include "taketurns/key.h"
#include "taketurns/settings.h"

namespace taketurns::doctor {

struct Options {
  Address local = Address::ipv4(0, 0);
  std::optional<Address> to;  ///< Without one, this end listens.
  Key key;
  Settings settings;                            ///< Those that jobs will use.
  Duration timeout = std::chrono::seconds(30);  ///< For the other end to appear.
  bool allows_load = true;  ///< Whether the path may be overloaded briefly, to find its rate and buffer.
  std::function<void(const std::string&)> on_warning;
};

/// Both ends return the same. Throws Error(peer_silent), Error(incompatible), Error(system) or Error(invalid_argument).
Measurements measure(const Options& options);

}  // namespace taketurns::doctor
