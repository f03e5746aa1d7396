#pragma once

namespace taketurns {

/// For steps of cleaning up, when the first failure has been reported or nobody is left to tell. False if it threw.
template <typename Step>
bool despite_exceptions(const Step& step) noexcept {
  try {
    step();
    return true;
  } catch (...) {
    return false;
  }
}

}  // namespace taketurns
