// Plays a scenario in virtual time.
#pragma once

#include <functional>
#include <vector>

#include "scenario/link_samples.h"
#include "sim/host.h"
#include "workload/record.h"
#include "workload/worker.h"

namespace taketurns::sim {

struct PlayOptions {
  /// Real payloads go through real ciphers. The record is the same either way.
  Payloads payloads = Payloads::hollow;
  bool durable = true;  ///< See WorkerSetup.
  /// An upper limit. Only large scenarios use several, and the result does not depend on how many.
  size_t threads = 1;
  /// Optional. Called now and then with the scenario time reached.
  std::function<void(Duration)> on_progress;
  /// Optional, for tests that plant faults: what runs in place of a SyntheticWorker, and the Crypto of all hosts.
  std::function<std::shared_ptr<void>(Transport&, LogSink&, WorkerSetup, Host&)> make_worker;
  Crypto* crypto = nullptr;
  Params params{};  ///< The control law's constants, for all workers.
};

struct Playback {
  Run run;
  std::vector<LinkSample> link_samples;
  std::vector<PortCounters> ports;  ///< By LinkId.
  Duration length{};                ///< In scenario time.
  uint64_t datagrams = 0;
  uint64_t batches = 0;  ///< On real hosts, CPU time follows these rather than the datagrams.
};

/// Throws Error(invalid_argument) for a policy that only the kernel has.
void check_playable(const Scenario& scenario);
/// The same scenario and seed give the same result. Throws as check_playable() does.
Playback play(const Scenario& scenario, const PlayOptions& options = {});

}  // namespace taketurns::sim
