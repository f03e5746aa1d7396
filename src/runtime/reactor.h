// The core joined to a socket, a folder and the clock. EventLoop and Endpoint decide which thread serves it.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "protocol/core.h"
#include "runtime/folder_disk.h"
#include "runtime/poller.h"
#include "runtime/socket_network.h"
#include "taketurns/event_loop.h"

namespace taketurns {

class Reactor {
 public:
  explicit Reactor(const EndpointOptions& options);
  ~Reactor();

  Address address() const { return network_.socket().address(); }
  UdpSocket& socket() { return network_.socket(); }
  Poller& poller() { return poller_; }

  /// With its clock brought up to date. Follow its use with poll() or serve().
  Transport& transport();
  /// Brings that clock up to a reading of the system's monotonic one.
  void set_time(Time real) { core_->set_time(clock_.from_real(real)); }
  /// Runs what is due, and transmits.
  void poll();
  /// Makes a poll due within `delay` of real time, in place of one now.
  void poll_within(Duration delay);
  /// Polls after running what was posted and taking in a bounded amount from the socket.
  void serve();
  /// Whether serve() has more to do at once.
  bool busy() const;
  /// Sets the poller to wake when it next will, or at `deadline` by the system's monotonic clock.
  void schedule(Time deadline = kNever);

  /// May be called from any thread.
  void post(std::function<void()> action);

 private:
  void run_posted();
  void take_in();

  TransportClock clock_;
  std::mutex posted_mutex_;
  std::deque<std::function<void()>> posted_;
  std::atomic<size_t> posted_count_ = 0;
  SocketNetwork network_;
  Poller poller_;
  std::unique_ptr<Crypto> crypto_;
  std::unique_ptr<FolderDisk> disk_;
  Platform platform_;
  std::unique_ptr<Core> core_;
  Time due_{};
  bool unread_ = false;
};

}  // namespace taketurns
