#include "collective/wait_reporter.h"

#include <fmt/format.h>

namespace taketurns::collective {

Duration WaitReporter::time_left(Duration waited) const {
  const Duration lead = Membership::inquiry_lead(next_report_);
  return (inquired_at_ ? *inquired_at_ + lead : next_report_ - lead) - waited;
}

void WaitReporter::check(Duration waited, Membership& membership, uint64_t sequence,
                         const std::function<std::string()>& goal) {
  if (time_left(waited) > Duration(0)) return;
  if (!inquired_at_) {
    inquired_at_ = waited;
    return membership.inquire(sequence);
  }
  while (2 * next_report_ <= waited) next_report_ *= 2;
  const Roster& roster = membership.roster();
  const std::string findings = membership.findings(sequence);
  roster.transport.record_event(
      LogLevel::warning, EventKind::long_wait,
      fmt::format("in the group \"{}\", {} has waited {} {}{}{}", roster.name, membership.name(roster.rank),
                  to_string(next_report_), goal(), findings.empty() ? "" : ": ", findings));
  inquired_at_.reset();
  next_report_ *= 2;
}

}  // namespace taketurns::collective
