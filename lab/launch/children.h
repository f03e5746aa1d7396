// The child processes of a run. All of them are killed when this object is destroyed or this process dies.
#pragma once

#include <signal.h>
#include <sys/types.h>

#include <array>
#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "os/descriptor.h"
#include "taketurns/units.h"
#include "util/shared_array.h"

namespace taketurns {

/// The launcher was told to stop, as by Ctrl-C.
class Interrupted : public std::runtime_error {
 public:
  explicit Interrupted(int signal) : std::runtime_error("interrupted"), signal_(signal) {}
  int exit_code() const { return 128 + signal_; }

 private:
  int signal_;
};

/// The calling process must have one thread. While this exists, signals to stop reach it only through wait().
class Children {
 public:
  using Id = size_t;

  Children();
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  ~Children();

  /// Starts nothing yet. `title` is for `ps`, `name` for errors, and `body` should never return.
  Id add(std::string title, std::string name, std::function<void()> body);
  size_t size() const { return children_.size(); }
  bool is_running(Id child) const { return children_[child].pid != 0; }

  void start(Id child);
  /// Sends SIGKILL, and returns once they are gone.
  void kill(std::span<const Id> children);
  void kill_all();
  void set_paused(Id child, bool paused);

  /// The CPU time of all the child's processes that kill() has ended.
  Duration cpu_time(Id child) const { return children_[child].cpu_time; }

  /// Returns at `until`, by the system's monotonic clock, or once `descriptor` can be read. Throws Interrupted, or
  /// Error(system) if a child has died unexpectedly.
  void wait(Time until, int descriptor = -1);

 private:
  struct Child {
    std::string title;
    std::string name;
    std::function<void()> body;
    pid_t pid = 0;
    bool paused = false;
    Duration cpu_time{};
  };
  /// The first exception thrown in any child. Only one is kept, since thousands may fail for the same cause.
  struct Failure {
    std::atomic<bool> taken;
    std::atomic<bool> written;
    std::array<char, 1000> text;
  };

  [[noreturn]] void run_child(const Child& child, pid_t parent);
  void check_children();

  std::vector<Child> children_;
  SharedArray<Failure> failure_{1};
  sigset_t old_mask_{};
  Descriptor signals_;
};

}  // namespace taketurns
