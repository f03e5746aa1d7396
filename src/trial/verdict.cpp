#include "trial/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "trial/planning.h"

namespace taketurns::trial {
namespace {

/// Slowdowns within this ratio count as equal.
constexpr double kEqualWithin = 1.02;
/// Cores that were busy for this part of the jobs' sending time were full.
constexpr double kFullCores = 0.85;
/// They were so because of the trial if it had this part of them.
constexpr double kOwnPartOfCores = 0.25;
/// If the jobs together send this many times as fast as one alone, then one does not fill the path.
constexpr double kRoomOnThePath = 1.3;
/// Its cores are the cause if it keeps this many busy.
constexpr double kCoresOfABusyJob = 0.7;
/// A host that loses these parts of its cores' time to the hypervisor gets a note, and counts as short of cores.
constexpr double kNotableSteal = 0.05;
constexpr double kLimitingSteal = 0.2;
constexpr int kIterationsToSettle = 20;
/// Rounds whose margins differ by less, in points, give one figure.
constexpr double kSteadyMargin = 5;

/// How many times its widest spread a winner must lead by. Equal contenders' rounds fall wholly apart in 1 trial of 3
/// with two rounds, 1 of 10 with three, and 1 of 35 with four. These make the first two as rare as the last.
double lead_in_spreads(size_t rounds) { return rounds == 2 ? 4 : rounds == 3 ? 1 : 0; }

bool beats(const Figures& one, const Figures& other) {
  const auto [best, worst] = std::ranges::minmax(one.counted);
  const auto [other_best, other_worst] = std::ranges::minmax(other.counted);
  const double spread = std::max(worst - best, other_worst - other_best);
  return other_best - worst > lead_in_spreads(one.counted.size()) * spread &&
         one.slowdown * kEqualWithin < other.slowdown;
}

Outcome compare(const Figures& own, const Figures& tcp, size_t sound_rounds) {
  if (sound_rounds < 2) return Outcome::unclear;
  if (beats(own, tcp)) return Outcome::taketurns_won;
  if (beats(tcp, own)) return Outcome::tcp_won;
  const auto [own_best, own_worst] = std::ranges::minmax(own.counted);
  const auto [tcp_best, tcp_worst] = std::ranges::minmax(tcp.counted);
  const double spread = std::max(own_worst, tcp_worst) / std::min(own_best, tcp_best);
  const double ratio = std::max(own.slowdown, tcp.slowdown) / std::min(own.slowdown, tcp.slowdown);
  return ratio <= kEqualWithin && spread <= kEqualWithin * kEqualWithin ? Outcome::tie : Outcome::unclear;
}

/// Such as "12% less time than on tcp-cubic". `nearest` is the ratio of the two rounds that are closest together.
std::string margin(double usual, double nearest, const std::string& words) {
  const double percent = 100 * std::abs(usual - 1), least = 100 * std::abs(nearest - 1);
  if (percent - least <= kSteadyMargin) return fmt::format("{:.0f}% {}", percent, words);
  return fmt::format("at least {:.0f}% {}, and typically {:.0f}%", std::floor(least), words, percent);
}

std::string describe(Outcome outcome, const Figures& own, const Figures& tcp, const std::string& rival,
                     size_t sound_rounds) {
  const double usual = own.slowdown / tcp.slowdown;
  const auto [own_best, own_worst] = std::ranges::minmax(own.counted);
  const auto [tcp_best, tcp_worst] = std::ranges::minmax(tcp.counted);
  if (outcome == Outcome::taketurns_won)
    return "Taketurns won: iterations took " + margin(usual, own_worst / tcp_best, "less time than on " + rival);
  if (outcome == Outcome::tcp_won)
    return "TCP won: iterations took " + margin(usual, own_best / tcp_worst, "more time on Taketurns than on " + rival);
  if (outcome == Outcome::tie) return fmt::format("Neither won: Taketurns and {} were within 2% of each other", rival);
  if (own.rounds.size() < 2)
    return fmt::format("One round cannot tell: Taketurns had {:.2f}, and {} had {:.2f}", own_best, rival, tcp_best);
  if (sound_rounds < 2) {
    return fmt::format("The runs differ too much to tell: something disturbed {} of {} rounds",
                       own.rounds.size() - sound_rounds, own.rounds.size());
  }
  return fmt::format("The runs differ too much to tell: Taketurns had {:.2f} to {:.2f}, and {} had {:.2f} to {:.2f}",
                     own_best, own_worst, rival, tcp_best, tcp_worst);
}

double transport_time(const Usage& usage) { return usage.user + usage.system - usage.checking; }

/// What held one contender back, other than the path.
class Limits {
 public:
  Limits(const Record& record, const Scores& scores, size_t contender)
      : record_(record), rounds_(record.rounds[contender]), figures_(scores.contenders[contender]) {
    for (const Round& round : rounds_) sending_ += sending_time(round.shared);
  }

