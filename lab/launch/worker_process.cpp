#include "launch/worker_process.h"

#include <sched.h>

#include "os/short_slice.h"
#include "os/transport_clock.h"
#include "workload/absence_log.h"
#include "workload/worker.h"

namespace taketurns {
namespace {

/// The payloads are synthetic, so the key need not be secret. It only has to differ between runs and jobs.
Key job_key(uint64_t run, JobId job) {
  Random random = Random(run).branch("key", job);
  Key key;
  for (std::byte& byte : key.bytes) byte = static_cast<std::byte>(random.next());
  return key;
}

// At 10 Gbit/s, checking each message as it arrives takes a third of the thread that serves the transport.
BurstBuffers buffers_if_fast(const Scenario& scenario, const WorkerLaunch& launch) {
  const bool is_fast = scenario.nic_of(launch.id) / launch.slow >= Rate::bits_per_second(4e9);
  return is_fast ? make_burst_buffers(scenario, launch.id) : BurstBuffers();
}

}  // namespace

void run_worker(const Scenario& scenario, Fabric& fabric, const WorkerLaunch& launch, WorkerStatus& status) {
  if (const sched_param none{}; launch.low_priority) ::sched_setscheduler(0, SCHED_IDLE, &none);
  request_short_slice();
  const JobId job = scenario.workers[launch.id].job;
  // These name the worker in its status files.
  ::setenv("TAKETURNS_JOB", scenario.jobs[job].name.c_str(), 1);
  ::setenv("RANK", std::to_string(launch.id - scenario.jobs[job].first_worker).c_str(), 1);
  const bool lost_disk = exists(log_path(launch.run_folder, launch.id)) && !exists(launch.state_folder);
  const std::unique_ptr<WorkerLoop> loop = fabric.open(launch.id, {.key = job_key(launch.run, job),
                                                                   .settings = scenario.settings(launch.id),
                                                                   .state_folder = launch.state_folder,
                                                                   .slow_motion = launch.slow,
                                                                   .lanes = scenario.jobs[job].lanes});
  const BurstBuffers buffers = buffers_if_fast(scenario, launch);
  status.is_ready = true;
  const Time origin = launch.await_origin();
  const auto scenario_time = [clock = TransportClock(launch.slow), origin] { return clock.now() - origin; };
  FileLog file(launch.run_folder, launch.id, scenario_time);
  AbsenceLog log(file, launch.slow);

  Transport& transport = loop->transport();
  std::optional<Duration> last_progress;
  const auto show_progress = [&](uint64_t iteration) {
    const Duration now = std::max(scenario_time(), scenario.jobs[job].start);
    if (last_progress && iteration > status.iteration) {
      const Step& step = scenario.jobs[job].steps[status.iteration % scenario.jobs[job].steps.size()];
      status.slowdown = to_seconds(now - *last_progress) / to_seconds(step.compute + step.solo);
      status.timers.add(transport.statistics().timer_lateness);
    }
    fabric.between_bursts(launch.id);
    last_progress = now;
    status.iteration = iteration;
  };
  const SyntheticWorker worker(scenario, transport, log,
                               {.id = launch.id,
                                .origin = origin,
                                .address_of = [&](WorkerId peer) { return fabric.address_of(launch.id, peer); },
                                .burst_buffers = buffers,
                                .generation = SavedGeneration::in_folder(launch.state_folder),
                                .durable = launch.durable && !is_tcp(scenario.jobs[job].policy),
                                .lost_disk = lost_disk,
                                .on_progress = show_progress,
                                .on_finished = [&] { status.is_finished = true; }});
  loop->run();
}

}  // namespace taketurns
