// One worker of a synthetic training job. It uses only the public Transport interface.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "scenario/scenario.h"
#include "taketurns/transport.h"
#include "workload/log.h"

namespace taketurns {

enum class Payloads : uint8_t {
  real,    ///< Seeded, and checked byte by byte.
  hollow,  ///< Neither written nor read. All messages share one small mapping, and all posted buffers another.
};

/// The one number that a worker keeps on its disk beside the transport's state. It changes only when the job loses its
/// history, and must be wiped and rolled back with the rest. Zero on an empty disk.
struct SavedGeneration {
  uint64_t value = 0;
  std::function<void(uint64_t)> save;

  /// Keeps it in a file of the state folder. Throws Error(storage).
  static SavedGeneration in_folder(const std::filesystem::path& state_folder);
};

/// Memory for a whole burst of each flow into a worker, by the source's rank.
using BurstBuffers = std::map<uint32_t, std::shared_ptr<std::byte[]>>;
/// It touches every page, which can take seconds.
BurstBuffers make_burst_buffers(const Scenario& scenario, WorkerId worker);

struct WorkerSetup {
  WorkerId id = 0;
  /// Scenario time zero on the transport's clock. A worker may be made before it, and connects to its peers at once.
  Time origin{};
  /// Optional. How far that clock has jumped since. The worker keeps to scenario time all the same.
  std::function<Duration()> clock_jump;
  std::function<Peer(WorkerId)> address_of;
  Payloads payloads = Payloads::real;
  /// Optional. With these, each burst is checked while the job computes, as a real job uses its gradients only then.
  BurstBuffers burst_buffers;
  SavedGeneration generation;
  /// Off only to measure what durability costs. The job then needs no disk, and any restart loses its history.
  bool durable = true;
  bool lost_disk = false;  ///< An earlier process ran, and its state folder is gone.
  /// Optional. Called with the number of the next iteration whenever the worker learns that the job has got there.
  std::function<void(uint64_t)> on_progress;
  /// Optional. Called once, when no burst may start any more and all that it sent is acknowledged. The worker must live
  /// on to serve its peers: the run is over when every worker has said this, or kGracePeriod after the duration.
  std::function<void()> on_finished;
};

/// Starts on construction, which is a use of the transport. The scenario, transport and log must outlive it. To
/// simulate a crash, cut the transport off from its network and disk, then destroy the worker, then the transport.
class SyntheticWorker {
 public:
  SyntheticWorker(const Scenario& scenario, Transport& transport, LogSink& log, WorkerSetup setup);
  ~SyntheticWorker();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// All the workers that this one exchanges packets with, in order.
std::vector<WorkerId> peers_of(const Scenario& scenario, WorkerId worker);

/// When to copy the disks that a rollback event puts back: some bursts before it, and not before time zero.
Duration rollback_copy_time(const Scenario& scenario, const Event& rollback);

}  // namespace taketurns
