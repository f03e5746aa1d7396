#include "pairing.h"

#include <algorithm>

namespace taketurns::pytorch {

namespace {

bool has_unsure_twin(const Standing& other, const Mark& mark) { return (other.unsure_codes & mark.code) == mark.code; }

}  // namespace

// A callback with other code, on another kind of future, is no counterpart. A spare receive's is the usual one.
bool is_made_outside(const Mark& mark, uint64_t started, std::span<const Standing> all) {
  return std::ranges::any_of(all, [&](const Standing& other) {
    const bool counts_all = !mark.is_sure || has_unsure_twin(other, mark);
    return started < (counts_all ? other.ahead_of_callbacks : other.ahead_of_sure_callbacks);
  });
}

bool has_twins(const Mark& mark, std::span<const Standing> all) {
  return std::ranges::all_of(all,
                             [&](const Standing& other) { return other.has_call || has_unsure_twin(other, mark); });
}

bool is_behind(const Standing& own, std::span<const Standing> all) {
  return std::ranges::any_of(all, [&](const Standing& other) { return own.started < other.ahead_of_call; });
}

bool all_are_in_callbacks(std::span<const Standing> all) {
  return std::ranges::all_of(all, &Standing::has_call) &&
         !is_behind(*std::ranges::min_element(all, {}, &Standing::started), all);
}

bool are_matched(std::span<const Standing> all) {
  return std::ranges::all_of(all, [&](const Standing& each) { return each.mark.name == all[0].mark.name; }) ||
         std::ranges::all_of(all, &Standing::is_checked);
}

bool has_overtaken_any(const Permit& permit, std::span<const Standing> all) {
  return std::ranges::any_of(all, [&](const Standing& other) {
    return std::ranges::any_of(
        permit.overtaken, [&](uint64_t name) { return name == other.mark.name || name == other.mark.outermost_name; });
  });
}

}  // namespace taketurns::pytorch