  bool leaves_room() const {
    const Duration each = time_on_path(from_seconds(figures_.alone), record_.round_trip);
    return figures_.bursts * to_seconds(each) > kRoomOnThePath * sending_;
  }

  std::optional<size_t> host_short_of_cores() const {
    for (size_t host = 0; host < figures_.hosts.size(); ++host) {
      if (has_full_cores(host) || checks_too_slowly(host) || (leaves_room() && has_busy_lone_job(host))) return host;
    }
    return std::nullopt;
  }

 private:
  bool has_full_cores(size_t host) const {
    const Usage& usage = figures_.hosts[host];
    const double own = transport_time(usage) / (usage.quota * sending_);
    if (usage.stolen > kLimitingSteal * usage.cores * usage.elapsed) return true;
    return own > kFullCores || (own > kOwnPartOfCores && usage.busy > kFullCores * usage.cores * sending_);
  }

  bool checks_too_slowly(size_t host) const {
    return figures_.hosts[host].checking > figures_.bursts * to_seconds(record_.plan.compute);
  }

  bool has_busy_lone_job(size_t host) const {
    return std::ranges::all_of(rounds_, [&](const Round& round) {
      return transport_time(round.alone.hosts[host]) > kCoresOfABusyJob * sending_time(round.alone);
    });
  }

  const Record& record_;
  const std::vector<Round>& rounds_;
  const Figures& figures_;
  double sending_ = 0;
};

void note_disturbances(const Record& record, const Figures& figures, const std::string& name,
                       std::vector<std::string>& notes) {
  const auto note_worst = [&](const auto& time_of, double notable, std::string_view cause) {
    const auto part = [&](const Usage& usage) { return time_of(usage) / (usage.cores * usage.elapsed); };
    const auto worst = std::ranges::max_element(figures.hosts, {}, part);
    if (part(*worst) < notable) return;
    notes.push_back(fmt::format("{} took {:.0f}% of the cores of {} while {} played.", cause, 100 * part(*worst),
                                record.hosts[worst - figures.hosts.begin()], name));
  };
  note_worst([](const Usage& usage) { return usage.stolen; }, kNotableSteal, "The hypervisor");
  note_worst(
      [](const Usage& usage) { return usage.busy - usage.stolen - usage.interrupts - usage.user - usage.system; }, 0.5,
      "Other processes");
}

}  // namespace

std::string_view name_of(Outcome outcome) {
  constexpr std::array<std::string_view, 4> kNames{"taketurns", "tcp", "tie", "unclear"};
  return kNames.at(static_cast<size_t>(outcome));
}

Verdict judge(const Record& record, const Scores& scores) {
  const std::vector<Figures>& all = scores.contenders;
  Verdict verdict{.rival = all.size() - 1, .notes = record.notes};
  for (size_t index = 0; index < all.size(); ++index) {
    if (!record.contenders[index].policy && all[index].slowdown < all[verdict.rival].slowdown) verdict.rival = index;
  }
  const size_t sound_rounds = all.front().rounds.size() - scores.spoiled.size();
  verdict.outcome = compare(all.front(), all[verdict.rival], sound_rounds);
  verdict.sentence =
      describe(verdict.outcome, all.front(), all[verdict.rival], record.contenders[verdict.rival].name, sound_rounds);
  for (const auto& [round, cause] : scores.spoiled)
    verdict.notes.push_back(fmt::format("Round {} does not count, since {}.", round + 1, cause));
  for (const size_t index : {size_t{0}, verdict.rival}) {
    const std::string& name = record.contenders[index].name;
    const Limits limits(record, scores, index);
    if (const std::optional<size_t> host = limits.host_short_of_cores()) {
      verdict.sentence +=
          verdict.is_limited_by_cores
              ? fmt::format(" and {} (on {})", name, record.hosts[*host])
              : fmt::format(", but the hosts' cores, not the network, limited {} (on {})", name, record.hosts[*host]);
      verdict.is_limited_by_cores = true;
    } else if (limits.leaves_room()) {
      verdict.notes.push_back(
          fmt::format("One job on {} does not fill the path. `taketurns doctor` may find the cause.", name));
    }
    note_disturbances(record, all[index], name, verdict.notes);
  }
  verdict.sentence += '.';
  if (const int iterations = all.front().bursts / (record.plan.rounds * record.plan.jobs);
      iterations < kIterationsToSettle) {
    verdict.notes.push_back(fmt::format(
        "A run had only {} iterations, so its jobs may not have settled. A longer --duration gives more.", iterations));
  }
  return verdict;
}

}  // namespace taketurns::trial
