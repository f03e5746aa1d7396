#pragma once

#include "taketurns/environment.h"

namespace taketurns {

struct InterfaceChoice {
  std::vector<HostInterface> interfaces;  ///< Those that are running come first.
  std::string list;                       ///< For EndpointOptions::interfaces.
};

/// As named_interfaces(), or nccl_interfaces() if nothing is `named`. Those of an `earlier` choice count as running, so
/// that a link that is down for a moment is not given up for a worse one.
InterfaceChoice choose_interfaces(std::string_view named, const std::vector<HostInterface>& earlier);

}  // namespace taketurns
