// This host's workers and switch processes, and what the scenario's events do to them.
#pragma once

#include <map>

#include "launch/children.h"
#include "launch/disks.h"
#include "launch/health.h"
#include "launch/worker_process.h"

namespace taketurns {

class Supervisor {
 public:
  /// `common` has what all the workers' launches share. Starts nothing yet.
  Supervisor(const Scenario& scenario, std::vector<WorkerId> workers, WorkerLaunch common, Fabric& fabric,
             const Disks& disks, Children& children);
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor() { children_.kill_all(); }

  /// Starts every process. They get ready, and then wait for begin().
  void start();
  bool is_ready() const;
  /// Releases the processes. `origin` is scenario time zero on the transports' clock. `now` is positive on a host that
  /// rejoins a run.
  void begin(Time origin, Duration now);

  /// Plays the events that are due by `now`, and tells `announce` of each. Returns when the next is.
  Duration play_events(Duration now, const std::function<void(const Change&)>& announce);
  bool is_finished() const;
  std::span<const WorkerStatus> workers() const { return statuses_; }

  /// Ends every process, and fills in what they used in `elapsed` and how late they ran.
  void end(Duration elapsed, Health& health);

 private:
  /// Something to do at a set time: apply a change, or copy the disks for a later rollback.
  struct Task {
    Change change;
    bool is_copy = false;
  };

  Time await_origin();
  std::vector<Children::Id> processes_hit_by(const Event& event) const;
  void play(const Task& task);
  void reconcile(Children::Id child, Duration time);

  const Scenario& scenario_;
  std::vector<WorkerId> workers_;  // In order. They are the first children, and the switch processes follow.
  std::vector<SwitchId> switches_;
  Fabric& fabric_;
  const Disks& disks_;
  Children& children_;
  SharedArray<WorkerStatus> statuses_;
  SharedArray<std::atomic<Time>> origin_{1};
  Descriptor start_pipe_read_;   // Children block on this pipe.
  Descriptor start_pipe_write_;  // The launcher closes this end to release them.
  std::multimap<Duration, Task> tasks_;
};

}  // namespace taketurns
