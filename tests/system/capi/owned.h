#pragma once

#include <gmock/gmock.h>

#include "taketurns/taketurns.h"

/// Frees a C handle. `&handle` is the place for a call to put it.
template <typename Handle, void (*Free)(Handle*)>
class Owned {
 public:
  Owned() = default;
  Owned(const Owned&) = delete;
  Owned& operator=(const Owned&) = delete;
  ~Owned() { reset(); }

  operator Handle*() const { return handle_; }
  Handle* operator->() const { return handle_; }
  Handle** operator&() { return &handle_; }
  void reset() { Free(std::exchange(handle_, nullptr)); }

 private:
  Handle* handle_ = nullptr;
};

using OwnedStatistics = Owned<taketurns_statistics, taketurns_statistics_free>;

#define ASSERT_OK(call) ASSERT_EQ(call, TAKETURNS_OK) << taketurns_last_error()

MATCHER_P2(FailsWith, result, words, "") {
  *result_listener << taketurns_last_error();
  return arg == result && std::string_view(taketurns_last_error()).find(words) != std::string_view::npos;
}
