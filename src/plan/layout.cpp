#include "plan/layout.h"

#include <cassert>

#include "plan/direct_steps.h"
#include "plan/grid_steps.h"
#include "plan/hash.h"
#include "plan/small_steps.h"
#include "plan/tree_steps.h"

namespace taketurns::collective {

void Layout::add_steps(Plan& plan) {
  using enum CallKind;
  const CallKind kind = plan.call.kind;
  assert(kind != join);
  if (kind == barrier) return;  // Every collective ends with one.
  if (kind == gather || kind == scatter || kind == all_to_all) return add_direct_steps(plan, topology_, queue_budget_);
  if (topology_.size() == 1) {
    if (!plan.outputs.empty()) plan.copy_own_block(plan.inputs[0], plan.outputs[0]);
    return;
  }
  if (plan.call.size <= kMaxEagerBytes) return add_small_steps(plan, topology_);
  if (kind == broadcast || kind == reduce) {
    const TreeRoute route = choose_trees(plan, topology_);
    plan.call.route = extend_hash(route.hash(), plan.megabits);
    return add_tree_steps(plan, topology_, route);
  }
  const GridRoute route = choose_route(plan, topology_);
  plan.call.route = extend_hash(route.hash(), plan.megabits);
  add_grid_steps(plan, topology_, route, grids_.try_emplace(route.shape, topology_, route.shape).first->second);
}

}  // namespace taketurns::collective
