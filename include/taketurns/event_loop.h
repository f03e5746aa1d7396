// A Transport on a UDP socket, driven by the thread that calls run() or poll().
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "taketurns/key.h"
#include "taketurns/transport.h"

namespace taketurns {

inline constexpr int kMaxLanes = 64;

struct EndpointOptions {
  Address listen = Address::ipv4(0, 0);  ///< Port 0 takes any free one.
  Key key;
  Settings settings;
  /// Where durable streams keep their cursors. It is created if need be, and locked. Empty if all are ephemeral.
  std::filesystem::path state_folder;
  /// For experiments: the transport's clock, and so every time and rate in it, runs this many times slower. It then
  /// reads the system's monotonic clock divided by this.
  double slow_motion = 1;
  /// How many threads may seal, open and reduce at once, the serving one included. The others run only while work
  /// queues up, and buy no larger share of the network. Zero means this process's part of the cores, up to 8. There are
  /// never more than the cores that the process may run on.
  int lanes = 0;
  /// How many of the job's processes share this machine's cores. It limits the automatic number of lanes.
  int local_processes = 1;
  LogOptions log{};
  /// The NICs to use, such as "eth0,eth1". Each flow is spread over them, and outlives the loss of all but one.
  /// `listen` then gives the port on all of them, and its host must be a wildcard or an address of one. If this is
  /// empty, TAKETURNS_INTERFACE stands in for it, unless `listen` is an address of another interface.
  std::string interfaces{};
};

/// After fork() it belongs to the parent. The child may destroy it and its streams, but a call that would change or
/// serve them throws Error(invalid_argument).
class EventLoop {
 public:
  /// Throws Error(system), Error(storage) or Error(invalid_argument).
  explicit EventLoop(const EndpointOptions& options);
  ~EventLoop();

  Transport& transport();
  Address address() const;
  /// Makes run() call `action` with each address whose own host reports that the port is closed (by ICMP). Hosts report
  /// that at most about once a second, firewalls may drop the report, and nothing authenticates it.
  void on_refusal(std::function<void(const Address&)> action);
  /// This does nothing, since every forked child closes its copies of the sockets.
  void close_in_forked_children();

  /// Serves the transport and calls its callbacks until stop(). An exception from a callback passes through.
  /// If the library itself meets one, as when memory runs out, every stream fails with Error(system), which this then
  /// throws. In both cases it may be called again.
  void run();
  /// Makes one pass of run(), with the same exceptions, and never sleeps. Returns whether more work is ready at once.
  /// With a state folder, that is so for 50 ms after a gap of seconds, since durable streams must renew their leases.
  bool poll();
  /// For the caller's own epoll or event loop: it is readable whenever poll() has work, timers included. The loop owns
  /// it. After using the transport or a stream outside a callback, call poll() before waiting on it.
  int descriptor();
  /// These three may be called from any thread.
  void stop();
  void post(std::function<void()> action);
  /// For this long from now, the loop busy-polls instead of sleeping, unless another thread wants its core. That saves
  /// the tens of microseconds that waking takes. It does not wake a loop that is asleep.
  void stay_awake(Duration time);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace taketurns
