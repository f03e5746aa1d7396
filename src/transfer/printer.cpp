#include "transfer/printer.h"

#include <fmt/format.h>

#include "base/diagnostics.h"
#include "os/descriptor.h"

namespace taketurns::transfer {

void print_line(const std::string& line) {
  if (std::puts(line.c_str()) < 0 || std::fflush(stdout) != 0) throw errno_error("cannot write to standard output");
}

Printer::Printer(Counts counts) : counts_(counts), thread_([this](const std::stop_token& stop) { serve(stop); }) {}

void Printer::show(const Progress& progress) {
  const std::lock_guard lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
  const Progress* last = items_.empty() ? nullptr : std::get_if<Progress>(&items_.back());
  if (last != nullptr && last->acknowledged <= progress.acknowledged && last->stream.state == progress.stream.state &&
      last->stream.stall_cause == progress.stream.stall_cause) {
    items_.pop_back();
  }
  items_.emplace_back(progress);
  arrival_.notify_one();
}

void Printer::warn(const std::string& warning) {
  const std::lock_guard lock(mutex_);
  items_.emplace_back(warning);
  arrival_.notify_one();
}

void Printer::finish() {
  thread_.request_stop();
  thread_.join();
  if (failure_) std::rethrow_exception(failure_);
  if (counts_ == Counts::hidden || printed_ > 0) return;
  bar_.erase();
  print_line("acked 0");
}

void Printer::serve(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  try {
    while (arrival_.wait(lock, stop, [&] { return !items_.empty(); })) {
      const Item item = std::move(items_.front());
      items_.pop_front();
      lock.unlock();
      std::visit([this](const auto& news) { print(news); }, item);
      lock.lock();
    }
  } catch (...) {
    if (!lock) lock.lock();
    failure_ = std::current_exception();
  }
}

void Printer::print(const Progress& progress) {
  if (counts_ == Counts::printed && progress.acknowledged > printed_) {
    if (::isatty(STDOUT_FILENO) != 0) bar_.erase();
    print_line(fmt::format("acked {}", printed_ = progress.acknowledged));
  }
  bar_.show(progress);
}

void Printer::print(const std::string& warning) {
  bar_.erase();
  print_diagnostic("warning: {}\n", warning);
}

}  // namespace taketurns::transfer
