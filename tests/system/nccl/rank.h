// A second rank in a process of its own, and the channel that stands in for NCCL's bootstrap.
#pragma once

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <utility>

#include "os/descriptor.h"
#include "proxy.h"

namespace taketurns::nccl {

class Bootstrap {
 public:
  explicit Bootstrap(int socket) : socket_(socket) {}

  void send(const HandleBytes& handle = {}) const {
    checked(::send(socket_.get(), &handle, sizeof handle, MSG_NOSIGNAL), "send");
  }
  HandleBytes receive() const {
    HandleBytes handle;
    if (TEMP_FAILURE_RETRY(recv(socket_.get(), &handle, sizeof handle, MSG_WAITALL)) == sizeof handle) return handle;
    throw std::runtime_error("the other rank has ended");
  }

 private:
  Descriptor socket_;
};

/// Make it before the plugin starts a thread. The process exits with 0 if `body` returns.
class OtherRank {
 public:
  explicit OtherRank(const std::function<void(const Bootstrap&)>& body) : OtherRank(body, socket_pair()) {}
  OtherRank(const OtherRank&) = delete;
  ~OtherRank() {
    if (process_ == 0) return;
    kill(process_, SIGKILL);
    join();
  }

  const Bootstrap& bootstrap() const { return bootstrap_; }
  pid_t process() const { return process_; }
  /// Its wait status.
  int join() {
    int status = -1;
    waitpid(std::exchange(process_, 0), &status, 0);
    return status;
  }

 private:
  static std::array<int, 2> socket_pair() {
    std::array<int, 2> ends{};
    checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
    std::fflush(nullptr);
    return ends;
  }

  OtherRank(const std::function<void(const Bootstrap&)>& body, std::array<int, 2> ends)
      : bootstrap_(ends[0]), process_(checked(fork(), "fork")) {
    const Bootstrap theirs(ends[1]);
    if (process_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    try {
      body(theirs);
    } catch (const std::exception& error) {
      std::fprintf(stderr, "the other rank failed: %s\n", error.what());
      _exit(1);
    }
    _exit(0);
  }

  Bootstrap bootstrap_;
  pid_t process_;
};

inline void shell(const std::string& commands) {
  const std::string script = "set -e; PATH=$PATH:/usr/sbin:/sbin; " + commands;
  if (std::system(script.c_str()) != 0) throw std::runtime_error("failed: " + commands);
}

/// Returns the sender and the receiver, and closes the listener.
inline std::pair<void*, void*> connect_and_accept(const Net& net, HandleBytes theirs, void* listener, int device = 0) {
  void *sender = nullptr, *receiver = nullptr;
  while (sender == nullptr || receiver == nullptr) {
    if (sender == nullptr) sender = net.try_connect(theirs, device);
    if (receiver == nullptr) receiver = net.try_accept(listener);
    std::this_thread::yield();
  }
  net.close_listener(listener);
  return {sender, receiver};
}

/// Adds a connection each way to the other rank, which does the same.
inline void connect_both_ways(const Net& net, const Bootstrap& other, Channels& channels,
                              const Channel::Options& options = {}, int device = 0) {
  HandleBytes own;
  void* listener = net.listen(own, device);
  other.send(own);
  const HandleBytes theirs = other.receive();
  const auto [sender, receiver] = connect_and_accept(net, theirs, listener, device);
  const auto seed = [](const HandleBytes& handle) {
    return std::hash<std::string_view>()({reinterpret_cast<const char*>(&handle), sizeof handle});
  };
  // NCCL posts a collective's receives at once, and its sends only when the GPU has filled them.
  channels.emplace_back(net, Channel::End::receiver, receiver, seed(own), options);
  channels.emplace_back(net, Channel::End::sender, sender, seed(theirs), options);
}

}  // namespace taketurns::nccl
