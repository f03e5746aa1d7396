#include "transfer/statement.h"

#include <fmt/format.h>

#include <charconv>

namespace taketurns::transfer {
namespace {

constexpr std::string_view kPrefix = "transfer=";
constexpr size_t kMaxShownLength = 100;  // The rest of the text takes up to 99 of an abort's 200 bytes.

}  // namespace

std::string to_text(const Statement& statement) {
  const auto& [transfer, run, size, answer, name] = statement;
  const std::string shown = name.size() <= kMaxShownLength ? name : "..." + name.substr(name.size() - kMaxShownLength);
  return fmt::format("{}{:x} {:x} {:x} {:x} {:x} {:x} {}", kPrefix, transfer, run, size, answer.run,
                     static_cast<unsigned>(answer.kind), answer.digest, shown);
}

std::optional<Statement> find_statement(std::string_view text) {
  const size_t start = text.find(kPrefix);
  if (start == std::string_view::npos) return std::nullopt;
  text.remove_prefix(start + kPrefix.size());
  Statement found;
  uint64_t kind = 0;
  for (uint64_t* number : {&found.transfer, &found.run, &found.size, &found.answer.run, &kind, &found.answer.digest}) {
    const auto [stop, problem] = std::from_chars(text.data(), text.data() + text.size(), *number, 16);
    text.remove_prefix(stop - text.data());
    if (problem != std::errc{} || !text.starts_with(' ')) return std::nullopt;
    text.remove_prefix(1);
  }
  if (kind > static_cast<uint64_t>(Answer::Kind::leaving)) return std::nullopt;
  found.answer.kind = static_cast<Answer::Kind>(kind);
  found.name = text;
  return found;
}

}  // namespace taketurns::transfer
