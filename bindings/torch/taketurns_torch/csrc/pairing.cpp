#include "pairing.h"

#include <algorithm>

namespace taketurns::pytorch {

bool is_made_outside(const Standing& own, std::span<const Standing> all) {
  return std::ranges::any_of(all, [&](const Standing& other) {
    const bool may_have_its_twin = !own.is_overdue || (other.unsure_codes & own.mark.code) == own.mark.code;
    return own.started < (may_have_its_twin ? other.ahead_of_callbacks : other.ahead_of_sure_callbacks);
  });
}

// A rank that has a call counts every callback, so only the rank that has started the fewest calls needs a look.
bool all_are_in_callbacks(std::span<const Standing> all) {
  return std::ranges::all_of(all, &Standing::has_call) &&
         !is_made_outside(*std::ranges::min_element(all, {}, &Standing::started), all);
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
