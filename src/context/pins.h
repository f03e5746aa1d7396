// Pins keep a stream's buffers in place while tasks use them. Code that returns, moves or frees a buffer first waits
// for the tasks that have pinned it.
#pragma once

#include <algorithm>
#include <cassert>
#include <cstdint>
#include <vector>

namespace taketurns {

class Pins;

/// A task's hold on the buffers of some messages of one stream.
class Pin {
 public:
  Pin() = default;
  Pin(const Pin&) = delete;
  virtual ~Pin() { assert(!is_held()); }

  /// False once it is released, or the stream has revoked it.
  bool is_held() const { return pins_ != nullptr; }
  /// Extends the hold to `message`.
  void hold(Pins& pins, uint64_t message);
  void release();

 private:
  friend class Pins;
  /// Blocks until the task will no longer touch the pinned buffers.
  virtual void finish_with_buffers() = 0;

  Pins* pins_ = nullptr;
  uint64_t first_ = 0;
  uint64_t last_ = 0;
};

/// The pins on one stream.
class Pins {
 public:
  Pins() = default;
  Pins(const Pins&) = delete;
  ~Pins() { revoke_all(); }

  bool empty() const { return held_.empty(); }
  /// Waits for the tasks that use any message from `begin` up to `end`.
  void wait_for(uint64_t begin = 0, uint64_t end = UINT64_MAX) const {
    for (Pin* pin : held_) {
      if (pin->first_ < end && pin->last_ >= begin) pin->finish_with_buffers();
    }
  }
  /// Waits for all tasks, which then find that their pins are no longer held.
  void revoke_all() {
    wait_for();
    for (Pin* pin : held_) pin->pins_ = nullptr;
    held_.clear();
  }

 private:
  friend class Pin;
  std::vector<Pin*> held_;
};

inline void Pin::hold(Pins& pins, uint64_t message) {
  if (pins_ == nullptr) {
    pins.held_.push_back(this);
    pins_ = &pins;
    first_ = last_ = message;
  }
  assert(pins_ == &pins);
  first_ = std::min(first_, message);
  last_ = std::max(last_, message);
}

inline void Pin::release() {
  if (pins_ != nullptr) std::erase(pins_->held_, this);
  pins_ = nullptr;
}

}  // namespace taketurns
