#include "workload/host_part.h"

#include "workload/json_file.h"

namespace taketurns {

std::optional<HostPart> read_host_part(const std::filesystem::path& folder) {
  const std::filesystem::path file = folder / "host.json";
  if (!std::filesystem::exists(file)) return std::nullopt;
  return from_json_file(file, [&](const Json& json) {
    const auto number = [&](const char* key, double absent, double least, double most) {
      const double value = json.value(key, absent);
      if (least <= value && value <= most) return value;
      throw Error(ErrorCode::invalid_argument,
                  fmt::format("{}: {} must be between {} and {}", file.string(), key, least, most));
    };
    constexpr double kMaxSeconds = 1e8;
    HostPart part{.folder = folder,
                  .run = json.value("run", ""),
                  .hosts = json.value("hosts", size_t{1}),
                  .until = from_seconds(number("played_seconds", 0, 0, kMaxSeconds)),
                  .has_rejoined = json.value("rejoined", false),
                  .has_lost_logs = json.value("lost_logs", false),
                  .is_trusted = json.value("trusted", true),
                  .warning = json.value("warning", ""),
                  .clock_drift = number("clock_drift", 0, -1, 1)};
    if (!json.value("complete", true)) {
      part.ending = json.value("ended", true) ? HostPart::Ending::stopped : HostPart::Ending::lost;
    }
    // A host that rejoined knows nothing of the error in its earlier lives.
    if (json.contains("clock_error_seconds") && !part.has_rejoined) {
      part.clock_error = from_seconds(number("clock_error_seconds", 0, 0, kMaxSeconds) / number("slow", 1, 1, 1e6));
    }
    for (const auto& [from, until] : json.value("lapses", std::vector<std::pair<double, double>>())) {
      if (from < 0 || until < from || until > kMaxSeconds) {
        throw Error(ErrorCode::invalid_argument,
                    fmt::format("{}: from {} s to {} s is no stretch of a run", file.string(), from, until));
      }
      part.lapses.push_back({from_seconds(from), from_seconds(until)});
    }
    return part;
  });
}

std::string describe(const std::vector<Lapse>& lapses) {
  return fmt::format("was suspended or held up from {:.3f} s to {:.3f} s{}", to_seconds(lapses.front().from),
                     to_seconds(lapses.front().until), lapses.size() > 1 ? ", and again later" : "");
}

std::string describe_warning(const HostPart& part) {
  std::string warning = part.warning;
  if (part.ending == HostPart::Ending::stopped) warning = "the run was stopped before its end";
  if (part.ending == HostPart::Ending::lost) warning = "the run was killed or failed before its end, or still plays";
  return warning.empty() ? "" : fmt::format("{}: {}", part.folder.string(), warning);
}

}  // namespace taketurns
