#include "launch/supervisor.h"

#include <fcntl.h>

#include <algorithm>

#include "workload/flow_content.h"
#include "workload/worker.h"

namespace taketurns {

Supervisor::Supervisor(const Scenario& scenario, std::vector<WorkerId> workers, WorkerLaunch common, Fabric& fabric,
                       const Disks& disks, Children& children)
    : scenario_(scenario),
      workers_(std::move(workers)),
      switches_(fabric.switch_processes()),
      fabric_(fabric),
      disks_(disks),
      children_(children),
      statuses_(workers_.size()) {
  std::array<int, 2> ends{};
  checked(::pipe2(ends.data(), O_CLOEXEC), "cannot make a pipe");
  start_pipe_read_ = Descriptor(ends[0]);
  start_pipe_write_ = Descriptor(ends[1]);

  common.await_origin = [this] { return await_origin(); };
  for (size_t index = 0; index < workers_.size(); ++index) {
    WorkerLaunch launch = common;
    launch.id = workers_[index];
    launch.state_folder = disks.folder_of(launch.id);
    children.add("taketurns-work", "worker " + scenario.workers[launch.id].name,
                 [this, launch, index] { run_worker(scenario_, fabric_, launch, statuses_[index]); });
  }
  for (size_t index = 0; index < switches_.size(); ++index) {
    const SwitchId id = switches_[index];
    children.add("taketurns-net", id == kNoSwitch ? "the fabric" : "switch " + scenario.switches[id],
                 [this, index] { fabric_.run_switch(index, await_origin()); });
  }

  for (const Change& change : scenario.changes()) {
    const Event& event = scenario.events[change.event];
    if (change.begins && event.action == Action::rollback) {
      tasks_.emplace(rollback_copy_time(scenario, event), Task{change, true});
    }
    tasks_.emplace(change.at, Task{change});
  }
}

Time Supervisor::await_origin() {
  start_pipe_write_ = {};
  for (char none = 0; ::read(start_pipe_read_.get(), &none, 1) < 0 && errno == EINTR;) {
  }
  return origin_.front();
}

void Supervisor::start() {
  // Build the payload table before forking, so that all the workers share one copy.
  const Job& job = scenario_.jobs.front();
  const FlowContent content(scenario_, job, job.flows.front(), 0, Payloads::real);
  for (Children::Id child = 0; child < children_.size(); ++child) children_.start(child);
}

bool Supervisor::is_ready() const {
  return std::all_of(statuses_.begin(), statuses_.end(), [](const WorkerStatus& s) { return s.is_ready.load(); });
}

void Supervisor::begin(Time origin, Duration now) {
  if (now > Duration::zero()) {
    tasks_.erase(tasks_.begin(), tasks_.upper_bound(now));
    for (Children::Id child = 0; child < children_.size(); ++child) reconcile(child, now);
  }
  origin_.front() = origin;
  start_pipe_write_ = {};
}

Duration Supervisor::play_events(Duration now, const std::function<void(const Change&)>& announce) {
  for (; !tasks_.empty() && tasks_.begin()->first <= now; tasks_.erase(tasks_.begin())) {
    const Task& task = tasks_.begin()->second;
    play(task);
    if (!task.is_copy) announce(task.change);
  }
  fabric_.tick(now);
  return tasks_.empty() ? kForever : tasks_.begin()->first;
}

std::vector<Children::Id> Supervisor::processes_hit_by(const Event& event) const {
  std::vector<Children::Id> hit;
  for (size_t index = 0; index < workers_.size(); ++index) {
    if (std::binary_search(event.workers.begin(), event.workers.end(), workers_[index])) hit.push_back(index);
  }
  for (size_t index = 0; index < switches_.size(); ++index) {
    const bool is_hit = std::binary_search(event.switches.begin(), event.switches.end(), switches_[index]);
    if (is_hit) hit.push_back(workers_.size() + index);
  }
  return hit;
}

void Supervisor::play(const Task& task) {
  const Change& change = task.change;
  const Event& event = scenario_.events[change.event];
  const std::vector<Children::Id> hit = processes_hit_by(event);
  if (task.is_copy) {
    for (const Children::Id child : hit) disks_.copy(workers_[child], change.event);
    return;
  }
  if (change.begins && event.action != Action::pause) {
    children_.kill(hit);
    for (const Children::Id child : hit) {
      if (event.action == Action::wipe) disks_.wipe(workers_[child]);
      if (event.action == Action::rollback) disks_.roll_back(workers_[child], change.event);
    }
  }
  for (const Children::Id child : hit) reconcile(child, change.at);
  fabric_.apply(change);
}

/// Brings a process into the state that all the events in force call for.
void Supervisor::reconcile(Children::Id child, Duration time) {
  const bool is_worker = child < workers_.size();
  const Node node{is_worker, is_worker ? workers_[child] : switches_[child - workers_.size()]};
  if (scenario_.is_dead(node, time)) return children_.kill({&child, 1});
  if (!children_.is_running(child)) {
    if (is_worker) statuses_[child].is_finished = false;
    children_.start(child);
  }
  children_.set_paused(child, scenario_.is_paused(node, time));
}

bool Supervisor::is_finished() const {
  return tasks_.upper_bound(scenario_.duration) == tasks_.begin() &&
         std::all_of(statuses_.begin(), statuses_.end(), [](const WorkerStatus& s) { return s.is_finished.load(); });
}

void Supervisor::end(Duration elapsed, Health& health) {
  children_.kill_all();
  for (Children::Id child = 0; child < children_.size(); ++child) {
    const double share = to_seconds(children_.cpu_time(child)) / to_seconds(elapsed);
    (child < workers_.size() ? health.worker_cores : health.switch_cores) += share;
    health.busiest_process = std::max(health.busiest_process, share);
  }
  for (const WorkerStatus& status : statuses_) health.worker_timers += status.timers;
  health.fabric = fabric_.counters();
}

}  // namespace taketurns
