// Shared memory between the processes of one simulated machine.
#pragma once

#include <deque>
#include <vector>

#include "sim/host.h"

namespace taketurns::sim {

struct SharedMemoryOptions {
  Rate rate = Rate::bits_per_second(50e9);          ///< How fast one process copies in, and how fast it copies out.
  Duration latency = std::chrono::microseconds(2);  ///< The time that a reader takes to notice a record.
};

/// One process's side of it. Each process of a machine has a Host, and none of them may restart.
class SharedMemory final : public LocalPeers {
 public:
  using Machine = std::vector<SharedMemory*>;

  /// Adds itself to the machine. All the machine's parts must outlive its processes.
  SharedMemory(EventQueue& queue, Host& host, Machine& machine, SharedMemoryOptions options);

  bool includes(const Address& peer, const Key& /*key*/) override { return find(peer) != nullptr; }
  bool is_bound_to(const Address& peer, const Key& key) override { return includes(peer, key); }
  std::unique_ptr<LocalLink> connect(const Address& peer, const Key& key) override;
  void refresh() override {}
  std::unique_ptr<LocalLink> accept() override;
  void warn(std::string_view cause) override { warning_ = cause; }
  std::optional<std::string> warning() const override { return warning_; }

 private:
  struct Pipe;
  class Link;

  SharedMemory* find(const Address& address) const;
  void wake_at(Time time);

  EventQueue& queue_;
  Host& host_;
  const Machine& machine_;
  SharedMemoryOptions options_;
  Time writes_until_;
  Time reads_until_;
  Time last_wake_;
  std::deque<std::unique_ptr<LocalLink>> unaccepted_;
  std::optional<std::string> warning_;
};

}  // namespace taketurns::sim
