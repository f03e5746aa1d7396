#pragma once

#include <algorithm>
#include <cassert>
#include <utility>
#include <vector>

namespace taketurns {

/// A queue with random access. Unlike std::deque, it stops allocating once it has reached its working size.
template <class T>
class Ring {
 public:
  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  T& operator[](size_t index) { return slots_[position(index)]; }
  const T& operator[](size_t index) const { return slots_[position(index)]; }
  T& front() { return (*this)[0]; }
  const T& front() const { return (*this)[0]; }
  T& back() { return (*this)[size_ - 1]; }
  const T& back() const { return (*this)[size_ - 1]; }

  /// The index of the first element that fails `is_before`. All those that pass it must come first.
  size_t partition_point(const auto& is_before) const {
    size_t low = 0;
    for (size_t high = size_; low < high;) {
      const size_t middle = (low + high) / 2;
      if (is_before((*this)[middle])) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  void push_back(T value) {
    if (size_ == capacity_) grow();
    (*this)[size_++] = std::move(value);
  }

  T pop_front() {
    T value = std::exchange(front(), T{});
    ++head_;
    --size_;
    return value;
  }

  T pop_back() {
    T value = std::exchange(back(), T{});
    --size_;
    return value;
  }

  void clear() {
    while (!empty()) pop_front();
  }

 private:
  size_t position(size_t index) const {
    assert(index < size_);
    return (head_ + index) & (capacity_ - 1);
  }

  void grow() {
    std::vector<T> larger(std::max<size_t>(4, 2 * capacity_));
    for (size_t i = 0; i < size_; ++i) larger[i] = std::move((*this)[i]);
    slots_ = std::move(larger);
    capacity_ = slots_.size();
    head_ = 0;
  }

  std::vector<T> slots_;
  size_t capacity_ = 0;
  size_t head_ = 0;
  size_t size_ = 0;
};

}  // namespace taketurns
