// The contents of one process's status files.
#pragma once

#include <string_view>

#include "platform/activity.h"

namespace taketurns::telemetry {

inline constexpr std::string_view kFilePrefix = "taketurns-";
/// A process writes this often, and less often while its endpoints do nothing.
inline constexpr Duration kInterval = std::chrono::seconds(2);
inline constexpr Duration kIdleInterval = std::chrono::seconds(5);

struct ProcessIdentity {
  std::string job;
  bool is_job_named = false;   ///< By a launcher or the user. Otherwise `job` is the program's name.
  int rank = -1;               ///< Negative if unknown.
  int launched = 0;            ///< How many ranks the launcher has started, or zero.
  bool is_supervised = false;  ///< That launcher stops them all once one has failed.
  std::string host;
  uint64_t network = 0;  ///< It tells apart the network namespaces of hosts with one name.
  int pid = 0;
  uint64_t instance =
      0;  ///< It is random, since containers reuse pids, and a process may load two copies of this code.
};

/// An OutsideWait.
struct RanksWait {
  std::vector<int> ranks;
  Duration length{};
};

/// Over the last 10 to 20 s, each in its busier direction.
struct NicLoad {
  Rate busiest;  ///< The host's busiest NIC, with all its traffic.
  Rate own;      ///< This process's payload.
};

struct Snapshot {
  ProcessIdentity process;
  Duration started{};  ///< These two are Unix times, by the process's own clock.
  Duration written{};
  Duration folder_clock_lead{};  ///< How far the clock that stamps the folder's files is ahead of that one.
  bool has_ended = false;        ///< It has closed its last endpoint, or has exited.
  int exit_code = -1;            ///< Negative until it has called exit().
  /// The sums of the counters of endpoints that are no longer listed.
  EndpointActivity retired;
  std::vector<EndpointActivity> endpoints;
  std::vector<RanksWait> outside_waits;
  NicLoad nic_load;
  Duration without_traffic = kForever;  ///< How long ago it last delivered or received, to within kIdleInterval.
  /// It was made of two files, since the process has groups, and also the NCCL plugin with its own copy of this code.
  bool is_merged = false;
  uint32_t user = 0;  ///< The owner of the file that it was read from. No file can state that of itself.
};

/// Whether its job is named after a loopback address, as jobs on every other host may be too.
bool has_local_name(const ProcessIdentity& process);
/// Adds the counters, and takes the worse of each gauge.
void add_counters(EndpointActivity& sum, const EndpointActivity& part);
/// The largest and latest of its groups whose ranks are the job's own, or null. Open endpoints come first.
const GroupActivity* main_group(const Snapshot& snapshot);
/// The one in its main group, or else the launcher's. Negative if there is neither.
int rank_of(const Snapshot& snapshot);

std::string to_json(const Snapshot& snapshot);
/// Throws Error(invalid_argument) with the cause.
Snapshot parse_snapshot(std::string_view text);
/// In Prometheus's text format, with fewer than 50 series however many peers there are.
std::string to_textfile(const Snapshot& snapshot);

}  // namespace taketurns::telemetry
