// What the environment asks of the two-class plugin.
#pragma once

#include <string>

#include "nccl_classes/schedule.h"

namespace taketurns::nccl::classes {

struct Config {
  /// Throws Error(invalid_argument) if a setting is missing or wrong, or would put all traffic in one class.
  static Config from_environment(const CommunicatorConfig& communicator);

  std::string inner_plugin;
  ByClass<CommunicatorConfig> classes;
};

}  // namespace taketurns::nccl::classes
