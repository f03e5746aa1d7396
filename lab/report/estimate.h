// What a cluster would gain over the TCP that it runs today, over several seeds.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace taketurns {

/// The whole-run slowdowns of one seed.
struct Slowdowns {
  double tcp = 0;
  double fair = 0;
  double adopted = 0;  ///< With every job on the scenario's policy.
  double central = 0;  ///< Zero if the central order gave no figure.
};

/// A figure over several seeds.
struct Spread {
  explicit Spread(std::span<const double> samples);

  /// Whether the seeds leave its sign in doubt, as a single seed always does.
  bool includes_zero() const;

  double mean = 0;
  double least = 0;
  double most = 0;
  double margin = 0;  ///< Half the width of the mean's 95% confidence interval. It is infinite for one sample.
};

struct GainEstimate {
  int connections = 1;  ///< Of each TCP flow.
  std::vector<Slowdowns> seeds;
};

/// Two small tables and a conclusion.
std::string describe(const GainEstimate& estimate, const Scenario& scenario);
std::string estimate_json(const GainEstimate& estimate);
/// Whether estimate_json() can have written just this text.
bool is_estimate_json(std::string_view text);

}  // namespace taketurns
