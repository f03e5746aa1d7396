// Injects each fault, or none, into random jobs, and compares it with what `status` and the alert rules make of the
// ranks' files. VERDICT_SEARCH_SEEDS sets how many jobs get each fault.
#include <fmt/ranges.h>

#include <fstream>
#include <sstream>

#include "reporting_job.h"
#include "support/temporary_folder.h"

namespace taketurns::status {
namespace {

using collective::Communicator;

constexpr Duration kTimeToShow = 30s;

struct Truth {
  std::string finding;  // Empty if there is none.
  std::vector<int> ranks;
  std::vector<std::string> alerts;  // These must fire.
  std::vector<std::string> other_true_alerts;
};

struct Fault {
  const char* name;
  Truth (*inject)(ReportingJob& job, int rank);
};

void PrintTo(const Fault& fault, std::ostream* out) { *out << fault.name; }  // NOLINT(readability-identifier-naming)

/// The rank gives its group up, and is the last to exit. The others' messages to it then fail at once.
Truth give_up_and_linger(ReportingJob& job, int culprit, void (*give_up)(ReportingJob&, int)) {
  for (ReportingJob::Detour& detour : job.detours) detour = [](Communicator&) {};
  job.after(2s, [&job, culprit, give_up] { give_up(job, culprit); });
  for (int rank = 0; rank < job.size(); ++rank) {
    job.after(rank == culprit ? 6s : 3s, [&job, rank, culprit] {
      job.hosts[rank].run([&job, rank, culprit] {
        if (rank != culprit)
          job.process(rank).communicator->send(bytes(job.data[rank]), culprit, 0, {}, job.completion());
        job.after(10ms, [&job, rank] { job.exit_with_error(rank); });
      });
    });
  }
  return {"dead", {culprit}};
}

constexpr std::array kFaults{
    Fault{"None", [](ReportingJob&, int) { return Truth(); }},
    Fault{"LongComputing",
          [](ReportingJob& job, int) {
            for (int rank = 0; rank < job.size(); ++rank) job.detours[rank] = [](Communicator&) {};
            return Truth();
          }},
    Fault{"ShortPause",
          [](ReportingJob& job, int rank) {
            job.hosts[rank].pause();
            job.after(6s, [&job, rank] { job.hosts[rank].resume(); });
            return Truth();
          }},
    Fault{"Stuck",
          [](ReportingJob& job, int rank) {
            job.detours[rank] = [](Communicator&) {};
            return Truth{"stuck", {rank}, {"TaketurnsRankHung"}};
          }},
    Fault{"LongComputingBesideListeners",
          [](ReportingJob& job, int) {
            if (Bytes(job.data[0].size()) > kMaxHeartbeat) job.start_heartbeats(3s, /*count=*/2);
            job.after(4s, [&job] {
              for (ReportingJob::Detour& detour : job.detours) detour = [](Communicator&) {};
            });
            return Truth();
          }},
    Fault{"LateForAGroup",
          [](ReportingJob& job, int late) {
            job.name_groups("second");
            for (int rank = 0; rank < job.size(); ++rank) {
              job.detours[rank] = [&job, rank, late](Communicator&) {
                if (rank == late) return;
                job.regroup(rank);
                job.hosts[rank].run([&job, rank] {
                  job.process(rank).communicator->submit(job.planner(rank).barrier(), job.completion());
                });
              };
            }
            return Truth{"stuck", {late}, {"TaketurnsRankHung"}};
          }},
    Fault{"Deadlock",
          [](ReportingJob& job, int one) {
            const int other = (one + 1) % job.size();
            for (const auto& [rank, source] : {std::pair(one, other), std::pair(other, one)}) {
              job.detours[rank] = [&job, rank = rank, source = source](Communicator& group) {
                group.receive(bytes(job.data[rank]), source, 0, {}, job.completion());
              };
            }
            return Truth{"deadlock", {std::min(one, other), std::max(one, other)}, {"TaketurnsAllRanksWait"}};
          }},
    Fault{"Frozen",
          [](ReportingJob& job, int rank) {
            job.hosts[rank].pause();
            return Truth{"silent", {rank}, {"TaketurnsPeerSilent"}};
          }},
    Fault{"CutOff",
          [](ReportingJob& job, int rank) {
            job.is_cut = [rank](int from, int to) { return from == rank || to == rank; };
            return Truth{"silent", {rank}, {"TaketurnsPeerSilent"}, {"TaketurnsAllRanksWait"}};
          }},
    Fault{"Killed",
          [](ReportingJob& job, int rank) {
            job.kill_visibly(rank);
            return Truth{"dead", {rank}, {}, {"TaketurnsPeerSilent"}};
          }},
    Fault{"KilledUnderALauncher",
          [](ReportingJob& job, int rank) {
            job.share_a_host(rank, (rank + 1) % job.size());
            job.kill_visibly(rank);
            job.after(20ms, [&job] {
              for (sim::Host& host : job.hosts) host.kill();
            });
            return Truth{"dead", {rank}};
          }},
    Fault{"KilledOrCancelledOnOneHostFirst",
          [](ReportingJob& job, int rank) {
            job.kill_visibly(rank);
            job.after(20ms, [&job] {
              for (sim::Host& host : job.hosts) host.kill();
            });
            return Truth{"went_first", {rank}};
          }},
    Fault{"ExitUnderALauncher",
          [](ReportingJob& job, int rank) {
            job.detours[rank] = [&job, rank](Communicator&) {
              job.exit_with_error(rank);
              job.after(20ms, [&job] {
                for (sim::Host& host : job.hosts) host.kill();
              });
            };
            return Truth{"dead", {rank}};
          }},
    Fault{"LeftAndLingers",
          [](ReportingJob& job, int rank) {
            return give_up_and_linger(job, rank, [](ReportingJob& own, int culprit) { own.close(culprit); });
          }},
    Fault{"LeftAndOneVictimFailsTheGroup",
          [](ReportingJob& job, int rank) {
            job.after(2500ms, [&job, victim = (rank + 1) % job.size()] {
              job.hosts[victim].run([&job, victim] {
                job.process(victim).communicator->fail({ErrorCode::aborted, "it has left"});
              });
            });
            return give_up_and_linger(job, rank, [](ReportingJob& own, int culprit) { own.close(culprit); });
          }},
    Fault{"AbortedAndLingers",
          [](ReportingJob& job, int rank) {
            return give_up_and_linger(job, rank, [](ReportingJob& own, int culprit) {
              own.hosts[culprit].run([&own, culprit] { own.process(culprit).communicator->abort("it has raised"); });
            });
          }},
    Fault{"CancelledRankByRank",
          [](ReportingJob& job, int) {
            for (int rank = 0; rank < job.size(); ++rank) {
              job.detours[rank] = [](Communicator&) {};
              job.after(2s + rank * 30ms, [&job, rank] { job.kill_visibly(rank); });
            }
            return Truth();
          }},
    Fault{"AllKilled",
          [](ReportingJob& job, int) {
            for (sim::Host& host : job.hosts) host.kill();
            return Truth();
          }},
};

/// Collects the ranks' metrics, and has Prometheus run the rules on them.
class AlertCheck {
 public:
  /// A spare, which has been idle for long, stands beside the ranks.
  void add(const ReportingJob& job, const Truth& truth) {
    const Snapshot spare{.process = {.job = job.file(0).process.job, .is_job_named = true, .host = "spare"},
                         .started = job.unix_now() - 100s,
                         .written = job.unix_now()};
    for (int rank = 0; rank <= job.size(); ++rank) {
      std::istringstream text(telemetry::to_textfile(rank < job.size() ? job.file(rank) : spare));
      for (std::string line; std::getline(text, line);) {
        if (line.starts_with('#')) continue;
        const size_t space = line.rfind(' ');
        double value = std::stod(line.substr(space));
        if (line.find("written_timestamp") != std::string::npos) value += kEvaluated - to_seconds(job.unix_now());
        series_ += fmt::format("  - {{series: '{}', values: '{:f}+0x{}'}}\n", line.substr(0, space), value, kEvaluated);
      }
    }
    const std::string firing =
        fmt::format(R"(ALERTS{{alertstate="firing",training_job="{}",)", job.file(0).process.job);
    for (const std::string& alert : truth.alerts)
      expect_none(fmt::format(R"(absent({}alertname="{}"}}))", firing, alert));
    expect_none(fmt::format(R"({}alertname!~"{}|{}"}})", firing, fmt::join(truth.alerts, "|"),
                            fmt::join(truth.other_true_alerts, "|")));
    expect_none(fmt::format(R"({}alertname="TaketurnsRankHung",rank!~"{}"}})", firing, fmt::join(truth.ranks, "|")));
  }

