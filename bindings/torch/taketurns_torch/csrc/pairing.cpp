#include "pairing.h"

#include <algorithm>

namespace taketurns::pytorch {

bool has_twins(const Attachment& attachment, std::span<const Standing> all) {
  return std::ranges::all_of(
      all, [&](const Standing& each) { return (each.has_call || each.has_twin) && each.attachment == attachment; });
}

bool are_same_callback(std::span<const Standing> all) {
  return std::ranges::all_of(all, [&](const Standing& each) {
    return each.mark.site == all[0].mark.site && each.attachment == all[0].attachment;
  });
}

bool are_in_same_position(std::span<const Standing> all) {
  const auto calls_before = [](const Standing& each) { return each.position.calls_before; };
  const Standing earliest = std::ranges::min(all, {}, calls_before);
  return std::ranges::all_of(all, [&](const Standing& each) {
    const uint64_t lag = calls_before(each) - calls_before(earliest);
    const bool was_attached_alike = each.attachment.calls_before == earliest.attachment.calls_before;
    return !each.position.is_reordered && (lag == 0 || (lag == 1 && each.position.is_racing && was_attached_alike));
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
