#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "taketurns/event_loop.h"

namespace taketurns::transfer {

/// Does slow file work in order, so that the event loop keeps answering the peer.
class FileThread {
 public:
  /// The first job that throws is the last to run.
  struct Handlers {
    std::function<void(const Error&)> on_error;  ///< Runs on the loop's thread.
    std::function<void()> on_lack_of_memory;     ///< Runs on the file thread, and must need no memory.
  };

  FileThread(EventLoop& loop, Handlers handlers);

  /// `then` runs on the loop's thread, after `job`.
  void run(std::function<void()> job, std::function<void()> then);

 private:
  struct Task {
    std::function<void()> job;
    std::function<void()> then;
  };

  void serve(const std::stop_token& stop);

  EventLoop& loop_;
  const Handlers handlers_;
  std::mutex mutex_;
  std::condition_variable_any arrival_;
  std::deque<Task> tasks_;
  std::jthread thread_;
};

}  // namespace taketurns::transfer
