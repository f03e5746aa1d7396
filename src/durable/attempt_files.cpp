#include "durable/attempt_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace taketurns {
namespace {

// A file has two lines of this size, so that a size which another host has cached cuts none short. The second is the
// count that a successor has heeded.
constexpr size_t kLineSize = 32;
constexpr std::string_view kHeld = "held by ";
constexpr std::string_view kEnded = "ended at ";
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
    if (!files_.create(file_of(number), line(kHeld, token) + line(kHeeded, 0))) continue;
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
  // A process of release 0.6 only adds an empty file. One that is not empty may be of an opening that was given up.
  const auto ends_it = [&](uint32_t number) {
    return number > attempt.number && (text->empty() || files_.read(file_of(number)) == "");
  };
  return std::ranges::any_of(numbers(), ends_it) ? Standing::replaced : Standing::latest;
}

// After the folder has been emptied, the number may be another process's.
void AttemptFiles::leave_count(uint32_t number, const ActedOn& count) {
  const std::string text = files_.read(file_of(number)).value_or("");
  if (text.starts_with(kEnded) && count_in(text, 0, kEnded) < count)
    files_.overwrite(file_of(number), 0, line(kEnded, count));
}

std::optional<ActedOn> AttemptFiles::new_count_of(uint32_t number, uint64_t messages) {
  const std::string text = files_.read(file_of(number)).value_or("");
  const ActedOn count = count_in(text, 0, kEnded);
  return count.messages > messages && count > count_in(text, kLineSize, kHeeded) ? std::optional(count) : std::nullopt;
}

void AttemptFiles::heed_count(uint32_t number, const ActedOn& count) {
  files_.overwrite(file_of(number), kLineSize, line(kHeeded, count));
}

}  // namespace taketurns
