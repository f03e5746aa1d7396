// Work on a group's calls that may be too many for one pass of the transport.
#pragma once

#include <deque>
#include <memory>

#include "peers/deadline_timer.h"

namespace taketurns::collective {

/// A program may queue millions of calls. Ending them all at once would keep its endpoint from answering for seconds,
/// and so fail its other groups. This takes steps in the order in which they were added: at once while they are few,
/// and otherwise some in each pass.
class Backlog {
 public:
  static constexpr size_t kStepsInPass = 2048;

  /// `on_empty` is called when a later pass has taken the last step.
  Backlog(Core& transport, std::function<void()> on_empty);

  /// Calls `step` until it returns false.
  void repeat(std::function<bool()> step);
  /// Calls `action` with each element, and destroys it.
  template <class Container, class Action>
  void drain(Container elements, Action action) {
    if (elements.empty()) return;
    repeat([left = std::make_shared<Container>(std::move(elements)), action = std::move(action)] {
      action(*left->begin());
      left->erase(left->begin());
      return !left->empty();
    });
  }
  template <class Container>
  void discard(Container elements) {
    drain(std::move(elements), [](const auto&) {});
  }

  bool is_empty() const { return steps_.empty(); }

 private:
  void advance();

  Core& transport_;
  DeadlineTimer timer_;
  std::deque<std::function<bool()>> steps_;
};

}  // namespace taketurns::collective
