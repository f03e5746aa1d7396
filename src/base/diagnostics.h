#pragma once

#include <fmt/format.h>

#include <cstdio>

#include "base/despite_exceptions.h"

namespace taketurns {

/// Writes to standard error. Unlike fmt::print it never throws, so a full or closed log changes no outcome.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) noexcept {
  despite_exceptions([&] { fmt::print(stderr, format, std::forward<Arguments>(arguments)...); });
}

}  // namespace taketurns
