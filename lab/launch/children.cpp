#include "launch/children.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <cstring>
#include <numeric>

namespace taketurns {

Children::Children() {
  sigset_t watched;
  sigemptyset(&watched);
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
    // What nohup or a shell's & has made this process ignore stays ignored.
    struct sigaction action {};
    if (::sigaction(signal, nullptr, &action) == 0 && action.sa_handler != SIG_IGN) sigaddset(&watched, signal);
  }
  sigaddset(&watched, SIGCHLD);
  ::signal(SIGCHLD, SIG_DFL);
  signals_ = Descriptor(checked(::signalfd(-1, &watched, SFD_NONBLOCK | SFD_CLOEXEC), "cannot watch for signals"));
  ::sigprocmask(SIG_BLOCK, &watched, &old_mask_);
}

Children::~Children() {
  kill_all();
  ::sigprocmask(SIG_SETMASK, &old_mask_, nullptr);
}

Children::Id Children::add(std::string title, std::string name, std::function<void()> body) {
  children_.push_back({std::move(title), std::move(name), std::move(body)});
  return children_.size() - 1;
}

void Children::start(Id child) {
  const pid_t parent = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) throw errno_error("cannot start " + children_[child].name);
  if (pid == 0) run_child(children_[child], parent);
  children_[child].pid = pid;
  children_[child].paused = false;
}

// A child inherits the blocked signals. A Ctrl-C therefore stops only the launcher, which then kills the children.
void Children::run_child(const Child& child, pid_t parent) {
  // SIGKILL, since it also ends a stopped process. The parent may have died before the request.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) ::_exit(1);
  ::prctl(PR_SET_NAME, child.title.c_str());
  try {
    child.body();
  } catch (const std::exception& error) {
    if (Failure& failure = failure_.front(); !failure.taken.exchange(true)) {
      fmt::format_to_n(failure.text.data(), failure.text.size() - 1, "{}: {}", child.name, error.what());
      failure.written = true;
    } else {
      ::pause();  // Another child failed first. Stay alive, so that the launcher reports that one.
    }
  }
  ::_exit(1);
}

void Children::kill(std::span<const Id> children) {
  for (const Id child : children) {
    if (is_running(child)) ::kill(children_[child].pid, SIGKILL);
  }
  for (const Id child : children) {
    rusage usage{};
    if (is_running(child)) ::wait4(std::exchange(children_[child].pid, 0), nullptr, 0, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      children_[child].cpu_time += std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
    }
  }
}

void Children::kill_all() {
  std::vector<Id> all(children_.size());
  std::iota(all.begin(), all.end(), 0);
  kill(all);
}

void Children::set_paused(Id child, bool paused) {
  if (is_running(child) && std::exchange(children_[child].paused, paused) != paused) {
    ::kill(children_[child].pid, paused ? SIGSTOP : SIGCONT);
  }
}

void Children::wait(Time until, int descriptor) {
  const Duration left = std::max(until - std::chrono::steady_clock::now(), Duration::zero());
  const timespec timeout{left / std::chrono::seconds(1), (left % std::chrono::seconds(1)).count()};
  std::array<pollfd, 2> inputs{{{signals_.get(), POLLIN}, {descriptor, POLLIN}}};
  ::ppoll(inputs.data(), inputs.size(), &timeout, nullptr);
  for (signalfd_siginfo signal{}; ::read(signals_.get(), &signal, sizeof signal) > 0;) {
    if (signal.ssi_signo != SIGCHLD) throw Interrupted(static_cast<int>(signal.ssi_signo));
    check_children();
  }
}

void Children::check_children() {
  for (Child& child : children_) {
    int status = 0;
    if (child.pid == 0 || ::waitpid(child.pid, &status, WNOHANG | WCONTINUED) <= 0) continue;
    if (WIFCONTINUED(status)) {
      // Whoever resumes a suspended run, as by `fg`, also wakes the children that the scenario has paused.
      if (child.paused) ::kill(child.pid, SIGSTOP);
      continue;
    }
    child.pid = 0;
    if (failure_.front().written) throw Error(ErrorCode::system, failure_.front().text.data());
    throw Error(ErrorCode::system, WIFSIGNALED(status)
                                       ? fmt::format("{} died: {}", child.name, ::strsignal(WTERMSIG(status)))
                                       : fmt::format("{} exited with code {}", child.name, WEXITSTATUS(status)));
  }
}

}  // namespace taketurns
