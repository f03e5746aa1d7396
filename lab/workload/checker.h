// Checks received messages on threads of its own. At true rates that would take a third or more of the thread that
// serves the transport, which a real job leaves alone.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "workload/flow_content.h"

namespace taketurns {

struct MessageCheck {
  MessageCheck(const FlowContent& flow, uint64_t at, std::span<const std::byte> bytes)
      : content(flow), offset(at), message(bytes) {}

  const FlowContent& content;
  uint64_t offset = 0;
  std::span<const std::byte> message;
  bool has_passed = false;
  std::atomic<bool> is_done = false;

  void run() {
    has_passed = content.matches(offset, message);
    is_done = true;
  }
};

class Checker {
 public:
  explicit Checker(int threads);

  /// The check and its message must stay in place until it is done.
  void start(MessageCheck& check);
  /// Returns once it is done, and helps meanwhile.
  void finish(const MessageCheck& check);

 private:
  void work(const std::stop_token& stop);
  bool run_next();

  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::deque<MessageCheck*> waiting_;
  std::vector<std::jthread> threads_;
};

}  // namespace taketurns
