#include "os/idle_threads.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>

namespace taketurns {
namespace {

/// Dormant threads together use less than this part of a core.
constexpr int kDormantShare = 20;
/// That part is judged over at least this time, if looks follow each other closely.
constexpr Duration kMinSpan = std::chrono::milliseconds(200);
/// A thread that has been woken shows as asleep until its core takes it, which can take milliseconds.
constexpr Duration kMinIdle = std::chrono::milliseconds(80);

/// This is what pthread_getcpuclockid() computes. A thread that has ended has no clock.
std::optional<Duration> cpu_time_of(pid_t id) {
  timespec time{};
  if (::clock_gettime(static_cast<clockid_t>(~static_cast<unsigned>(id) << 3 | 6), &time) != 0) return std::nullopt;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::string name_of(const std::filesystem::path& thread) {
  std::string name;
  std::getline(std::ifstream(thread / "comm"), name);
  return name;
}

/// Besides this library's, those are the event loops of PyTorch's store and of Gloo. The application's threads inherit
/// the name of its program, which may look like one of those.
bool runs_no_application_code(const std::string& name, const std::string& program) {
  if (name == program) return false;
  if (name.starts_with("pt_tcpstore") || name == "gloo_tcp_loop") return true;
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

// A sleeping process causes no faults. Python always handles SIGINT, by which a user gives up.
bool has_signal_handler() {
  constexpr std::array kExempt{SIGINT, SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS, SIGABRT};
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action {};
    if (std::ranges::count(kExempt, number) > 0 || ::sigaction(number, nullptr, &action) != 0) continue;
    if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN) return true;
  }
  return false;
}

ThreadActivity ThreadWatch::look(std::span<const pid_t> waiting) {
  ThreadActivity most = ThreadActivity::idle;
  std::map<pid_t, Duration> cpu_times;
  Duration used{};
  const std::string program = name_of("/proc/self");
  std::error_code error;
  for (std::filesystem::directory_iterator thread("/proc/self/task", error); !error && thread != end(thread);
       thread.increment(error)) {
    const pid_t id = std::stoi(thread->path().filename());
    if (std::ranges::count(waiting, id) > 0 || runs_no_application_code(name_of(*thread), program)) continue;
    most = std::max(most, activity_of(*thread, id));
    const std::optional<Duration> time = cpu_time_of(id);
    const auto before = cpu_times_.find(id);
    time&& before != cpu_times_.end() ? void(used += *time - before->second) : void(most = ThreadActivity::active);
    cpu_times.emplace(id, time.value_or(Duration(0)));
  }
  const Time now = std::chrono::steady_clock::now();
  if (used > Duration(0)) most = std::max(most, ThreadActivity::dormant);
  if (error || cpu_times.size() != cpu_times_.size() || used > std::max(now - since_, kMinSpan) / kDormantShare)
    most = ThreadActivity::active;
  if (most == ThreadActivity::active || now >= since_ + kMinSpan) {
    cpu_times_ = std::move(cpu_times);
    since_ = now;
  }
  if (most != ThreadActivity::idle) last_stirred_ = now;
  return now < last_stirred_ + kMinIdle ? std::max(most, ThreadActivity::dormant) : most;
}

}  // namespace taketurns
