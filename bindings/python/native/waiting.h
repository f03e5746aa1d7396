// Blocking without holding up Python's other threads or its signal handlers.
#pragma once

#include <pybind11/pybind11.h>

#include <algorithm>
#include <chrono>
#include <exception>
#include <optional>
#include <stop_token>
#include <type_traits>

#include "loan.h"
#include "signals.h"
#include "taketurns/endpoint.h"
#include "taketurns_python/ctrl_c.h"

namespace taketurns::python {

/// Takes the GIL back, and returns the loans that were dropped meanwhile.
void resume(PyThreadState* thread);

template <typename Call>
auto without_gil(const Call& call) {
  if constexpr (std::is_void_v<decltype(call())>) {
    std::exception_ptr failure;
    PyThreadState* const thread = PyEval_SaveThread();
    try {
      call();
    } catch (...) {
      failure = std::current_exception();
    }
    resume(thread);
    if (failure) std::rethrow_exception(failure);
  } else {
    std::optional<decltype(call())> result;
    without_gil([&] { result.emplace(call()); });
    return std::move(*result);
  }
}

/// The deleter of whatever may block in its destructor.
struct DeleteWithoutGil {
  void operator()(auto* object) const {
    without_gil([&] { delete object; });
  }
};

template <typename T>
using Holder = std::unique_ptr<T, DeleteWithoutGil>;

/// The deleter of whatever cannot block, but may hold a loan. Giving up the GIL can mean waiting milliseconds for it.
struct DeleteAndReturnLoans {
  void operator()(auto* object) const {
    delete object;
    return_dropped_loans();
  }
};

template <typename T>
using Borrower = std::unique_ptr<T, DeleteAndReturnLoans>;

struct Cancel {
  std::stop_source source;
};

/// The `timeout` and `cancel` of a blocking call. It waits without the GIL, in slices, and lets signal handlers run
/// between them.
class Deadline {
 public:
  explicit Deadline(std::optional<double> timeout = {}, const Cancel* cancel = nullptr);

  bool is_endless() const { return timeout_ >= kForever && !stop_.stop_possible(); }

  /// Calls `attempt(Wait)` again while it throws Error(deadline) and there is time left.
  template <typename Attempt, typename Between = void (*)()>
  auto retry(const Attempt& attempt, const Between& between = &run_signal_handlers) const {
    while (true) {
      const Duration left = time_left();
      try {
        return without_gil([&] { return attempt(slice_of(left)); });
      } catch (const MutualWaitError&) {
        throw;
      } catch (const Error& error) {
        if (error.code() != ErrorCode::deadline) throw;
        if (left <= kSlice) throw with_whole_timeout(error, left);
      }
      between();
    }
  }

  /// Calls `attempt(Wait)` until it returns true or the time is up.
  template <typename Attempt>
  void until(const Attempt& attempt) const {
    while (true) {
      const Duration left = time_left();
      if (without_gil([&] { return attempt(slice_of(left)); }) || left <= kSlice) return;
      run_signal_handlers();
    }
  }

  /// Calls `ready_within(Duration)` until it returns true. `obstacle` is for the error if it never does.
  template <typename ReadyWithin, typename Between = void (*)()>
  void poll(const char* obstacle, const ReadyWithin& ready_within,
            const Between& between = &run_signal_handlers) const {
    const auto attempt = [&](const Wait& slice) {
      if (ready_within(slice.timeout)) return;
      if (stop_.stop_requested()) throw Error(ErrorCode::cancelled, std::string("cancelled while ") + obstacle);
      throw Error(ErrorCode::deadline, "the timeout of " + to_string(timeout_) + " passed while " + obstacle);
    };
    retry(attempt, between);
  }

 private:
  Duration time_left() const { return std::max(Duration(0), end_ - std::chrono::steady_clock::now()); }
  Wait slice_of(Duration left) const {
    Wait slice(std::min<Duration>(left, kSlice), stop_);
    slice.rest = left - std::min<Duration>(left, kSlice);
    return slice;
  }
  /// Rewrites the error's message, which names only the last slice, to name the whole timeout.
  Error with_whole_timeout(const Error& error, Duration slice) const;

  Duration timeout_;
  Time end_;
  std::stop_token stop_;
};

}  // namespace taketurns::python
