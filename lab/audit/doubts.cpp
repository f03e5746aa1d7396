#include "audit/doubts.h"

#include <fmt/core.h>

#include <algorithm>

#include "audit/outages.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

std::string disturbed_machine(const Run& run) {
  for (const HostPart& part : run.parts) {
    if (!part.lapses.empty()) return fmt::format("the run in {} {}", part.folder.string(), describe(part.lapses));
  }
  const auto part = std::ranges::find(run.parts, false, &HostPart::is_trusted);
  return part == run.parts.end() ? "" : fmt::format("the machine of {} was too busy", part->folder.string());
}

std::string unmeasured_machine(const Run& run) {
  const auto part = std::ranges::find_if(
      run.parts, [](const HostPart& one) { return one.ending == HostPart::Ending::lost || one.has_rejoined; });
  if (part == run.parts.end()) return {};
  return fmt::format("the run in {} was cut short, and nothing says whether its machine kept up until then",
                     part->folder.string());
}

std::string failed_disk(const Run& run) {
  const auto is_disk_failure = [](const LogEntry& entry) {
    return (entry.kind == LogKind::sender_failed || entry.kind == LogKind::receiver_failed) &&
           entry.error == static_cast<uint8_t>(ErrorCode::storage);
  };
  for (WorkerId worker = 0; worker < run.logs.size(); ++worker) {
    if (std::ranges::none_of(run.logs[worker], is_disk_failure)) continue;
    return fmt::format("the disk of {} was full or failed", run.scenario.workers[worker].name);
  }
  return {};
}

/// Whether a worker restarted, or was gone before the end, with no event that says so.
bool has_unlisted_absence(const Run& run, WorkerId worker) {
  const WorkerLog& log = run.logs[worker];
  for (size_t index = 1; index < log.size(); ++index) {
    if (log[index].kind != LogKind::started) continue;
    if (!is_killed_between(run.scenario, worker, log[index - 1].time, log[index].time)) return true;
  }
  const HostPart* part = run.part_of(worker);
  return part != nullptr && part->ending != HostPart::Ending::complete && !run.stopped_at() &&
         !run.scenario.is_dead({true, worker}, run.scenario.duration);
}

std::string lost_host(const Run& run) {
  std::vector<bool> has_workers(run.parts.size());
  const auto describe = [](const HostPart& part) {
    return fmt::format("the host of {} was down, in an outage that the scenario does not list", part.folder.string());
  };
  for (WorkerId worker = 0; worker < run.logs.size(); ++worker) {
    const HostPart* part = run.part_of(worker);
    if (part == nullptr) continue;
    if (has_unlisted_absence(run, worker)) return describe(*part);
    has_workers[part - run.parts.data()] = true;
  }
  for (size_t index = 0; index < run.parts.size(); ++index) {
    const HostPart& part = run.parts[index];
    const bool was_down = part.has_rejoined || (part.ending != HostPart::Ending::complete && !run.stopped_at());
    if (was_down && !has_workers[index]) return describe(part);
  }
  return {};
}

}  // namespace

std::string heavy_noise(const Run& run) {
  const Duration hold_up = longest_hold_up(run.scenario);
  if (!run.parts.empty() || hold_up <= kStallAllowance) return {};
  return fmt::format("the scenario's noise can hold up a worker for {}", to_string(hold_up));
}

std::vector<std::string> find_doubts(const Run& run) {
  std::vector doubts{heavy_noise(run)};
  if (!run.parts.empty()) doubts = {disturbed_machine(run), failed_disk(run), lost_host(run), unmeasured_machine(run)};
  std::erase(doubts, "");
  return doubts;
}

}  // namespace taketurns
