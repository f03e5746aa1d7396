// Runs a plan's bulk steps on all lanes at once.
#pragma once

#include "collective/crew.h"
#include "collective/step_runner.h"

namespace taketurns::collective {

/// Its calls and callbacks are on the first lane's thread. It must not be destroyed before stop() has reported.
class Stripes {
 public:
  struct Callbacks {
    std::function<void(const Error&)> on_error;
    std::function<void()> on_done;
  };

  Stripes(std::vector<Lane> lanes, Callbacks callbacks)
      : callbacks_(std::move(callbacks)), runners_(std::move(lanes)) {}

  /// Gives the ranks' addresses on each of the lanes that the group uses.
  void connect(const std::string& name, int rank, const std::vector<std::vector<Address>>& members, Striping striping);
  /// The plan must last until on_done, or until stop() reports.
  void start(const Plan& plan, bool may_receive);
  void allow_receiving();
  void release(int peer);
  void release_stalled();
  void fail_for_lack_of(int peer, const Error& error);
  void stop(std::function<void()> on_stopped) { runners_.stop(std::move(on_stopped)); }

 private:
  Callbacks callbacks_;
  Crew<StepRunner> runners_;
  Striping striping_;
  int used_ = 0;
  int running_ = 0;
};

}  // namespace taketurns::collective
