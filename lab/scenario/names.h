// The words that stand for a scenario's enumerations, in the order of their values.
#pragma once

#include <array>
#include <span>
#include <string_view>

namespace taketurns {

inline constexpr std::array<std::string_view, 6> kLabPolicyNames = {"taketurns", "fair",     "mltcp",
                                                                    "tcp-cubic", "tcp-reno", "tcp-bbr"};
inline constexpr std::array<std::string_view, 2> kRoutingNames = {"fixed", "ecmp"};
inline constexpr std::array<std::string_view, 2> kClockNames = {"monotonic", "wall"};
inline constexpr std::array<std::string_view, 4> kPatternNames = {"pairs", "ring", "all-to-all", "incast"};
inline constexpr std::array<std::string_view, 6> kActionNames = {"kill", "wipe", "rollback", "pause", "cut", "degrade"};

/// The place of `word` among `names`, in any letter case. Throws Error(invalid_argument), which lists them.
size_t choose_name(std::string_view word, std::span<const std::string_view> names);

}  // namespace taketurns
