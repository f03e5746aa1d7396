#include "runtime/idle_threads.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <string>

namespace taketurns {
namespace {

bool runs_only_the_library(const std::filesystem::path& thread) {
  std::string name;
  std::getline(std::ifstream(thread / "comm"), name);
  return name.starts_with("taketurns-") && name != "taketurns-call" && name != "taketurns-done";
}

bool is_epoll_wait(long call) {
#ifdef SYS_epoll_wait
  if (call == SYS_epoll_wait) return true;
#endif
  return call == SYS_epoll_pwait;
}

/// Another process can wake a futex there.
bool is_in_shared_memory(uint64_t address) {
  std::ifstream maps("/proc/self/maps");
  uint64_t start = 0;
  uint64_t end = 0;
  char dash = 0;
  for (std::string modes, rest; std::getline(maps >> std::hex >> start >> dash >> end >> modes, rest);) {
    if (start <= address && address < end) return modes.ends_with('s');
  }
  return true;
}

ThreadActivity activity_of(const std::filesystem::path& thread, pid_t id) {
  std::ifstream file(thread / "syscall");
  long call = 0;
  std::array<uint64_t, 4> arguments{};
  file >> call >> std::hex;
  for (uint64_t& argument : arguments) file >> argument;
  if (!file || (call != SYS_futex && !is_epoll_wait(call))) return ThreadActivity::active;
  if (call == SYS_futex) {
    if ((arguments[1] & FUTEX_PRIVATE_FLAG) == 0 && is_in_shared_memory(arguments[0])) return ThreadActivity::active;
    if (arguments[3] == 0) return ThreadActivity::idle;
  }
  return id == ::getpid() ? ThreadActivity::active : ThreadActivity::dormant;
}

}  // namespace

ThreadActivity activity_of_other_threads(std::span<const pid_t> waiting) {
  ThreadActivity most = ThreadActivity::idle;
  std::error_code error;
  for (std::filesystem::directory_iterator thread("/proc/self/task", error);
       !error && thread != end(thread) && most != ThreadActivity::active; thread.increment(error)) {
    const pid_t id = std::stoi(thread->path().filename());
    if (std::ranges::count(waiting, id) == 0 && !runs_only_the_library(*thread))
      most = std::max(most, activity_of(*thread, id));
  }
  return error ? ThreadActivity::active : most;
}

}  // namespace taketurns
