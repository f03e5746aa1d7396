// What a scheduler that knows everything would reach, in a fluid model. It is a strong reference, not a proven optimum.
#pragma once

#include "audit/figures.h"

namespace taketurns::central {

/// Which burst is served first.
enum class Order : uint8_t {
  least_time_left,            ///< The least solo time left, divided by its job's workers.
  least_time_left_by_period,  ///< The same, multiplied by the iteration's time alone.
  none                        ///< All flows get exact max-min fair shares, which is what `fair` and TCP aim at.
};

/// Plays the scenario with exact rates: links charge for headers, but have no delay or queue, and hosts are ideal.
/// Every job obeys, whatever its policy. A job loses its burst at any outage that excuses it, and waits for the end.
/// Bursts that fall far behind fair sharing go first, so none starves, but one can still break the bound.
Record play(const Scenario& scenario, Order order);

struct Reference {
  WholeRun whole_run;
  std::optional<SteadyState> steady_state;
};

Reference figures_of(const Scenario& scenario, Order order);
/// The figures of the order with the lower whole-run slowdown.
Reference best_order(const Scenario& scenario);

/// False if the scenario has too many iterations. The above then throw Error(invalid_argument).
bool is_playable(const Scenario& scenario);

}  // namespace taketurns::central
