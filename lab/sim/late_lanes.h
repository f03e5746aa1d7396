// Lanes for a simulated host. They run tasks late, and report them later still, in a seeded order.
#pragma once

#include <vector>

#include "base/random.h"
#include "platform/platform.h"

namespace taketurns::sim {

class LateLanes final : public Lanes {
 public:
  /// Each step of a task waits for an exponential draw with the mean `lateness`, and now and then a hundred times that.
  LateLanes(Network& network, int count, Duration lateness, Random random)
      : network_(network), count_(count), lateness_(lateness), random_(random) {}

  int count() const override { return count_; }
  bool wants(Bytes /*batch*/) override { return random_.chance(0.9); }
  void submit(Task& task, LaneIndex near) override;
  void wait(Task& task) override;
  void withdraw(Task& task) override;

  /// One that sends through the host's Network.
  std::unique_ptr<Transmitter> make_transmitter();
  /// Call this before anything else at each new time.
  void set_time(Time now) { now_ = now; }
  /// Takes the steps that are due.
  void run_due();
  Time next_due() const;

 private:
  struct Submitted {
    Task* task;
    Time due;
    bool has_run = false;
  };

  Time draw_due();
  void run(Submitted& submitted);

  Network& network_;
  const int count_;
  const Duration lateness_;
  Random random_;
  Time now_;
  std::vector<Submitted> submitted_;
};

}  // namespace taketurns::sim
