// Small scenarios for tests.
#pragma once

#include <fmt/core.h>

#include "scenario/scenario.h"

namespace taketurns {

/// Two switches, "a" and "b", joined by a link that carries 1 MB in 10 ms, as each NIC does. `rest` lists the jobs and
/// events.
inline Scenario two_switches(std::string_view duration, std::string_view rest, const Overrides& overrides = {}) {
  return parse_scenario(fmt::format(R"(seed = 1
duration = "{}"
[fabric]
nic = "800Mbit"
links = [{{ between = ["a", "b"], rate = "800Mbit" }}]
{})",
                                    duration, rest),
                        "test.toml", overrides);
}

/// `count` pairs across that link, which compute for 90 ms and then send 1 MB.
inline std::string pair_jobs(int count) {
  return fmt::format(R"(
[[job]]
name = "job"
count = {}
workers = ["a", "b"]
pattern = "pairs"
compute = "90ms"
burst = "1MB"
)",
                     count);
}

/// Jobs with 60 ms bursts on one link. `fabric` has further keys of the fabric, and `more` lists further jobs.
inline Scenario like_jobs(int count, std::string_view duration, std::string_view fabric, std::string_view more = "",
                          const Overrides& overrides = {}) {
  return parse_scenario(fmt::format(R"(duration = "{}"
[fabric]
nic = "500Mbit"
{}
links = [{{ between = ["a", "b"], rate = "500Mbit" }}]
[[job]]
name = "job"
count = {}
workers = ["a", "b"]
pattern = "pairs"
compute = "200ms"
burst = "3.75MB"
jitter = "2ms"
{})",
                                    duration, fabric, count, more),
                        "crowd.toml", overrides);
}

/// The scenario with the first `from` in its file replaced.
inline Scenario with_text(const Scenario& scenario, std::string_view from, std::string_view to) {
  std::string text = scenario.text;
  return parse_scenario(text.replace(text.find(from), from.size(), to), "test.toml", scenario.overrides);
}

/// `details` are further keys, one a line. An event with no `length` is never undone.
inline std::string event(std::string_view action, std::string_view details, std::string_view at,
                         std::string_view length = "") {
  return fmt::format("\n[[event]]\ndo = \"{}\"\n{}\nat = \"{}\"\n{}\n", action, details, at,
                     length.empty() ? "" : fmt::format("for = \"{}\"", length));
}

inline Scenario shipped_scenario(std::string_view name, const Overrides& overrides = {}) {
  return load_scenario(fmt::format("{}/scenarios/{}.toml", TAKETURNS_SOURCE_DIR, name), overrides);
}

}  // namespace taketurns
