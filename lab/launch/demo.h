// Four real jobs on one link, sharing fairly and then taking turns.
#pragma once

#include <filesystem>
#include <string>

#include "taketurns/units.h"

namespace taketurns {

struct DemoOptions {
  std::string program;  ///< As it was invoked, since it may not be on the PATH.
  std::filesystem::path out = "out/demo";
  Duration duration = std::chrono::seconds(20);  ///< Of each of the two runs.
};

/// Returns the exit code.
int play_demo(const DemoOptions& options);

}  // namespace taketurns
