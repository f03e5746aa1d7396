#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "transfer/transfer_end.h"

namespace taketurns::transfer {

/// Does slow file work in order, so that the event loop keeps answering the peer.
class FileThread {
 public:
  /// The first job that throws is the last to run. Its error goes to `on_error`, on the loop's thread.
  FileThread(TransferEnd& end, std::function<void(const Error&)> on_error);

  /// `then` runs on the loop's thread, after `job`.
  void run(std::function<void()> job, std::function<void()> then);

 private:
  struct Task {
    std::function<void()> job;
    std::function<void()> then;
  };

  void serve(const std::stop_token& stop);

  TransferEnd& end_;
  std::function<void(const Error&)> on_error_;
  std::mutex mutex_;
  std::condition_variable_any arrival_;
  std::deque<Task> tasks_;
  std::jthread thread_;
};

}  // namespace taketurns::transfer
