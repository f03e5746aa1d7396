// The Transport interface on kernel TCP, so that the lab's workers can run on the kernel's congestion controls.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "os/poller.h"
#include "os/transport_clock.h"
#include "taketurns/transport.h"

namespace taketurns::kernel {

class TcpEnd;
class TcpReceiver;

struct TcpOptions {
  Address listen;                  ///< IPv4.
  std::string congestion_control;  ///< The kernel's name for it.
  double slow_motion = 1;
  int connections = 1;  ///< For each stream that is not urgent. Its bytes are striped across them.
  int dscp = 0;
};

/// A baseline, not a product: each stream has its own connections, in the clear. Streams are ephemeral, never show a
/// stall, and fail only when a connection does.
class TcpLoop : public Transport {
 public:
  /// Throws Error(system).
  explicit TcpLoop(TcpOptions options);

  Address address() const;
  /// Serves the streams and calls their callbacks until stop(), which any thread may call.
  void run();
  void stop();

  Time now() const override { return clock_.now(); }
  void call_at(Time time, std::function<void()> action) override { timers_.emplace(time, std::move(action)); }
  std::unique_ptr<SendStream> open_sender(const Peer& peer, std::string name, SenderOptions options) override;
  std::unique_ptr<ReceiveStream> open_receiver(std::string name, ReceiverOptions options) override;
  void declare_burst(Bytes /*size*/) override {}
  uint64_t extend_digest(uint64_t digest, std::span<const std::byte> /*bytes*/) const override { return digest; }
  Statistics statistics() const override { return {.timer_lateness = timer_lateness_}; }

 private:
  friend class TcpEnd;
  friend class TcpSender;
  friend class TcpReceiver;
  using Token = uint64_t;  // Names an end or a preamble in epoll, and is never used twice.

  Descriptor make_socket() const;
  void watch(const Descriptor& socket, Token token) const;
  void take_events();
  void run_timers();
  void accept_all();
  void read_preamble(Token token);
  void attach_if_complete(const std::string& name);

  TcpOptions options_;
  TransportClock clock_;
  Descriptor epoll_;
  Descriptor listener_;
  Poller poller_;
  std::atomic<bool> stopped_ = false;
  std::multimap<Time, std::function<void()>> timers_;
  Duration timer_lateness_{};
  Token last_token_ = 0;
  std::map<Token, TcpEnd*> ends_;
  std::set<Token> ready_;                                      // Ends with something to do.
  std::map<Token, Descriptor> awaiting_preamble_;              // Accepted, and yet to name their stream.
  std::map<std::string, std::vector<Descriptor>> unattached_;  // Named, and waiting for the rest or their receiver.
  std::map<std::string, TcpReceiver*> receivers_;              // Those that wait for a connection.
};

}  // namespace taketurns::kernel
