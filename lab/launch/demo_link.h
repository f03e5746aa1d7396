// The demo's scenario, on the fastest link that this machine can keep full.
#pragma once

#include <filesystem>

#include "scenario/scenario.h"

namespace taketurns {

struct DemoLink {
  Rate rate;
  bool is_true_rate = false;  ///< It has a real switch's buffer, and needs the kernel fabric.
  bool uses_kernel = is_true_rate;

  Scenario scenario(LabPolicy policy, Duration duration, int jobs = 4) const;
  /// Plays one of its scenarios. Returns whether the machine kept time. Throws Error or Interrupted.
  bool play(const Scenario& scenario, const std::filesystem::path& folder) const;
};

/// Tries true rates for a few seconds each, in `folder`. Returns a scaled link if none of them works.
DemoLink choose_demo_link(const std::filesystem::path& folder);

}  // namespace taketurns
