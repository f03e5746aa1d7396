#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <variant>

#include "transfer/progress_bar.h"

namespace taketurns::transfer {

/// Writes a line to standard output at once, or throws Error(system).
void print_line(const std::string& line);

/// Prints a transfer's progress and warnings from a thread of its own, so that a reader who pauses stops nothing.
/// Counts that have not been printed yet give way to later ones.
class Printer {
 public:
  enum class Counts : uint8_t { hidden, printed };

  explicit Printer(Counts counts);

  /// Throws if standard output has failed.
  void show(const Progress& progress);
  void warn(const std::string& warning);
  /// After a transfer that succeeded, waits until all is printed. Throws if standard output has failed.
  void finish();

 private:
  using Item = std::variant<Progress, std::string>;

  void serve(const std::stop_token& stop);
  void print(const Progress& progress);
  void print(const std::string& warning);

  const Counts counts_;
  ProgressBar bar_;
  uint64_t printed_ = 0;
  std::mutex mutex_;
  std::condition_variable_any arrival_;
  std::deque<Item> items_;
  std::exception_ptr failure_;
  std::jthread thread_;  // It prints what is left before it ends.
};

}  // namespace taketurns::transfer
