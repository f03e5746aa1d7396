#include "membership/farewell.h"

#include <fmt/format.h>

#include <charconv>

#include "wire/stream_frames.h"

namespace taketurns::collective {
namespace {

// A stream's error quotes its peer's reason after this.
constexpr std::string_view kQuote = " says: ";
constexpr std::string_view kFailed = "group error ";
constexpr std::string_view kBlamed = " of rank ";
constexpr std::string_view kLeft = "left the group at collective ";
constexpr std::string_view kMismatch = "the ranks differ in collective ";
constexpr std::string_view kSeparator = ": ";
constexpr std::string_view kEllipsis = "...";

/// Removes the prefix and the number that follows it from `text`.
std::optional<uint64_t> take_number(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return std::nullopt;
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data() + prefix.size(), text.data() + text.size(), number);
  if (error != std::errc()) return std::nullopt;
  text.remove_prefix(end - text.data());
  return number;
}

}  // namespace

std::string shortened(std::string text, size_t limit) {
  if (text.size() <= limit) return text;
  size_t size = limit - kEllipsis.size();
  while (size > 0 && (text[size] & 0xc0) == 0x80) --size;  // It must not end within a UTF-8 character.
  return text.replace(size, std::string::npos, kEllipsis);
}

std::string to_reason(const Farewell& farewell) {
  const auto* failure = std::get_if<Error>(&farewell);
  if (failure == nullptr) return fmt::format("{}{}", kLeft, std::get<uint64_t>(farewell));
  const std::span<const int> ranks = failure->failed_ranks();
  const std::string blame = ranks.empty() ? "" : fmt::format("{}{}", kBlamed, ranks.front());
  return shortened(
      fmt::format("{}{}{}{}{}", kFailed, static_cast<int>(failure->code()), blame, kSeparator, failure->what()),
      Reset::kMaxReason);
}

std::optional<Farewell> parse_farewell(std::string_view reason) {
  if (const std::optional<uint64_t> collectives = take_number(reason, kLeft)) return *collectives;
  const std::optional<uint64_t> code = take_number(reason, kFailed);
  std::vector<int> ranks;
  if (const auto rank = take_number(reason, kBlamed); rank && *rank <= INT32_MAX)
    ranks.push_back(static_cast<int>(*rank));
  if (!code || !reason.starts_with(kSeparator)) return std::nullopt;
  return Error(static_cast<ErrorCode>(*code), std::string(reason.substr(kSeparator.size())), ranks);
}

std::optional<Farewell> find_farewell(const Error& stream_error) {
  std::string_view text = stream_error.what();
  // The stream's name comes first, and may contain anything.
  for (size_t quote = text.find(kQuote); quote != std::string_view::npos; quote = text.find(kQuote)) {
    text.remove_prefix(quote + kQuote.size());
    if (std::optional<Farewell> farewell = parse_farewell(text)) return farewell;
  }
  return std::nullopt;
}

Error mismatch_in(uint64_t collective, std::string_view cause) {
  return {ErrorCode::incompatible, fmt::format("{}{}{}{}", kMismatch, collective, kSeparator, cause)};
}

std::optional<uint64_t> mismatched_collective(const Error& failure) {
  std::string_view text = failure.what();
  return take_number(text, kMismatch);
}

}  // namespace taketurns::collective
