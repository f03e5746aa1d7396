#include "transfer/file_thread.h"

namespace taketurns::transfer {

FileThread::FileThread(TransferEnd& end, std::function<void(const Error&)> on_error)
    : end_(end), on_error_(std::move(on_error)), thread_([this](const std::stop_token& stop) {
        try {
          serve(stop);
        } catch (const std::bad_alloc&) {  // Even a job's error needs memory to reach the loop.
          end_.stop_for_lack_of_memory();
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
      return end_.loop().post([this, error] { on_error_(error); });
    } catch (const std::exception& error) {
      return end_.loop().post([this, error = Error(ErrorCode::system, error.what())] { on_error_(error); });
    }
    end_.loop().post(std::move(task.then));
    lock.lock();
  }
}

}  // namespace taketurns::transfer
