#pragma once

#include "trial/figures.h"

namespace taketurns::trial {

enum class Outcome : uint8_t { taketurns_won, tcp_won, tie, unclear };

std::string_view name_of(Outcome outcome);

struct Verdict {
  Outcome outcome = Outcome::unclear;
  size_t rival = 0;  ///< The index of the best TCP among the contenders.
  bool is_limited_by_cores = false;
  std::string sentence;
  std::vector<std::string> notes;  ///< What else bears on the figures.
};

Verdict judge(const Record& record, const Scores& scores);

}  // namespace taketurns::trial
