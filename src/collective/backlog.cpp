#include "collective/backlog.h"

#include <utility>

namespace taketurns::collective {

Backlog::Backlog(Core& transport, std::function<void()> on_empty)
    : transport_(transport), timer_(transport, [this, on_empty = std::move(on_empty)] {
        advance();
        if (is_empty()) on_empty();
      }) {}

void Backlog::repeat(std::function<bool()> step) {
  steps_.push_back(std::move(step));
  if (steps_.size() == 1) advance();  // Otherwise the timer is set, or a step has added this one.
}

void Backlog::advance() {
  for (size_t left = kStepsInPass; left > 0 && !is_empty(); --left) {
    if (!steps_.front()()) steps_.pop_front();
  }
  if (!is_empty()) timer_.fire_by(transport_.awake());
}

}  // namespace taketurns::collective
