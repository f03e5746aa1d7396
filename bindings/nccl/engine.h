#pragma once

#include <future>
#include <map>
#include <set>
#include <thread>

#include "nccl/config.h"
#include "taketurns/event_loop.h"

namespace taketurns::nccl {

class Connection;

inline constexpr Duration kSilenceCheck = std::chrono::milliseconds(50);

/// A process's endpoint on one device, and the thread that serves it while NCCL's proxy sleeps. All channels and
/// communicators share it, so their traffic is one burst.
class Engine {
 public:
  Engine(const Config& config, const Device& device);
  Engine(const Engine&) = delete;
  /// Drains first.
  ~Engine();

  const Config& config() const { return config_; }
  const Key& key() const { return key_; }
  const Address& address() const { return address_; }

  /// Runs `action` on the engine's thread, which then polls for a moment before it sleeps.
  void post(std::function<void()> action);
  /// Runs `action` there and waits for its result or exception. Any other thread may call it.
  auto call(auto action) {
    const auto task = std::make_shared<std::packaged_task<decltype(action())()>>(std::move(action));
    auto result = task->get_future();
    loop_.post([task] { (*task)(); });
    return result.get();
  }
  /// Waits until no sender can still need an acknowledgement from here.
  void drain();

  /// The rest is for the engine's thread.
  Transport& transport() { return transport_; }
  /// Whether the host at `peer` has said, since then, that nothing listens there.
  bool was_refused(const Address& peer, Time since) const;
  /// Dials `peer` for as long as the result is held, so that its host can say so. All who ask share one stream.
  std::shared_ptr<SendStream> probe(const Address& peer);
  /// Calls the connection's check_silence() every kSilenceCheck, until that returns false. One timer serves all, since
  /// an overloaded endpoint may find thousands silent at once.
  void watch(std::shared_ptr<Connection> connection);
  void add(const Connection& connection) { connections_.insert(&connection); }
  size_t receiver_count() const { return connections_.size(); }
  void remove(const Connection& connection) { connections_.erase(&connection); }

 private:
  void serve();
  void check_later();

  const Config config_;
  const Key key_;
  std::set<const Connection*> connections_;
  std::map<Address, Time> refusals_;
  EventLoop loop_;
  std::map<Address, std::weak_ptr<SendStream>> probes_;
  std::vector<std::shared_ptr<Connection>> watched_;
  Transport& transport_;
  const Address address_;
  std::jthread thread_;
};

}  // namespace taketurns::nccl
