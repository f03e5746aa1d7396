// Ranks as real processes. The test itself starts no thread, so that it may fork under a sanitizer.
#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <functional>
#include <thread>

#include "os/descriptor.h"
#include "support/eventually.h"
#include "taketurns/units.h"

namespace taketurns {

/// A child process. It exits with 0 if its action returns, and is killed with this object.
class Process {
 public:
  explicit Process(const std::function<void()>& action) : pid_(checked(fork(), "cannot fork")) {
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      action();
    } catch (const std::exception& error) {
      std::fprintf(stderr, "a child process failed: %s\n", error.what());
      _exit(1);
    }
    _exit(0);
  }
  Process(const Process&) = delete;
  ~Process() { kill(); }

  void signal(int number) const {
    if (pid_ > 0) ::kill(pid_, number);
  }
  /// These return its wait status.
  int join() {
    if (pid_ > 0) waitpid(std::exchange(pid_, -1), &status_, 0);
    return status_;
  }
  int kill() {
    signal(SIGKILL);
    return join();
  }

 private:
  pid_t pid_;
  int status_ = 0;
};

/// An object that a process shares with its children.
template <class Object>
class Inherited {
 public:
  Inherited()
      : object_(new (mmap(nullptr, sizeof(Object), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))
                    Object()) {}
  Inherited(const Inherited&) = delete;
  ~Inherited() { munmap(object_, sizeof(Object)); }

  Object* operator->() const { return object_; }

 private:
  Object* object_;
};

inline void run_shell(const std::string& commands) {
  const std::string script = "set -e; PATH=$PATH:/usr/sbin:/sbin; " + commands;
  // NOLINTNEXTLINE(cert-env33-c): the tests' own text
  if (std::system(script.c_str()) != 0) throw std::runtime_error("this failed: " + commands);
}

/// Hides /dev/shm from this process alone.
inline void remove_dev_shm() {
  checked(unshare(CLONE_NEWNS), "cannot make a mount namespace");
  checked(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "cannot make mounts private");
  checked(mount("none", "/dev", "tmpfs", MS_RDONLY, nullptr), "cannot cover /dev");
}

/// Each test has a network namespace of its own, so its processes can listen at fixed ports.
class ProcessTest : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "this needs namespaces";
    run_shell("ip link set lo up");
  }
  void TearDown() override { setns(home_.get(), CLONE_NEWNET); }

 private:
  const Descriptor home_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
};

}  // namespace taketurns
