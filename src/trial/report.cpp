#include "trial/report.h"

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>

#include "trial/verdict.h"

namespace taketurns::trial {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kIterationsDrawn = 4;
constexpr size_t kHostsNamed = 8;

std::string time_text(double seconds) { return to_string(from_seconds(seconds)); }

Rate best_rate(const Record& record) { return std::ranges::max(record.contenders, {}, &Contender::rate).rate; }

std::string heading(const Record& record, const Scores& scores) {
  const std::vector<std::string>& hosts = record.hosts;
  const Plan& plan = record.plan;
  return fmt::format(
      "Hosts  {}\nPath   A lone job sends {} from each host. The round trip is {}.\n"
      "Jobs   {} that each sum {} and compute for {}. An ideal iteration takes {}.\n",
      hosts.size() <= kHostsNamed ? fmt::to_string(fmt::join(hosts, ", "))
                                  : fmt::format("{}, from {} to {}", hosts.size(), hosts.front(), hosts.back()),
      to_string(best_rate(record)), to_string(record.round_trip), plan.jobs, to_string(plan.size),
      to_string(plan.compute), time_text(scores.ideal_iteration));
}

std::string label_of(const Contender& contender) {
  return contender.connections > 1 ? fmt::format("{} x{}", contender.name, contender.connections) : contender.name;
}

std::string table(const Record& record, const Scores& scores) {
  size_t width = 0;
  for (const Contender& contender : record.contenders) width = std::max(width, label_of(contender).size());
  const auto row = [width](const auto&... cells) {
    return fmt::format("{1:{0}}  {2:>8}  {3:>10}  {4:>12}  {5:>11}  {6:>8}  {7}\n", width, cells...);
  };
  std::string text = row("", "slowdown", "slowest 1%", "late bursts", "burst alone", "shared", "each round");
  for (size_t index = 0; index < record.contenders.size(); ++index) {
    const Figures& figures = scores.contenders[index];
    text +=
        row(label_of(record.contenders[index]), fmt::format("{:.2f}", figures.slowdown),
            fmt::format("{:.2f}", figures.slowest), fmt::format("{} of {}", figures.late, figures.bursts),
            time_text(figures.alone), time_text(figures.shared), fmt::format("{:.2f}", fmt::join(figures.rounds, " ")));
  }
  return text;
}

/// Shows the end of the last round.
std::string drawing(const std::vector<Round>& rounds, const Scores& scores, const TimelineStyle& style) {
  const Run& run = rounds.back().shared;
  std::vector<TimelineRow> rows;
  for (const std::vector<Burst>& job : run.jobs) {
    const auto is_sending = [&job](double time) {
      const auto burst = std::ranges::upper_bound(job, time, {}, &Burst::ended);
      return burst != job.end() && burst->began <= time;
    };
    TimelineRow& row = rows.emplace_back(TimelineRow{fmt::format("job {}", rows.size() + 1), is_sending});
    for (const Burst& burst : job) row.moments.push_back((burst.began + burst.ended) / 2);
  }
  return draw_timeline(rows, std::max(0.0, run.length - kIterationsDrawn * scores.ideal_iteration), run.length, style);
}

double in_microsecond_steps(double seconds) { return std::round(seconds * 1e6) / 1e6; }

Json json_of(const std::vector<Usage>& hosts, const Record& record) {
  Json all = Json::array();
  for (const Usage& usage : hosts) {
    Json host{{"host", record.hosts[all.size()]}, {"cores", usage.cores}, {"quota", usage.quota}};
    for (const auto& [name, time] : kTimesOfUsage) host[name] = in_microsecond_steps(usage.*time);
    all.push_back(std::move(host));
  }
  return all;
}

Json json_of(const Run& run, const Record& record) {
  Json jobs = Json::array();
  for (const std::vector<Burst>& job : run.jobs) {
    Json& bursts = jobs.emplace_back();
    for (const Burst& burst : job) {
      bursts["began"].push_back(in_microsecond_steps(burst.began));
      bursts["ended"].push_back(in_microsecond_steps(burst.ended));
      bursts["time"].push_back(in_microsecond_steps(burst.time));
    }
  }
  return {{"length", run.length}, {"hosts", json_of(run.hosts, record)}, {"jobs", jobs}};
}

Json json_of(const Record& record, const Scores& scores, size_t index) {
  const Contender& contender = record.contenders[index];
  const Figures& figures = scores.contenders[index];
  Json rounds = Json::array();
  for (const Round& round : record.rounds[index]) {
    rounds.push_back({{"slowdown", figures.rounds[rounds.size()]},
                      {"is_spoiled", scores.spoiled.contains(rounds.size())},
                      {"alone", json_of(round.alone, record)},
                      {"shared", json_of(round.shared, record)}});
  }
  return {{"name", contender.name},
          {"connections", contender.policy ? Json() : Json(contender.connections)},
          {"rate", contender.rate.bits_per_second()},
          {"slowdown", figures.slowdown},
          {"slowest_percent", figures.slowest},
          {"late_bursts", figures.late},
          {"bursts", figures.bursts},
          {"burst_alone", figures.alone},
          {"burst_shared", figures.shared},
          {"longest_burst", figures.longest},
          {"drawing", drawing(record.rounds[index], scores, {})},
          {"hosts", json_of(figures.hosts, record)},
          {"rounds", rounds}};
}

}  // namespace

std::string to_text(const Record& record, const TimelineStyle& style) {
  const Scores scores = score(record);
  const Verdict verdict = judge(record, scores);
  std::string text = heading(record, scores) + '\n';
  for (size_t index = 0; index < record.contenders.size(); ++index)
    text += record.contenders[index].name + '\n' + drawing(record.rounds[index], scores, style);
  text += fmt::format("  {}\n\n{}\n", style.legend(), table(record, scores));
  for (const std::string& note : verdict.notes) text += note + '\n';
  return text + fmt::format("Every sum was right. A burst is late after {}.\n\n{}\n", time_text(scores.bound),
                            verdict.sentence);
}

std::string to_json(const Record& record) {
  const Scores scores = score(record);
  const Verdict verdict = judge(record, scores);
  Json all{{"verdict", verdict.sentence},
           {"outcome", name_of(verdict.outcome)},
           {"rival", record.contenders[verdict.rival].name},
           {"limited_by_cores", verdict.is_limited_by_cores},
           {"notes", verdict.notes},
           {"hosts", record.hosts},
           {"rate", best_rate(record).bits_per_second()},
           {"round_trip", to_seconds(record.round_trip)},
           {"jobs", record.plan.jobs},
           {"size", record.plan.size.count()},
           {"compute", to_seconds(record.plan.compute)},
           {"ideal_iteration", scores.ideal_iteration},
           {"bound", scores.bound}};
  for (size_t index = 0; index < record.contenders.size(); ++index)
    all["contenders"].push_back(json_of(record, scores, index));
  return all.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace taketurns::trial
