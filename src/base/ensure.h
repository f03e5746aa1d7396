// Checks that stay in releases.
#pragma once

namespace taketurns {

[[noreturn]] void fail_on_bug(const char* expectation);

/// For a cheap check of what guards a right answer, such as an offset, a count or the order of calls. It throws
/// std::logic_error. That is no Error, so the whole endpoint fails, and nothing goes on from a state that is wrong.
inline void ensure(bool holds, const char* expectation) {
  if (!holds) [[unlikely]]
    fail_on_bug(expectation);
}

}  // namespace taketurns
