#pragma once

#include <string_view>

#include "control/guard.h"

namespace taketurns {

/// As the statistics and the events show it.
constexpr std::string_view to_string(Guard::State state) {
  switch (state) {
    case Guard::State::yielding:
      return "yielding";
    case Guard::State::testing_route:
      return "testing_route";
    case Guard::State::draining:
      return "draining";
    case Guard::State::competing:
      return "competing";
  }
  return {};
}

}  // namespace taketurns
