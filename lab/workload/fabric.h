// What carries the workers' packets in a real run. The launcher knows no more of it than this.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "scenario/scenario.h"
#include "taketurns/event_loop.h"
#include "util/lateness.h"

namespace taketurns {

/// A worker's transport, and what drives it.
class WorkerLoop {
 public:
  virtual ~WorkerLoop() = default;
  virtual Transport& transport() = 0;
  /// Serves until the process is killed.
  virtual void run() = 0;
};

/// This project's transport, on a UDP socket.
class UdpWorkerLoop : public WorkerLoop {
 public:
  explicit UdpWorkerLoop(const EndpointOptions& options) : loop_(options) {}
  Transport& transport() override { return loop_.transport(); }
  void run() override { loop_.run(); }

 private:
  EventLoop loop_;
};

/// How far a fabric fell short of its model for lack of CPU.
struct FabricCounters {
  Lateness lateness;        ///< How late its deliveries were, in scenario time.
  Lateness transit;         ///< The jitter between its processes, which across hosts is the network's.
  uint64_t delivered = 0;   ///< Packets.
  uint64_t overflowed = 0;  ///< Batches that the kernel dropped on the way to a switch.
};

inline constexpr SwitchId kNoSwitch = UINT32_MAX;

/// It is made in the launcher, which has one thread and forks every other process. So each of those has a copy.
class Fabric {
 public:
  virtual ~Fabric() = default;

  /// Called in the worker's own process, at each of its starts. `options` lacks only the address to listen on.
  virtual std::unique_ptr<WorkerLoop> open(WorkerId worker, EndpointOptions options) = 0;
  /// Where `from` must send to reach `to`.
  virtual Peer address_of(WorkerId from, WorkerId to) const = 0;

  /// The switch that each of the fabric's own processes on this host belongs to, or kNoSwitch. Events kill and pause
  /// them with it.
  virtual std::vector<SwitchId> switch_processes() const { return {}; }
  /// The body of one of those processes. `origin` is scenario time zero, on the clock of the workers' transports.
  virtual void run_switch(size_t /*process*/, Time /*origin*/) {}

  /// Called in the worker's own process as each of its iterations ends.
  virtual void between_bursts(WorkerId /*worker*/) {}
  /// Called in the launcher many times a second during the run, with the scenario's time.
  virtual void tick(Duration /*now*/) {}

  /// Called in the launcher as each event begins or is undone, once it has killed, paused or restarted the processes.
  virtual void apply(const Change& /*change*/) {}

  /// Called in the launcher after the run.
  virtual FabricCounters counters() const { return {}; }
  virtual void write_links(const std::filesystem::path& /*folder*/) const {}
};

}  // namespace taketurns
