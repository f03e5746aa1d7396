// Any bytes as the value of each variable, and as the name of another. Each is read, or refused with an Error.
#include "taketurns/environment.h"

#include <unistd.h>

#include <cstdlib>

#include "base/host_and_port.h"
#include "base/variables.h"
#include "sockets/host_nics.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace taketurns;
  if (size == 0) return 0;
  static const std::set<std::string> kVariables = job_variables();
  const std::string& chosen = *std::next(kVariables.begin(), data[0] % std::ssize(kVariables));
  std::string text(data + 1, data + size);
  std::string entry = chosen.substr(0, chosen.find('=') + 1) + text;
  std::string node = "SLURM_NODEID=" + std::to_string(size % 8);
  char* entries[] = {entry.data(), text.data(), node.data(), nullptr};
  char** const saved = environ;
  environ = entries;
  try {
    warn_of_unknown_variables([](const std::string& warning) {
      if (warning.find('\n') != std::string::npos) std::abort();
    });
    read_job_settings();
    if (launched_local_processes().value_or(1) < 1) std::abort();
    if (entry.starts_with("NCCL_")) nccl_interface_list();
    if (chosen_interfaces("", Address()).size() > kMaxNics || HostAndPort(text).others.size() >= kMaxNics) std::abort();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): this is the right way to fail.
  }
  environ = saved;
  return 0;
}
