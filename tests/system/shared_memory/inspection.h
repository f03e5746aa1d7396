// What the kernel says of this process's shared memory and sockets.
#pragma once

#include <fstream>
#include <span>
#include <string>
#include <vector>

namespace taketurns {

/// The lines of a file that hold `text`.
inline std::vector<std::string> lines_with(const std::string& file, const std::string& text) {
  std::vector<std::string> found;
  std::ifstream input(file);
  for (std::string line; std::getline(input, line);) {
    if (line.find(text) != std::string::npos) found.push_back(line);
  }
  return found;
}

/// Where this process has mapped the memory of links.
inline std::vector<void*> mapped_links() {
  std::vector<void*> starts;
  for (const std::string& line : lines_with("/proc/self/maps", "memfd:taketurns")) {
    starts.push_back(reinterpret_cast<void*>(std::stoull(line, nullptr, 16)));  // NOLINT(performance-no-int-to-ptr)
  }
  return starts;
}

/// In this thread's network namespace.
inline std::vector<std::string> local_peer_sockets() { return lines_with("/proc/thread-self/net/unix", "@taketurns/"); }

}  // namespace taketurns
