#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <utility>

namespace taketurns {

/// A piece of the application's code that has become due: a callback to call, an object to destroy, or both. It is made
/// ahead of time, so that listing it needs no memory.
struct Delivery {
  explicit Delivery(std::function<void()> callback, std::shared_ptr<const void> object = {})
      : action(std::move(callback)), owned(std::move(object)) {}

  void run() const {
    if (action && !is_cancelled) action();
  }

  const std::function<void()> action;
  const std::shared_ptr<const void> owned;
  const void* source = nullptr;  ///< The stream whose callback this is.
  std::atomic<bool> is_cancelled = false;

 private:
  friend class DeliveryQueue;
  std::shared_ptr<Delivery> next_;
  bool is_listed_ = false;
};

/// Deliveries in the order that they became due. It is not thread-safe.
class DeliveryQueue {
 public:
  DeliveryQueue() = default;
  DeliveryQueue(const DeliveryQueue&) = delete;
  DeliveryQueue& operator=(const DeliveryQueue&) = delete;
  ~DeliveryQueue() { clear(); }

  bool empty() const { return first_ == nullptr; }

  /// A delivery that is listed already keeps its place, and this then returns false.
  bool push(std::shared_ptr<Delivery> delivery) noexcept {
    if (std::exchange(delivery->is_listed_, true)) return false;
    std::shared_ptr<Delivery>& link = empty() ? first_ : last_->next_;
    last_ = delivery.get();
    link = std::move(delivery);
    return true;
  }

  /// Null if the queue is empty.
  std::shared_ptr<Delivery> pop() noexcept {
    if (empty()) return nullptr;
    first_->is_listed_ = false;
    return std::exchange(first_, std::shared_ptr(std::move(first_->next_)));
  }

  /// Drops each delivery without running it. What that destroys may use the queue.
  void clear() noexcept {
    while (pop()) {
    }
  }

 private:
  std::shared_ptr<Delivery> first_;
  Delivery* last_ = nullptr;
};

/// Returns a stand-in for `pointer`. When its last copy goes, `delivery` is handed to `hand_on`, which must not throw.
template <typename Object, typename HandOn>
std::shared_ptr<Object> stand_in(Object* pointer, std::shared_ptr<Delivery> delivery, HandOn hand_on) {
  return {pointer, [delivery = std::move(delivery), hand_on = std::move(hand_on)](Object*) mutable {
            hand_on(std::move(delivery));
          }};
}

}  // namespace taketurns
