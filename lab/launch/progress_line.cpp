#include "launch/progress_line.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

namespace taketurns {
namespace {

constexpr Duration kTerminalPeriod = std::chrono::milliseconds(200);
constexpr Duration kFilePeriod = std::chrono::seconds(5);

std::string targets_of(const Scenario& scenario, const Event& event) {
  if (!event.links.empty()) {
    const Link& link = scenario.links[event.links.front()];
    return fmt::format("the link from {} to {}", scenario.name_of(link.from), scenario.name_of(link.to));
  }
  const std::string& first =
      event.workers.empty() ? scenario.switches[event.switches.front()] : scenario.workers[event.workers.front()].name;
  const size_t others = event.workers.size() + event.switches.size() - 1;
  return others == 0 ? first : fmt::format("{} and {} more", first, others);
}

}  // namespace

ProgressLine::ProgressLine(const Scenario& scenario, std::span<const WorkerStatus> workers)
    : scenario_(scenario),
      workers_(workers),
      is_terminal_(::isatty(STDERR_FILENO) != 0),
      next_line_(std::chrono::steady_clock::now() + (is_terminal_ ? Duration::zero() : kFilePeriod)) {}

ProgressLine::~ProgressLine() { clear_line(); }

void ProgressLine::show(Duration time) {
  const Time now = std::chrono::steady_clock::now();
  if (now < next_line_) return;
  next_line_ = now + (is_terminal_ ? kTerminalPeriod : kFilePeriod);
  uint64_t iteration = 0;
  double slowdowns = 0;
  size_t counted = 0;
  for (const WorkerStatus& worker : workers_) {
    iteration = std::max<uint64_t>(iteration, worker.iteration);
    slowdowns += worker.slowdown;
    counted += worker.slowdown > 0;
  }
  std::string line =
      fmt::format("{:6.1f} s of {:g} s", std::max(to_seconds(time), 0.0), to_seconds(scenario_.duration));
  if (counted > 0) {
    line += fmt::format(", iteration {}, slowdown now {:.2f}", iteration, slowdowns / static_cast<double>(counted));
  }
  clear_line();
  std::fputs((is_terminal_ ? line : line + "\n").c_str(), stderr);
}

void ProgressLine::announce(const Change& change) {
  const Event& event = scenario_.events[change.event];
  clear_line();
  std::fputs(fmt::format("{:6.1f} s: {}{} of {}\n", to_seconds(change.at), change.begins ? "" : "end of the ",
                         to_string(event.action), targets_of(scenario_, event))
                 .c_str(),
             stderr);
}

void ProgressLine::clear_line() const {
  if (is_terminal_) std::fputs("\r\033[K", stderr);
}

}  // namespace taketurns
