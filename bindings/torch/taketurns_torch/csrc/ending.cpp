#include "ending.h"

#include <Python.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <sstream>
#include <thread>

#include "thread_id.h"

namespace taketurns::pytorch {
namespace {

/// A thread that runs for so many of the kernel's ticks of 10 ms is busy with something else.
constexpr int64_t kTicksToSettle = 10;
constexpr std::chrono::seconds kMaxSettling(10);

std::atomic<pid_t> exiting_thread = 0;
std::atomic<const std::vector<pid_t>*> daemons = nullptr;  // It outlives the static objects.
std::atomic<std::terminate_handler> usual_termination = &std::abort;

/// Python's unwinding, of which daemons.h tells, meets a destructor in each of PyTorch's calls that give up the GIL.
void sleep_or_terminate() {
  const bool is_daemon = counts_as_daemon || std::ranges::count(*daemons.load(), thread_id()) != 0;
  while (is_daemon && is_exiting_elsewhere() && !std::current_exception()) pause();
  usual_termination.load()();
}

/// The threads that are running or want to, each with the ticks that it has had. The library's own need no GIL.
std::map<pid_t, int64_t> runnable_threads() {
  constexpr size_t kUserTicks = 11;  // Among the fields after the name; see proc_pid_stat(5).
  std::map<pid_t, int64_t> found;
  std::error_code no_proc;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", no_proc)) {
    std::string line;
    std::getline(std::ifstream(entry.path() / "stat"), line);
    if (line.find("(taketurns-") != std::string::npos) continue;
    std::istringstream after_name(line.substr(line.rfind(')') + 1));
    const std::vector<std::string> fields(std::istream_iterator<std::string>(after_name), {});
    if (fields.size() > kUserTicks + 1 && fields[0] == "R")
      found[std::stoi(line)] = std::stoll(fields[kUserTicks]) + std::stoll(fields[kUserTicks + 1]);
  }
  found.erase(thread_id());
  return found;
}

}  // namespace

void begin_exit(std::vector<pid_t> python_threads) {
  daemons = new std::vector(std::move(python_threads));
  if (exiting_thread.exchange(thread_id()) == 0) usual_termination = std::set_terminate(sleep_or_terminate);
}

bool is_exiting_elsewhere() { return exiting_thread != 0 && exiting_thread != thread_id(); }

bool interpreter_has_ended() { return Py_IsInitialized() == 0; }

void let_threads_settle() {
  const auto end = std::chrono::steady_clock::now() + kMaxSettling;
  std::map<pid_t, int64_t> first_seen;
  const auto is_settling = [&](const auto& thread) {
    return thread.second < first_seen.insert(thread).first->second + kTicksToSettle;
  };
  while (std::ranges::count_if(runnable_threads(), is_settling) > 0 && std::chrono::steady_clock::now() < end)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace taketurns::pytorch
