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

/// It states a gain only if the lab trusts the times of both runs.
std::string demo_conclusion(double fair_slowdown, double slowdown, bool are_trusted);

/// Returns the exit code.
int play_demo(const DemoOptions& options);

}  // namespace taketurns
