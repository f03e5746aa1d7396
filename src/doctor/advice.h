// Judges measurements. It sends nothing and reads no clock.
#pragma once

#include <string_view>

#include "doctor/measurements.h"

namespace taketurns::doctor {

enum class Verdict : uint8_t {
  ok,
  note,     ///< It is worth knowing, but needs no action.
  unknown,  ///< It could not be measured.
  change,
};

std::string_view name_of(Verdict verdict);

struct Finding {
  std::string topic;
  Verdict verdict = Verdict::ok;
  std::string text;
  std::string remedy;  ///< Every finding that asks for a change has one.
};

struct Section {
  std::string title;
  std::vector<Finding> findings;
};

/// A full buffer that drains sooner cannot be told from a policer, which has none.
inline constexpr Duration kShortestBuffer = std::chrono::microseconds(100);

/// Judges the offloads, interrupts and limits of the interface of `end`.
std::vector<Finding> judge_nic(const End& end, const End& peer);
/// Judges the buffers, cores and timing of the host `end`.
std::vector<Finding> judge_host(const End& end, const End& peer);
/// Judges which ports and packets get from one end to the other.
std::vector<Finding> judge_paths(const End& from);
/// Judges the rate and the buffer on that way.
std::vector<Finding> judge_load(const End& from);
/// Judges the statement that data has a class of its own on that way.
Finding judge_class(const End& from);

/// Returns a section for each host, and one for each direction.
std::vector<Section> judge(const Measurements& measurements);
int count(const std::vector<Section>& sections, Verdict verdict);
/// Lays the findings out for a terminal.
std::string to_text(const std::vector<Section>& sections);

/// Says how to give a setting in every interface, as in "mtu to 1400 (TAKETURNS_MTU=1400)".
std::string setting(std::string_view name, std::string_view value);

}  // namespace taketurns::doctor
