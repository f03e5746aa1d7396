#include "trial/usage.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "os/cpu_quota.h"

namespace taketurns::trial {
namespace {

double seconds_in(const timeval& time) { return static_cast<double>(time.tv_sec) + 1e-6 * time.tv_usec; }

void add_times_of_cores(const cpu_set_t& cores, Usage& usage) {
  const double tick = 1.0 / static_cast<double>(sysconf(_SC_CLK_TCK));
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // This is the sum over all cores.
  while (std::getline(file, line)) {
    unsigned core = 0;
    double user = 0, nice = 0, system = 0, hard = 0, soft = 0, stolen = 0;
    const int fields = std::sscanf(line.c_str(), "cpu%u %lf %lf %lf %*f %*f %lf %lf %lf", &core, &user, &nice, &system,
                                   &hard, &soft, &stolen);
    if (fields != 7 || !CPU_ISSET(core, &cores)) continue;
    usage.busy += tick * (user + nice + system + hard + soft + stolen);
    usage.interrupts += tick * (hard + soft);
    usage.stolen += tick * stolen;
  }
}

}  // namespace

Usage read_usage() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  rusage own{};
  getrusage(RUSAGE_SELF, &own);
  Usage usage{.cores = static_cast<double>(std::max(1, CPU_COUNT(&cores))),
              .elapsed = to_seconds(std::chrono::steady_clock::now().time_since_epoch()),
              .user = seconds_in(own.ru_utime),
              .system = seconds_in(own.ru_stime)};
  usage.quota = std::min(usage.cores, cpu_quota().value_or(usage.cores));
  add_times_of_cores(cores, usage);
  return usage;
}

Usage usage_since(const Usage& before) {
  Usage usage = read_usage();
  for (const auto& [name, time] : kTimesOfUsage) usage.*time -= before.*time;
  return usage;
}

Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace taketurns::trial
