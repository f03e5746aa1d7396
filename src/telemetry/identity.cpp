#include "telemetry/identity.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <random>

#include "base/text.h"
#include "base/variables.h"
#include "os/boot.h"

namespace taketurns::telemetry {
namespace {

using Text = std::string_view;

constexpr size_t kMaxName = 200;

constinit std::atomic<bool> is_no_rank = false;

struct Launcher {
  const char* rank;
  const char* size;
};

// A launcher comes before any that it may run inside.
constexpr Launcher kLaunchers[] = {{"RANK", "WORLD_SIZE"},
                                   {"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"},
                                   {"MV2_COMM_WORLD_RANK", "MV2_COMM_WORLD_SIZE"},
                                   {"PMI_RANK", "PMI_SIZE"},
                                   {"PALS_RANKID", "PMI_SIZE"},
                                   {"PMIX_RANK", "SLURM_NTASKS"},
                                   {"SLURM_PROCID", "SLURM_NTASKS"},
                                   {"JOB_COMPLETION_INDEX", "WORLD_SIZE"}};

int number_in(const char* name) {
  constexpr int kMaxRank = 1 << 30;
  const int number = parse_number<int>(variable(name)).value_or(-1);
  return number >= 0 && number <= kMaxRank ? number : -1;
}

/// The pods of a job have its name, followed by a role, an index or a random part: gpt-worker-3, or gpt-3-x7k2p.
std::string job_of_pod(Text pod) {
  const auto drop_last_if = [&pod](const auto& matches) {
    const size_t dash = pod.rfind('-');
    if (dash != Text::npos && dash > 0 && matches(pod.substr(dash + 1))) pod = pod.substr(0, dash);
  };
  drop_last_if([](Text part) {
    return part.size() == 5 && part.find_first_not_of("bcdfghjklmnpqrstvwxz2456789") == Text::npos;
  });
  drop_last_if([](Text part) { return part.find_first_not_of("0123456789") == Text::npos; });
  drop_last_if([](Text part) { return part == "master" || part == "worker" || part == "launcher"; });
  return std::string(pod);
}

// A scheduler comes first, since its name for a job is the one that an operator can act on.
std::string launched_job(Text host) {
  if (const Text name = variable("TAKETURNS_JOB"); !name.empty()) return std::string(name);
  if (const Text id = variable("SLURM_JOB_ID"); !id.empty()) {
    const Text name = variable("SLURM_JOB_NAME").substr(0, kMaxName / 2);
    return name.empty() ? std::string(id) : fmt::format("{}-{}", name, id);
  }
  if (const Text id = variable("TORCHELASTIC_RUN_ID"); !id.empty() && id != "none") return std::string(id);
  if (!variable("KUBERNETES_SERVICE_HOST").empty()) {
    if (const Text name = variable("JOB_NAME"); !name.empty()) return std::string(name);
    // On the host's network a pod has its node's name, but the first rank's service is still named after the job.
    const Text master = variable("MASTER_ADDR").substr(0, variable("MASTER_ADDR").find('.'));
    if (master.find('-') != Text::npos) return job_of_pod(master);
    return job_of_pod(variable("HOSTNAME").empty() ? host : variable("HOSTNAME"));
  }
  for (const char* name : {"PMIX_NAMESPACE", "OMPI_MCA_ess_base_jobid", "PALS_APID", "PMI_JOBID"}) {
    if (!variable(name).empty()) return std::string(variable(name));
  }
  const Text master = variable("MASTER_ADDR");
  return master.empty() ? "" : fmt::format("{}:{}", master, variable("MASTER_PORT"));
}

}  // namespace

void disown_rank() { is_no_rank = true; }

ProcessIdentity identify_process() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), host.size() - 1);
  struct stat space {};
  ::stat("/proc/thread-self/ns/net", &space);
  ProcessIdentity process{.job = launched_job(host.data()).substr(0, kMaxName),
                          .host = host.data(),
                          .network = read_boot() ^ space.st_ino,
                          .pid = ::getpid(),
                          .instance = std::random_device()()};
  process.is_job_named = !process.job.empty();
  if (!process.is_job_named) process.job = Text(program_invocation_short_name).substr(0, kMaxName);
  if (is_no_rank) return process;
  for (const auto& [rank, size] : kLaunchers) {
    process.rank = number_in(rank);
    if (process.rank < 0) continue;
    process.launched = std::max(number_in(size), 0);
    break;
  }
  // Programs that start their own workers set RANK too.
  const auto has_started_all = [&](const Launcher& launcher) {
    return Text(launcher.rank) != "RANK" && number_in(launcher.rank) >= 0 &&
           number_in(launcher.size) == process.launched;
  };
  process.is_supervised = !variable("TORCHELASTIC_RUN_ID").empty() || std::ranges::any_of(kLaunchers, has_started_all);
  return process;
}

}  // namespace taketurns::telemetry
