#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "rank.h"

namespace taketurns::nccl {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;

/// Keeps the plugin on UDP over loopback, and undoes a test's settings.
class PluginTest : public testing::Test {
 protected:
  PluginTest() {
    set("NCCL_SOCKET_IFNAME", "=lo");
    set("TAKETURNS_SHARED_MEMORY", "0");
  }
  ~PluginTest() override {
    for (const std::string& variable : variables_) unsetenv(variable.c_str());
  }

  void set(const std::string& variable, const std::string& value) {
    setenv(variable.c_str(), value.c_str(), 1);
    variables_.insert(variable);
  }

 private:
  std::set<std::string> variables_;
};

/// Unlike in_own_network(), it stays on this thread, so that `action` may fork a rank that starts threads.
inline bool run_in_own_network(const std::function<void()>& action) {
  const Descriptor home(checked(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open"));
  if (unshare(CLONE_NEWNET) != 0) return false;
  shell("ip link set lo up");
  EXPECT_NO_THROW(action());
  checked(setns(home.get(), CLONE_NEWNET), "setns");
  return true;
}

inline std::string output_of(const char* command) {
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(command, "r"), pclose);
  std::string text(1000, '\0');
  text.resize(std::fread(text.data(), 1, text.size(), output.get()));
  return text;
}

/// Carrier comes a moment after a link is set up.
inline std::string wait_for_link(const std::string& name) {
  return "until ip link show " + name + " | grep -q 'state UP'; do sleep 0.01; done;";
}

inline void add_nic(int number, const std::string& address) {
  shell(fmt::format("ip link add nic{0} type veth peer name far{0}; ip link set far{0} addrgenmode none up;"
                    "ip addr add {1} dev nic{0}; ip link set nic{0} up;",
                    number, address) +
        wait_for_link(fmt::format("nic{}", number)));
}

inline void drop_packets(const std::string& which) {
  shell("nft 'add table ip faults; add chain ip faults in { type filter hook input priority 0; }'");
  shell("nft 'add rule ip faults in " + which + " drop'");
}

/// The error that `action` must end in.
inline NetError error_of(const std::function<void()>& action) {
  try {
    action();
  } catch (const NetError& error) {
    return error;
  }
  return {Result::success, "no error"};
}

inline void* accept_from(const Net& net, const Bootstrap& other) {
  HandleBytes handle;
  void* listener = net.listen(handle);
  other.send(handle);
  return net.accept(listener);
}

/// Both ends of a connection within this process.
struct Link {
  explicit Link(const Net& net) {
    HandleBytes handle;
    void* listener = net.listen(handle);
    sender = net.connect(handle);
    receiver = net.accept(listener);
  }

  void* sender;
  void* receiver;
};

inline void add_link(const Net& net, Channels& channels, const Channel::Options& options = {}) {
  const Link link(net);
  const size_t seed = channels.size();
  channels.emplace_back(net, Channel::End::sender, link.sender, seed, options);
  channels.emplace_back(net, Channel::End::receiver, link.receiver, seed, options);
}

/// Empty, tiny, odd and full slices, some in larger buffers.
inline std::vector<Channel::Slice> mixed_slices(int rounds = 1) {
  constexpr size_t kFull = 1 << 20;
  std::vector<Channel::Slice> slices;
  for (int i = 0; i < rounds; ++i) {
    slices.insert(slices.end(), {{0}, {1, kFull}, {kFull}, {0, 4096}, {4096}, {65'537, kFull}, {kFull - 1}, {13}});
  }
  return slices;
}

}  // namespace taketurns::nccl
