#include "sole_wait.h"

#include <taketurns_python/ctrl_c.h>
#include <taketurns_python/other_threads.h>

#include "leaving.h"

namespace taketurns::pytorch {
namespace {

/// A script that ends well closes its groups, so a death is a crash. Nearly every job has daemon threads, such as a
/// progress bar's. Those that have never used the backend get this long to do so.
constexpr Duration kPatienceWithDaemons = std::chrono::seconds(5);

bool serves_remote_calls() {
  const auto modules = pybind11::reinterpret_borrow<pybind11::dict>(PyImport_GetModuleDict());
  const pybind11::object rpc = modules.attr("get")("torch._C._distributed_rpc");
  return !rpc.is_none() && rpc.attr("_is_current_rpc_agent_set")().cast<bool>();
}

}  // namespace

void SoleWait::after_slice() {
  if (!can_run_handlers() || ++slices_ % (python::kThreadCheck / python::kSlice) != 0) return;
  operation_.set_blocks_process(is_sole());
  if (group_.has_deaths()) since_death_ += python::kThreadCheck;
}

bool SoleWait::is_sole() const {
  const pybind11::gil_scoped_acquire gil;
  if (Callback::is_any_pending() || serves_remote_calls()) return false;
  const bool heeds_daemons = since_death_ < kPatienceWithDaemons || has_another_thread_called();
  return python::other_threads() <= (heeds_daemons ? python::OtherThreads::none : python::OtherThreads::only_daemons);
}

}  // namespace taketurns::pytorch
