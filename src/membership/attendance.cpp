#include "membership/attendance.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cassert>
#include <utility>

namespace taketurns::collective {
namespace {

constexpr size_t kMaxNamed = 8;

std::string as_runs(std::vector<int> numbers, size_t max_runs) {
  std::ranges::sort(numbers);
  std::vector<std::string> runs;
  size_t next = 0;
  while (next < numbers.size() && runs.size() < max_runs) {
    const int first = numbers[next++];
    int last = first;
    while (next < numbers.size() && numbers[next] == int64_t{last} + 1) last = numbers[next++];
    runs.push_back(first == last ? fmt::to_string(first) : fmt::format("{}-{}", first, last));
  }
  if (next < numbers.size()) runs.push_back(fmt::format("and {} more", numbers.size() - next));
  return fmt::to_string(fmt::join(runs, ", "));
}

}  // namespace

std::string Attendance::name(int rank) const { return fmt::format("rank {}", number_of(rank)); }

std::string Attendance::names(std::span<const int> ranks, size_t max_runs) const {
  std::vector<int> numbers;
  for (const int rank : ranks) numbers.push_back(number_of(rank));
  if (numbers.size() > kMaxNamed) return "ranks " + as_runs(std::move(numbers), max_runs);
  return fmt::format("rank {}", fmt::join(numbers, ", rank "));
}

Error Attendance::all_deaths() const {
  Error first = death_of(dead_.front());
  if (dead_.size() == 1) return first;
  return {first.code(),
          fmt::format("{}; {} ended without a goodbye too", first.what(), names(std::span(dead_).subspan(1))),
          {dead_.front()}};
}

Error Attendance::all_absences(std::string_view effect) const {
  std::vector<int> ranks;
  for (int rank = 0; rank < std::ssize(states_); ++rank) {
    if (has_left(rank)) ranks.push_back(rank);
  }
  if (ranks.empty()) return all_deaths();
  const std::string departures = fmt::format("{} {} left the group", names(ranks), ranks.size() == 1 ? "has" : "have");
  if (!has_deaths())
    return {ErrorCode::aborted, effect.empty() ? departures : fmt::format("{}, and {}", departures, effect)};
  const Error deaths = all_deaths();
  return {deaths.code(), fmt::format("{}; {}", deaths.what(), departures), {dead_.front()}};
}

Error Attendance::restart_of(int rank) const {
  return {
      ErrorCode::peer_restarted, fmt::format("{} has restarted, or two processes claim that rank", name(rank)), {rank}};
}

void Attendance::mark_left(int rank) {
  if (is_present(rank) && rank != rank_) ++others_gone_;
  if (std::exchange(states_[rank], State::left) != State::dead) return;
  std::erase(dead_, rank);
  failed_.erase(rank);
}

void Attendance::mark_dead(int rank, const Error& cause) {
  assert(rank != rank_ && !has_left(rank));
  deaths_.insert_or_assign(rank, cause);
  if (std::exchange(states_[rank], State::dead) == State::dead) return;
  ++others_gone_;
  dead_.push_back(rank);
  failed_.insert(rank);
}

}  // namespace taketurns::collective
