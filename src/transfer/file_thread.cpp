#include "transfer/file_thread.h"

namespace taketurns::transfer {

FileThread::FileThread(EventLoop& loop, Handlers handlers)
    : loop_(loop), handlers_(std::move(handlers)), thread_([this](const std::stop_token& stop) {
        try {
          serve(stop);
        } catch (const std::bad_alloc&) {  // Even a job's error needs memory to reach the loop.
          handlers_.on_lack_of_memory();
        }
      }) {}

void FileThread::run(std::function<void()> job, std::function<void()> then) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back({std::move(job), std::move(then)});
  arrival_.notify_one();
}

void FileThread::serve(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (arrival_.wait(lock, stop, [&] { return !tasks_.empty(); }) && !stop.stop_requested()) {
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    try {
      task.job();
    } catch (const Error& error) {
      return loop_.post([this, error] { handlers_.on_error(error); });
    } catch (const std::exception& error) {
      return loop_.post([this, error = Error(ErrorCode::system, error.what())] { handlers_.on_error(error); });
    }
    loop_.post(std::move(task.then));
    lock.lock();
  }
}

}  // namespace taketurns::transfer
