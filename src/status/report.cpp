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
    // Without groups, the files do not show how much of a delay the job's computing hides.
    const bool is_upper_bound = traffic.lost_part > 0 && (job.ranks.front().groups.empty() || job.has_both_backends());
    const std::string bursts = fmt::format("{} every {}, ", to_string(Bytes(1) * std::min(traffic.burst_bytes, 1e18)),
                                           time_text(traffic.period));
    text += fmt::format("  It sends {}for {:.0f}% of its time, and loses {}{:.1f}% of its time to other jobs.\n",
                        traffic.is_periodic ? bursts : "", 100 * traffic.sending_part, is_upper_bound ? "at most " : "",
                        100 * traffic.lost_part);
  }
  return text;
}

std::string draw(const Report& report, const std::vector<size_t>& jobs, const TimelineStyle& style) {
  constexpr double kPeriodsShown = 4;
  std::vector<TimelineRow> rows;
  double newest = -HUGE_VAL, period = 0;
  for (const size_t job : jobs) newest = std::max(newest, report.jobs[job].written());
  double to = newest;
  for (const size_t index : jobs) {
    const Job& job = report.jobs[index];
    period = std::max(period, report.sharing.traffic[index].period);
    for (const Rank& rank : job.ranks) {
      if (rank.sampled > newest - kStaleAfter) to = std::min(to, rank.sampled);
    }
    const auto is_sending = [&job](double time) {
      return std::ranges::any_of(job.ranks, [time](const Rank& rank) {
        const auto next = std::ranges::upper_bound(rank.sending, time, {}, &Span::start);
        return next != rank.sending.begin() && time < std::prev(next)->end;
      });
    };
    rows.push_back({fmt::format("{:.24}", job.name), is_sending, report.sharing.traffic[index].shared_part > 0});
    for (const Rank& rank : job.ranks) {
      for (const Span& span : rank.sending) rows.back().moments.push_back((span.start + span.end) / 2);
    }
  }
  return draw_timeline(rows, to - kPeriodsShown * period, to, style);
}

std::string describe_meetings(const Report& report, const TimelineStyle& style) {
  std::string text;
  std::vector<size_t> others;
  for (size_t job = 0; job < report.jobs.size(); ++job) {
    if (report.sharing.traffic[job].period > 0) others.push_back(job);
  }
  const auto add = [&](const std::vector<size_t>& jobs, std::string_view verdict) {
    std::vector<std::string> names(jobs.size());
    std::ranges::transform(jobs, names.begin(), [&](size_t job) { return report.jobs[job].name; });
    text += fmt::format("\n{} {}.\n{}", in_words(names), verdict, draw(report, jobs, style));
  };
  for (const Meeting& meeting : report.sharing.meetings) {
    add(meeting.jobs, !meeting.is_certain   ? "send at different times. If they share a link, they take turns"
                      : meeting.takes_turns ? "meet on the network, and take turns"
                                            : "meet on the network, and their bursts collide");
    for (const size_t job : meeting.jobs) std::erase(others, job);
  }
  if (!others.empty()) add(others, others.size() == 1 ? "meets no other job" : "meet no other job");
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
    std::ranges::move(find_bad_nics(job, report.sharing.traffic[index].shared_part > 0), std::back_inserter(findings));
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
                           {"period_seconds", traffic.is_periodic ? traffic.period : 0},
                           {"burst_bytes", traffic.is_periodic ? std::round(traffic.burst_bytes) : 0},
                           {"sending_fraction", traffic.sending_part},
                           {"lost_fraction", traffic.lost_part}});
  }
  for (const Meeting& meeting : report.sharing.meetings) {
    Json names;
    for (const size_t job : meeting.jobs) names.push_back(report.jobs[job].name);
    all["meetings"].push_back(
        {{"jobs", names}, {"take_turns", meeting.takes_turns}, {"is_certain", meeting.is_certain}});
  }
  return all.dump(2, ' ', true, Json::error_handler_t::replace) + '\n';
}

}  // namespace taketurns::status