  bool passes() const {
    const TemporaryFolder folder;
    const std::filesystem::path file = folder.path() / "test.yml";
    std::ofstream(file) << fmt::format(
        "rule_files: ['{}/monitoring/alerts.yml']\nevaluation_interval: 5s\ntests:\n- interval: 1s\n  input_series:\n{}"
        "  promql_expr_test:\n{}",
        TAKETURNS_SOURCE_DIR, series_, checks_);
    return run("promtool test rules " + file.string());
  }

  static bool run(const std::string& command) {
    return std::system(command.c_str()) == 0;  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  }

 private:
  static constexpr int kEvaluated = 15;  // In seconds, for which the metrics stay as they are.

  void expect_none(const std::string& query) {
    checks_ += fmt::format("  - {{expr: '{}', eval_time: {}s}}\n", query, kEvaluated);
  }

  std::string series_;
  std::string checks_;
};

std::string verdict_on(const ReportingJob& job, std::string& text) {
  const std::vector<Snapshot> files = job.files();
  const Report report = analyze(files, job.unix_now());
  text = to_text(report, {});
  std::string verdict = report.jobs.size() == 1 ? "" : "several jobs";
  for (const Finding& finding : report.findings.at(0)) {
    std::vector<int> numbers(finding.ranks.size());
    std::ranges::transform(finding.ranks, numbers.begin(), [&](size_t at) { return report.jobs[0].ranks[at].number; });
    verdict += fmt::format("{} {}", to_string(finding.kind), numbers);
  }
  return verdict;
}

uint64_t seeds() {
  const char* text = std::getenv("VERDICT_SEARCH_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoull(text) : 12;
}

class VerdictSearch : public testing::TestWithParam<Fault> {};

INSTANTIATE_TEST_SUITE_P(Status, VerdictSearch, testing::ValuesIn(kFaults), testing::PrintToStringParamName());

TEST_P(VerdictSearch, FindsTheInjectedFaultAndNoOther) {
  AlertCheck alerts;
  for (uint64_t seed = 0; seed < seeds(); ++seed) {
    Random random = Random(seed).branch(GetParam().name);
    const int size = std::array{3, 3, 4, 5, 8}[random.below(5)];
    ReportingJob job(seed, size, 100ms + random.up_to(1s), std::array{1, 1000, 50'000}[random.below(3)]);
    job.pass(3s + random.up_to(10s));
    const Truth truth = GetParam().inject(job, static_cast<int>(random.below(size)));
    const std::string expected = truth.finding.empty() ? "" : fmt::format("{} {}", truth.finding, truth.ranks);
    std::string text;
    for (Duration passed = 1s; passed <= kTimeToShow; passed += 1s) {
      job.pass(1s);
      const std::string verdict = verdict_on(job, text);
      if (verdict.empty() && passed < kTimeToShow) continue;
      ASSERT_EQ(verdict, expected) << "seed " << seed << ", after " << time_text(to_seconds(passed)) << "\n" << text;
    }
    alerts.add(job, truth);
  }
  if (!AlertCheck::run("command -v promtool > /dev/null")) GTEST_SKIP() << "the alerts need Prometheus";
  EXPECT_TRUE(alerts.passes());
}

TEST(VerdictSearchOfLoss, NamesTheHostThatLosesPackets) {
  for (uint64_t seed = 0; seed < seeds() / 2; ++seed) {
    Random random = Random(seed).branch("loss");
    const int size = 3 + static_cast<int>(random.below(3));
    const auto lossy = static_cast<sim::HostId>(random.below(size));
    const double loss = std::array{0.01, 0.02, 0.05}[seed % 3];
    ReportingJob job(seed, size, 500ms, 400'000);
    job.passes = [&](const sim::Datagram& datagram) {
      return (datagram.from != lossy && datagram.to != lossy) || !random.chance(loss);
    };
    job.pass(15s);
    std::string text;
    // If the host has only one busy path, either of its ends may be at fault.
    const std::string pattern = fmt::format(R"(lossy_nic \[({0}|{0}, .|., {0})\].*)", lossy);
    EXPECT_THAT(verdict_on(job, text), testing::MatchesRegex(pattern)) << seed << text;
  }
}

}  // namespace
}  // namespace taketurns::status
