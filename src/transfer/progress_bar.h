#pragma once

#include <string>

#include "transfer/transfer.h"

namespace taketurns::transfer {

/// Shows a transfer on standard error. A terminal gets one line that is redrawn, and a log gets only the stalls.
class ProgressBar {
 public:
  ProgressBar();
  ~ProgressBar();

  void show(const Progress& progress);
  /// Makes way for a line of other output. The next show() draws the bar again.
  void erase();

 private:
  std::string line(const Progress& progress, Time now) const;

  bool on_terminal_;
  bool visible_ = false;
  StreamState last_state_ = StreamState::opening;
  std::string last_stall_cause_;
  Time drawn_at_;
  Time measuring_since_;
  uint64_t bytes_at_start_ = 0;
};

}  // namespace taketurns::transfer
