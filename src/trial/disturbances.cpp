#include "trial/disturbances.h"

#include <fmt/format.h>

#include <algorithm>

#include "trial/figures.h"

namespace taketurns::trial {
namespace {

/// A host that is paused for this part of a run could decide the verdict.
constexpr double kSpoilingPause = 0.02;
/// The path is slow if a lone burst takes this many times its best, and the excess is this part of an iteration.
constexpr double kSlowSpell = 1.3;
constexpr double kNotableExcess = 0.05;

std::optional<std::string> pause_in(const Round& round, const Record& record) {
  for (const Run* run : {&round.shared, &round.alone}) {
    const auto worst = std::ranges::max_element(run->hosts, {}, &Usage::paused);
    if (worst->paused <= kSpoilingPause * worst->elapsed) continue;
    return fmt::format("{} was paused for {}", record.hosts[worst - run->hosts.begin()],
                       to_string(from_seconds(worst->paused)));
  }
  return std::nullopt;
}

double usual_lone_burst(const Round& round) { return usual_burst(round.alone); }

// A lone run has connections of its own. So leaving a round out for it hides no bad luck of the shared run's.
std::optional<std::string> slow_spell_in(const Round& round, const std::vector<Round>& all, const Record& record) {
  const double own = usual_lone_burst(round);
  const double best = usual_lone_burst(*std::ranges::min_element(all, {}, usual_lone_burst));
  if (own <= kSlowSpell * best || own - best <= kNotableExcess * (best + to_seconds(record.plan.compute)))
    return std::nullopt;
  return fmt::format("a lone burst was {:.0f}% slower than in another round", 100 * (own / best - 1));
}

}  // namespace

std::map<size_t, std::string> find_spoiled_rounds(const Record& record) {
  std::map<size_t, std::string> spoiled;
  for (size_t contender = 0; contender < record.rounds.size(); ++contender) {
    const std::vector<Round>& rounds = record.rounds[contender];
    for (size_t round = 0; round < rounds.size(); ++round) {
      std::optional<std::string> cause = pause_in(rounds[round], record);
      if (!cause) cause = slow_spell_in(rounds[round], rounds, record);
      if (cause) spoiled.emplace(round, fmt::format("{} while {} played", *cause, record.contenders[contender].name));
    }
  }
  return spoiled;
}

}  // namespace taketurns::trial
