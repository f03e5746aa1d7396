#include <fmt/format.h>

#include <cstring>
#include <fstream>

#include "scenario/draft.h"
#include "scenario/limits.h"
#include "scenario/shares.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

constexpr double kMinScale = 1e-6;
constexpr double kMaxScale = 1e9;

/// toml++ recurses once for each part of a dotted key, without a limit.
void refuse_deep_keys(std::string_view text, const std::filesystem::path& file) {
  constexpr size_t kMaxDots = 1000;
  size_t line = 1;
  size_t dots = 0;
  for (const char letter : text) {
    line += letter == '\n' ? 1 : 0;
    dots = letter == '\n' ? 0 : dots + (letter == '.' ? 1 : 0);
    if (dots > kMaxDots) {
      throw Error(ErrorCode::invalid_argument,
                  fmt::format("{}:{}: a line can have at most {} dots; break it up", file.string(), line, kMaxDots));
    }
  }
}

toml::table parse_toml(std::string_view text, const std::filesystem::path& file) {
  if (text.size() > scenario_limits::kFileBytes) {
    throw Error(ErrorCode::invalid_argument, fmt::format("{}: a scenario file can be at most {}", file.string(),
                                                         to_string(Bytes(scenario_limits::kFileBytes))));
  }
  refuse_deep_keys(text, file);
  try {
    return toml::parse(text, file.string());
  } catch (const toml::parse_error& error) {
    refuse_at(error.source(), error.description());
  }
}

void delay_starts(Scenario& scenario) {
  Random random = Random(scenario.seed).branch("starts");
  for (Job& job : scenario.jobs) job.start += random.up_to(job.solo_iteration());
}

}  // namespace

Scenario parse_scenario(std::string_view text, const std::filesystem::path& file, const Overrides& overrides) {
  if (overrides.scale && !(*overrides.scale >= kMinScale && *overrides.scale <= kMaxScale)) {
    throw Error(ErrorCode::invalid_argument, fmt::format("--scale must be from {} to {}", kMinScale, kMaxScale));
  }
  const toml::table document = parse_toml(text, file);
  const Table top(Field(document, ""), {"seed", "duration", "scale", "fabric", "job", "event"});
  Draft draft{.scenario = {.name = file.stem(), .text = std::string(text), .overrides = overrides}};
  Scenario& scenario = draft.scenario;
  if (const auto seed = top.find("seed")) scenario.seed = seed->integer(0, std::numeric_limits<int64_t>::max());
  if (const auto scale = top.find("scale")) scenario.scale = scale->number(kMinScale, kMaxScale);
  scenario.seed = overrides.seed.value_or(scenario.seed);
  scenario.scale = overrides.scale.value_or(scenario.scale);
  scenario.duration = top.get("duration").positive_time();
  read_fabric(top.get("fabric"), draft);
  read_jobs(top.get("job"), draft);
  read_events(top.items("event"), draft);
  compute_reference_times(scenario);
  if (overrides.random_starts) delay_starts(scenario);
  return std::move(scenario);
}

Scenario load_scenario(const std::filesystem::path& file, const Overrides& overrides) {
  std::ifstream stream(file, std::ios::binary);
  std::string text;
  // In pieces, so that an endless file is refused like a long one.
  for (std::array<char, 65536> piece{}; stream && text.size() <= scenario_limits::kFileBytes;) {
    text.append(piece.data(), stream.read(piece.data(), piece.size()).gcount());
  }
  if (!stream.is_open() || stream.bad()) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("{}: cannot be read: {}", file.string(), std::strerror(errno)));
  }
  return parse_scenario(text, file, overrides);
}

}  // namespace taketurns
