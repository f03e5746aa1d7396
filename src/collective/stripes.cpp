#include "collective/stripes.h"

namespace taketurns::collective {

void Stripes::connect(const std::string& name, int rank, const std::vector<std::vector<Address>>& members,
                      Striping striping) {
  striping_ = striping;
  for (int lane = 0; lane < static_cast<int>(members.size()); ++lane) {
    StepRunner::Callbacks callbacks{
        .on_error =
            [this, lane](const Error& error) { runners_.report(lane, [this, error] { callbacks_.on_error(error); }); },
        .on_done =
            [this, lane] {
              runners_.report(lane, [this] {
                if (--running_ == 0) callbacks_.on_done();
              });
            }};
    runners_.add(Channels::Options{name + "/bulk", rank, members[lane]}, std::move(callbacks));
  }
}

void Stripes::start(const Plan& plan, bool may_receive) {
  if (runners_.stopped()) return;
  used_ = 1;
  for (const Step& step : plan.bulk) used_ = std::max(used_, lanes_for(step, striping_));
  running_ = used_;
  runners_.run(used_, [&plan, striping = striping_, may_receive](StepRunner& runner, int lane) {
    runner.start(plan.bulk, plan.fold, lane, striping, may_receive);
  });
}

void Stripes::allow_receiving() {
  runners_.run(used_, [](StepRunner& runner, int) { runner.allow_receiving(); });
}

void Stripes::release(int peer) {
  runners_.run(runners_.size(), [peer](StepRunner& runner, int) { runner.release(peer); });
}

void Stripes::release_stalled() {
  runners_.run(used_, [](StepRunner& runner, int) { runner.release_stalled(); });
}

void Stripes::fail_for_lack_of(int peer, const Error& error) {
  runners_.run(runners_.size(), [peer, error](StepRunner& runner, int) { runner.fail_for_lack_of(peer, error); });
}

}  // namespace taketurns::collective
