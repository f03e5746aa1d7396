#pragma once

#include "base/uncancellable.h"

namespace taketurns {

/// Runs a clean-up step and swallows its exception, for when a failure has already been reported or there is nobody to
/// tell. Returns false if the step threw.
template <typename Step>
bool despite_exceptions(const Step& step) noexcept {
  const Uncancellable uncancellable;
  try {
    step();
    return true;
  } catch (...) {
    return false;
  }
}

}  // namespace taketurns
