#include "durable/attempt_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace taketurns {
namespace {

// A file has three lines of one size, so that a size which another host has cached cuts none short. They hold its
// standing, the count that it has left, and the count that a successor has heeded. No write touches another line.
constexpr size_t kLineSize = 32;
constexpr std::string_view kHeld = "held by ";
constexpr std::string_view kEnded = "ended ";
constexpr std::string_view kGivenUp = "given up ";
constexpr std::string_view kLeft = "left ";
constexpr std::string_view kHeeded = "heeded ";
// So many successors in a row can fail, or be replaced, while an elder still acts.
constexpr size_t kEndedAttemptsToWatch = 8;

std::string line(std::string_view kind, uint64_t value) {
  return fmt::format("{:{}}\n", fmt::format("{}{}", kind, value), kLineSize - 1);
}

std::string line(std::string_view kind, const ActedOn& count) {
  return line(kind, 2 * count.messages + count.is_committed);
}

ActedOn count_in(std::string_view text, size_t offset, std::string_view kind) {
  text.remove_prefix(std::min(offset, text.size()));
  uint64_t value = 0;
  if (text.starts_with(kind)) std::from_chars(text.data() + kind.size(), text.data() + text.size(), value);
  return {value / 2, value % 2 == 1};
}

}  // namespace

std::string AttemptFiles::file_of(uint32_t number) const { return fmt::format("{}/{}", folder_, number); }

std::vector<uint32_t> AttemptFiles::numbers() {
  std::vector<uint32_t> all;
  for (const std::string& name : files_.list(folder_)) {
    uint32_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    if (std::to_string(number) == name) all.push_back(number);
  }
  std::ranges::sort(all);
  return all;
}

// A listing can be out of date, until this host has changed the folder. So only the one after the new file counts.
AttemptFiles::Taken AttemptFiles::take(uint64_t token, const std::atomic<bool>& is_cancelled) {
  files_.make_folder(folder_);
  std::vector<uint32_t> known = numbers();
  for (uint64_t number = 0; !is_cancelled; ++number) {
    if (!known.empty()) number = std::max(number, uint64_t{known.back()} + 1);
    if (number > UINT32_MAX) throw Error(ErrorCode::storage, fmt::format("{} has no attempt left", folder_));
    if (!files_.create(file_of(number), line(kHeld, token) + line(kLeft, 0) + line(kHeeded, 0))) continue;
    if (is_cancelled) return files_.overwrite(file_of(number), 0, line(kGivenUp, 0)), Taken{};
    known = numbers();
    if (!known.empty() && known.back() > number) continue;
    std::erase(known, number);
    const size_t recent = std::min(end_attempts(known, is_cancelled) + kEndedAttemptsToWatch, known.size());
    return {static_cast<uint32_t>(number), {known.end() - static_cast<ptrdiff_t>(recent), known.end()}};
  }
  return {};
}

// They are ended from the oldest on, so all before an ended one have been ended too, even if that was cut short.
size_t AttemptFiles::end_attempts(std::span<const uint32_t> earlier, const std::atomic<bool>& is_cancelled) {
  size_t first = earlier.size();
  while (first > 0 && !files_.read(file_of(earlier[first - 1])).value_or("").starts_with(kEnded)) --first;
  for (const uint32_t number : earlier.subspan(first)) {
    if (!is_cancelled) files_.overwrite(file_of(number), 0, line(kEnded, 0));
  }
  return earlier.size() - first;
}

Standing AttemptFiles::standing_of(const Attempt& attempt) {
  const std::optional<std::string> text = files_.read(file_of(attempt.number));
  if (!text) return Standing::absent;
  if (!text->empty() && !text->starts_with(line(kHeld, attempt.token))) return Standing::replaced;
  // A successor may have yet to end it, and one of release 0.6 only adds an empty file.
  const auto ends_it = [&](uint32_t number) {
    const std::optional<std::string> later = number > attempt.number ? files_.read(file_of(number)) : std::nullopt;
    return later && !later->starts_with(kGivenUp);
  };
  return std::ranges::any_of(numbers(), ends_it) ? Standing::replaced : Standing::latest;
}

void AttemptFiles::leave_count(const Attempt& attempt, const ActedOn& count) {
  const std::string text = files_.read(file_of(attempt.number)).value_or("");
  // After the folder has been emptied, the number may be another process's.
  const bool is_own = text.starts_with(kEnded) || text.starts_with(line(kHeld, attempt.token));
  if (is_own && count_in(text, kLineSize, kLeft) < count && standing_of(attempt) == Standing::replaced)
    files_.overwrite(file_of(attempt.number), kLineSize, line(kLeft, count));
}

std::optional<ActedOn> AttemptFiles::new_count_of(uint32_t number, uint64_t messages) {
  const std::string text = files_.read(file_of(number)).value_or("");
  const ActedOn count = count_in(text, kLineSize, kLeft);
  return count.messages > messages && count > count_in(text, 2 * kLineSize, kHeeded) ? std::optional(count)
                                                                                     : std::nullopt;
}

void AttemptFiles::heed_count(uint32_t number, const ActedOn& count) {
  files_.overwrite(file_of(number), 2 * kLineSize, line(kHeeded, count));
}

}  // namespace taketurns
