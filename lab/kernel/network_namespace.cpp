#include "kernel/network_namespace.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <array>

#include "base/text.h"

namespace taketurns::kernel {
namespace {

void write_setting(const std::string& path, const std::string& value) {
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!file || write(file.get(), value.data(), value.size()) < 0) throw errno_error("cannot write " + path);
}

void become_root_of_user_namespace() {
  const std::string user = fmt::format("0 {} 1", geteuid());
  const std::string group = fmt::format("0 {} 1", getegid());
  checked(unshare(CLONE_NEWUSER), "the kernel fabric needs root or user namespaces, and this system refuses those");
  write_setting("/proc/self/setgroups", "deny");
  write_setting("/proc/self/uid_map", user);
  write_setting("/proc/self/gid_map", group);
}

Descriptor memory_file(std::string_view contents) {
  Descriptor file(checked(memfd_create("batch", MFD_CLOEXEC), "cannot make a file in memory"));
  checked(pwrite(file.get(), contents.data(), contents.size(), 0), "cannot write a file in memory");
  return file;
}

}  // namespace

NetworkNamespace::NetworkNamespace() {
  if (unshare(CLONE_NEWNET) != 0) {
    if (errno == EPERM) become_root_of_user_namespace();
    checked(unshare(CLONE_NEWNET), "cannot make a network namespace");
  }
  // Left open across exec, for path().
  handle_ = Descriptor(checked(open("/proc/thread-self/ns/net", O_RDONLY), "cannot hold a network namespace"));
}

void NetworkNamespace::enter() const {
  checked(setns(handle_.get(), CLONE_NEWNET), "cannot enter a network namespace");
}

std::string NetworkNamespace::path() const { return fmt::format("/proc/self/fd/{}", handle_.get()); }

void NetworkNamespace::run_batch(const char* program, std::string_view commands) const {
  if (commands.empty()) return;
  run(fmt::format("{} -batch -", program), commands, "the kernel fabric needs iproute2, veth and tbf");
}

void NetworkNamespace::run(const std::string& program, std::string_view commands, std::string_view needs) const {
  enter();
  const Descriptor input = memory_file(commands);
  const Descriptor errors = memory_file("");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, errors.get(), STDERR_FILENO);
  // An ordinary user's PATH lacks the folders of ip and tc.
  const std::array<const char*, 5> arguments{"sh", "-c", R"(PATH="$PATH:/usr/sbin:/sbin" exec $0)", program.c_str()};
  pid_t child = 0;
  const int problem = posix_spawn(&child, "/bin/sh", &actions, nullptr, const_cast<char**>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (problem != 0) throw errno_error(fmt::format("cannot start {}", program), ErrorCode::system, problem);
  int status = 0;
  checked(waitpid(child, &status, 0), "cannot wait for a child");
  if (status == 0) return;
  std::string complaint(1000, '\0');
  complaint.resize(std::max<ssize_t>(pread(errors.get(), complaint.data(), complaint.size(), 0), 0));
  throw Error(ErrorCode::system,
              fmt::format("{}, and {} failed: {}", needs, program.substr(0, program.find(' ')), trimmed(complaint)));
}

void NetworkNamespace::set(const std::string& name, const std::string& value) const {
  enter();
  write_setting("/proc/sys/net/" + name, value);
}

bool NetworkNamespace::has(const std::string& name) const {
  enter();
  return access(("/proc/sys/net/" + name).c_str(), F_OK) == 0;
}

}  // namespace taketurns::kernel
