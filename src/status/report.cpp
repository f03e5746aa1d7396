#include "status/report.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <cmath>

namespace taketurns::status {
namespace {

constexpr size_t kMaxSkippedShown = 5;

std::string_view state_of(const Report& report, size_t job) {
  const std::optional<Finding>& hang = report.stalls[job].hang;
  if (hang && hang->kind == Finding::Kind::went_first) return "unknown";
  if (hang) return hang->kind == Finding::Kind::dead || hang->kind == Finding::Kind::failed ? "failed" : "hung";
  if (report.jobs[job].is_running()) return "running";
  // A job may have gone on without a rank whose file stopped long before.
  const auto was_cut_short = [end = report.jobs[job].written()](const Rank& rank) {
    return rank.is_stale() && rank.written > end - kStaleAfter;
  };
  return std::ranges::any_of(report.jobs[job].ranks, was_cut_short) ? "unknown" : "ended";
}

/// Without groups, the files do not show how much of a delay the job's computing hides.
bool may_hide_delays(const Job& job) { return job.ranks.front().groups.empty() || job.has_both_backends(); }

std::string describe_loss(const Job& job, const Traffic& traffic) {
  if (!traffic.is_settled) return "has sent too little to show what it loses";
  const auto [least, most] = traffic.lately_lost_range;
  if (!traffic.knows_loss) {
    return fmt::format("loses {:.0f}% to {:.0f}% of its time to other jobs", may_hide_delays(job) ? 0 : 100 * least,
                       100 * most);
  }
  std::string text =
      fmt::format("loses {}{:.1f}% of its time to other jobs",
                  traffic.lost_part > 0 && may_hide_delays(job) ? "at most " : "", 100 * traffic.lately_lost_part);
  if (std::abs(traffic.lately_lost_part - traffic.lost_part) > 0.03)
    text += fmt::format(". Over the last {} that was {:.1f}%", time_text(traffic.judged), 100 * traffic.lost_part);
  return text;
}

std::string describe_job(const Report& report, size_t index, bool shows_user) {
  const Job& job = report.jobs[index];
  const Stall& stall = report.stalls[index];
  const Traffic& traffic = report.sharing.traffic[index];
  std::string text = fmt::format("{}: {}, {} process{}", job.name, state_of(report, index), job.ranks.size(),
                                 job.ranks.size() == 1 ? "" : "es");
  if (shows_user) text += fmt::format(" of user {}", job.user());
  text += job.is_running() ? "\n" : fmt::format(", last seen {} ago\n", time_text(-job.written()));
  for (const Finding& finding : report.findings[index]) text += fmt::format("  {}\n", finding.text);
  if (stall.hang) return text;
  if (!stall.awaited.empty()) {
    text += fmt::format("  It has now waited {} for {}.\n", time_text(stall.waited), name_ranks(job, stall.awaited));
  } else if (job.is_running() && report.findings[index].empty()) {
    text += "  No rank holds it up.\n";
  }
  std::vector<size_t> stale;
  for (size_t rank = 0; job.is_running() && rank < job.ranks.size(); ++rank) {
    if (job.ranks[rank].is_stale()) stale.push_back(rank);
  }
  if (!stale.empty()) text += fmt::format("  There is no recent file from {}.\n", name_ranks(job, stale));
  if (traffic.period > 0) {
    const std::string bursts = fmt::format("{} every {}, ", to_string(Bytes(1) * std::min(traffic.burst_bytes, 1e18)),
                                           time_text(traffic.period));
    text += fmt::format("  It sends {}for {:.0f}% of its time, and {}.\n", traffic.history.is_periodic ? bursts : "",
                        100 * traffic.sending_part, describe_loss(job, traffic));
  }
  return text;
}

std::string describe(const Report& report, const Meeting& meeting, std::string_view verdict,
                     const TimelineStyle& style) {
  std::vector<std::string> names;
  std::vector<TimelineRow> rows;
  for (const size_t job : meeting.jobs) {
    const Traffic& own = report.sharing.traffic[job];
    rows.push_back({fmt::format("{:.24}", names.emplace_back(report.jobs[job].name)),
                    [&own](double time) { return own.history.all.sends(time); },
                    [&](size_t row) { return std::ranges::binary_search(own.rivals, meeting.jobs[row]); },
                    own.history.all.moments(meeting.from, meeting.to, 10 * static_cast<int>(style.columns))});
  }
  return fmt::format("\n{} {}.\n{}", in_words(names), verdict, draw_timeline(rows, meeting.from, meeting.to, style));
}

std::string describe_meetings(const Report& report, const TimelineStyle& style) {
  std::string text;
  for (const Meeting& meeting : report.sharing.meetings) {
    const std::string verdict = fmt::format(
        "{} {}: {:.0f}% of their sending overlaps",
        meeting.is_certain ? "meet on the network, and" : "may share a link, which the files do not show. If they do,",
        !meeting.takes_turns() ? "their bursts collide"
        : meeting.is_certain   ? "take turns"
                               : "they take turns",
        100 * meeting.overlap);
    text += describe(report, meeting, verdict, style);
  }
  if (const Meeting& others = report.sharing.others; !others.jobs.empty()) {
    // A process that was idle when it wrote its first file writes the next one late.
    const bool is_early = std::ranges::any_of(report.jobs, [](const Job& job) {
      return job.is_running() && job.ranks.front().started > -kStaleAfter && job.ranks.front().sending.empty();
    });
    const char* const verdict = others.jobs.size() == 1 ? "meets no other job" : "meet no other job";
    text += describe(report, others, is_early ? "may meet a job whose files show nothing yet" : verdict, style);
  }
  return text.empty() ? "" : fmt::format("{}  {}\n", text, style.legend());
}

}  // namespace

Report analyze(std::span<const Snapshot> snapshots, Duration now) {
  Report report{.jobs = find_jobs(snapshots, now)};
  report.sharing = find_meetings(report.jobs);
  for (size_t index = 0; index < report.jobs.size(); ++index) {
    const Job& job = report.jobs[index];
    const Stall& stall = report.stalls.emplace_back(find_stall(job));
    std::vector<Finding>& findings = report.findings.emplace_back();
    if (stall.hang) findings.push_back(*stall.hang);
    if (stall.hang || !job.is_running()) continue;
    findings = find_stragglers(job);
    std::ranges::move(find_bad_nics(job, report.sharing.traffic[index]), std::back_inserter(findings));
  }
  return report;
}

std::string to_text(const Report& report, const TimelineStyle& style) {
  std::string text;
  if (report.jobs.empty()) text = "No job has written here. Start jobs with TAKETURNS_STATUS_DIR set to this folder.\n";
  const bool has_many_users =
      std::ranges::adjacent_find(report.jobs, std::not_equal_to(), &Job::user) != report.jobs.end();
  for (size_t job = 0; job < report.jobs.size(); ++job) text += describe_job(report, job, has_many_users);
  text += describe_meetings(report, style);
  for (size_t index = 0; index < std::min(report.skipped.size(), kMaxSkippedShown); ++index)
    text += fmt::format("Skipped {}.\n", report.skipped[index]);
  if (report.skipped.size() > kMaxSkippedShown)
    text += fmt::format("Skipped {} more.\n", report.skipped.size() - kMaxSkippedShown);
  return text;
}

std::string to_json(const Report& report) {
  using Json = nlohmann::ordered_json;
  Json all{{"jobs", Json::array()}, {"meetings", Json::array()}, {"skipped", report.skipped}};
  for (size_t index = 0; index < report.jobs.size(); ++index) {
    const Job& job = report.jobs[index];
    const Traffic& traffic = report.sharing.traffic[index];
    const Stall& stall = report.stalls[index];
    const auto list = [&job](const std::vector<size_t>& ranks, const PeerActivity* absent) {
      Json described = Json::array();
      if (absent != nullptr) {
        described.push_back(
            {{"rank", absent->rank}, {"host", Json()}, {"pid", Json()}, {"address", printable(absent->address)}});
      }
      for (const size_t each : ranks) {
        const Rank& rank = job.ranks[each];
        described.push_back({{"rank", rank.number < 0 ? Json() : Json(rank.number)},
                             {"host", printable(rank.snapshot->process.host)},
                             {"pid", rank.snapshot->process.pid},
                             {"address", printable(rank.address)}});
      }
      return described;
    };
    const auto bounds = [&job](const Range& range) { return Json{may_hide_delays(job) ? 0 : range.least, range.most}; };
    Json findings = Json::array();
    for (const Finding& finding : report.findings[index])
      findings.push_back(
          {{"kind", to_string(finding.kind)}, {"ranks", list(finding.ranks, finding.absent)}, {"text", finding.text}});
    all["jobs"].push_back({{"name", job.name},
                           {"user", job.user()},
                           {"state", state_of(report, index)},
                           {"processes", job.ranks.size()},
                           {"waiting_for", list(stall.awaited, stall.hang ? stall.hang->absent : nullptr)},
                           {"findings", findings},
                           {"period_seconds", traffic.history.is_periodic ? traffic.period : 0},
                           {"burst_bytes", traffic.history.is_periodic ? std::round(traffic.burst_bytes) : 0},
                           {"sending_fraction", traffic.sending_part},
                           {"lost_fraction", traffic.lost_part},
                           {"lately_lost_fraction", traffic.lately_lost_part},
                           {"lost_is_known", traffic.knows_loss},
                           {"lost_range", bounds(traffic.lost_range)},
                           {"lately_lost_range", bounds(traffic.lately_lost_range)},
                           {"judged_from", traffic.judged_until - traffic.judged},
                           {"judged_until", traffic.judged_until}});
  }
  for (const Meeting& meeting : report.sharing.meetings) {
    Json names;
    for (const size_t job : meeting.jobs) names.push_back(report.jobs[job].name);
    all["meetings"].push_back({{"jobs", names},
                               {"take_turns", meeting.takes_turns()},
                               {"is_certain", meeting.is_certain},
                               {"overlap_fraction", meeting.overlap}});
  }
  return all.dump(2, ' ', true, Json::error_handler_t::replace) + '\n';
}

}  // namespace taketurns::status
