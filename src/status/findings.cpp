#include "status/findings.h"

#include <fmt/format.h>

#include <array>
#include <set>

namespace taketurns::status {

std::string in_words(std::vector<std::string> items) {
  constexpr size_t kMaxItems = 8;
  if (items.size() > kMaxItems + 1) {
    items[kMaxItems] = fmt::format("{} more", items.size() - kMaxItems);
    items.resize(kMaxItems + 1);
  }
  if (items.size() < 2) return fmt::to_string(fmt::join(items, ""));
  return fmt::format("{} and {}", fmt::join(items.begin(), items.end() - 1, ", "), items.back());
}

std::string_view to_string(Finding::Kind kind) {
  constexpr std::array kNames{"dead",     "failed",  "went_first", "silent",   "stuck",
                              "deadlock", "stalled", "straggler",  "slow_nic", "lossy_nic"};
  return kNames.at(static_cast<size_t>(kind));
}

std::string name_ranks(const Job& job, std::span<const size_t> ranks) {
  const bool have_numbers = std::ranges::all_of(ranks, [&](size_t index) { return job.ranks[index].number >= 0; });
  std::vector<std::string> numbers;
  std::set<std::string> hosts;
  for (const size_t index : ranks) {
    const Rank& rank = job.ranks[index];
    numbers.push_back(std::to_string(have_numbers ? rank.number : rank.snapshot->process.pid));
    hosts.insert(printable(rank.snapshot->process.host));
  }
  const char* const one = have_numbers ? "rank" : "process";
  const char* const several = have_numbers ? "ranks" : "processes";
  return fmt::format("{} {} on {}", ranks.size() == 1 ? one : several, in_words(numbers),
                     in_words({hosts.begin(), hosts.end()}));
}

std::string time_text(double seconds) {
  if (seconds < 0.9995) return fmt::format("{:.3g} ms", std::max(seconds, 0.0) * 1e3);
  if (seconds < 120) return fmt::format("{:.{}f} s", seconds, seconds < 10 ? 1 : 0);
  return seconds < 7200 ? fmt::format("{:.0f} min", seconds / 60) : fmt::format("{:.0f} h", seconds / 3600);
}

std::string capitalized(std::string text) {
  text[0] = static_cast<char>(std::toupper(static_cast<unsigned char>(text[0])));
  return text;
}

double busy_between(const Span& span, double from, double to) {
  const double common = std::min(span.end, to) - std::max(span.start, from);
  return common > 0 ? span.busy * common / (span.end - span.start) : 0;
}

double busy_between(const std::vector<Span>& spans, double from, double to) {
  double busy = 0;
  for (const Span& span : spans) {
    if (span.start >= to) break;
    busy += busy_between(span, from, to);
  }
  return std::min(busy, to - from);
}

std::vector<Pause> pauses_between(const std::vector<Span>& spans) {
  std::vector<Pause> pauses;
  double end = spans.empty() ? 0 : spans.front().end;
  for (const Span& span : spans) {
    if (span.start > end) pauses.push_back({end, span.start});
    end = std::max(end, span.end);
  }
  return pauses;
}

}  // namespace taketurns::status
