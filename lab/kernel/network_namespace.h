// Network namespaces without names. Each lasts as long as a process holds it, so none can be left behind.
#pragma once

#include <string>
#include <string_view>

#include "os/descriptor.h"

namespace taketurns::kernel {

/// Everything here throws Error(system).
class NetworkNamespace {
 public:
  /// Moves this process into a new one. Without the right to, it first becomes root of a new user namespace, for which
  /// it must have one thread.
  NetworkNamespace();

  /// Moves this thread into it.
  void enter() const;
  /// The path by which `ip` can name it.
  std::string path() const;

  /// These enter it too. `program` is ip or tc, and `commands` has one a line.
  void run_batch(const char* program, std::string_view commands) const;
  /// The same for any program, which may be followed by arguments. `needs` begins the message of its failure.
  void run(const std::string& program, std::string_view commands, std::string_view needs) const;
  /// `name` is a path under /proc/sys/net.
  void set(const std::string& name, const std::string& value) const;
  bool has(const std::string& name) const;

 private:
  Descriptor handle_;
};

}  // namespace taketurns::kernel
