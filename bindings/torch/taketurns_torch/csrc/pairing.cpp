#include "pairing.h"

#include <algorithm>

namespace taketurns::pytorch {

bool has_twins(const Mark& mark, std::span<const Standing> all) {
  return std::ranges::all_of(
      all, [&](const Standing& other) { return other.has_call || (other.unsure_codes & mark.code) == mark.code; });
}

bool is_any_behind(std::span<const Standing> all) {
  return std::ranges::min(all, {}, &Standing::started).started <
         std::ranges::max(all, {}, &Standing::ahead_of_call).ahead_of_call;
}

bool is_deadlocked(std::span<const Standing> all) {
  const uint64_t common = std::ranges::min(all, {}, &Standing::started).started;
  return std::ranges::all_of(all, [&](const Standing& each) {
    return each.stuck_until > common && (!each.has_call || each.started == common);
  });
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
