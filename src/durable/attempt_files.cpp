#include "durable/attempt_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace taketurns {
namespace {

constexpr std::string_view kHeld = "held by ";
constexpr std::string_view kEnded = "ended at ";

// All records have one size, so that a size which another host has cached cuts none short.
std::string record(std::string_view kind, uint64_t value) {
  return fmt::format("{:31}\n", fmt::format("{}{}", kind, value));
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
    if (!files_.create(file_of(number), record(kHeld, token))) continue;
    known = numbers();
    if (!known.empty() && known.back() > number) continue;
    std::erase(known, number);
    return {static_cast<uint32_t>(number), end_attempts(known, is_cancelled)};
  }
  return {};
}

// They are ended from the oldest on, so all before an ended one have been ended too, even if that was cut short.
std::vector<uint32_t> AttemptFiles::end_attempts(std::span<const uint32_t> earlier,
                                                 const std::atomic<bool>& is_cancelled) {
  std::vector<uint32_t> open;
  for (size_t left = earlier.size(); left > 0; --left) {
    if (files_.read(file_of(earlier[left - 1])).value_or("").starts_with(kEnded)) break;
    open.insert(open.begin(), earlier[left - 1]);
  }
  for (const uint32_t number : open) {
    if (!is_cancelled) files_.overwrite(file_of(number), record(kEnded, 0));
  }
  return open;
}

Standing AttemptFiles::standing_of(const Attempt& attempt) {
  const std::optional<std::string> text = files_.read(file_of(attempt.number));
  if (!text) return Standing::absent;
  if (!text->empty()) return text == record(kHeld, attempt.token) ? Standing::latest : Standing::replaced;
  // A peer of release 0.6 leaves its file empty, and its successors only add theirs.
  const std::vector<uint32_t> all = numbers();
  return all.empty() || all.back() <= attempt.number ? Standing::latest : Standing::replaced;
}

// After the folder has been emptied, the number may be another process's.
void AttemptFiles::leave_count(uint32_t number, uint64_t messages) {
  if (files_.read(file_of(number)).value_or("").starts_with(kEnded) && count_left_by(number) < messages)
    files_.overwrite(file_of(number), record(kEnded, messages));
}

uint64_t AttemptFiles::count_left_by(uint32_t number) {
  const std::string text = files_.read(file_of(number)).value_or("");
  uint64_t messages = 0;
  if (text.starts_with(kEnded)) std::from_chars(text.data() + kEnded.size(), text.data() + text.size(), messages);
  return messages;
}

}  // namespace taketurns
