#pragma once

#include <functional>
#include <string>
#include <vector>

namespace taketurns {

struct TimelineStyle {
  size_t columns = 80;
  bool unicode = false;
  bool colour = false;

  /// What standard output can show.
  static TimelineStyle of_terminal();
  /// Explains the marks, in one line.
  std::string legend() const;
};

struct TimelineRow {
  std::string name;
  std::function<bool(double seconds)> is_sending;
  /// Whether it shares a link with the row of that index.
  std::function<bool(size_t row)> competes_with = [](size_t) { return true; };
  /// Times at which it sent. Their cells are marked, however short the burst.
  std::vector<double> moments;
};

/// Draws a line for each row and an axis, between two times in seconds. Time that a row shares with another is marked.
std::string draw_timeline(const std::vector<TimelineRow>& rows, double from, double to, const TimelineStyle& style);

}  // namespace taketurns
