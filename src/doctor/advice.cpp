#include "doctor/advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <sstream>

namespace taketurns::doctor {
namespace {

constexpr size_t kIndent = 21;
constexpr size_t kWidth = 100;

/// Breaks lines between words, but never within a `command`, so that it can be copied.
std::string wrapped(const std::string& text) {
  std::vector<std::string> words;
  std::istringstream input(text);
  for (std::string word; input >> word;) {
    const bool in_command = !words.empty() && std::ranges::count(words.back(), '`') % 2 == 1;
    in_command ? words.back() += " " + word : words.emplace_back(word);
  }
  std::string lines;
  size_t column = kIndent;
  for (const std::string& word : words) {
    if (column > kIndent && column + 1 + word.size() > kWidth) {
      lines += '\n' + std::string(column = kIndent, ' ');
    } else if (column > kIndent) {
      lines += ' ';
      ++column;
    }
    lines += word;
    column += word.size();
  }
  return lines + '\n';
}

Section judge_end(std::string_view role, const End& end, const End& peer) {
  Section section{fmt::format("The {} host, {}", role, end.host.address), judge_host(end, peer)};
  std::ranges::move(judge_nic(end, peer), std::back_inserter(section.findings));
  return section;
}

Section judge_direction(std::string_view role, const End& from, const End& to) {
  Section section{fmt::format("From {} to {}", from.host.address, to.host.address), judge_paths(from)};
  // Hosts at two sites can have the same private address.
  if (from.host.address == to.host.address) section.title += fmt::format(", sent by the {} host", role);
  if (std::ranges::any_of(from.outbound.ports, &Port::answered)) {
    std::ranges::move(judge_load(from), std::back_inserter(section.findings));
    if (from.settings.own_class) section.findings.push_back(judge_class(from));
  }
  return section;
}

}  // namespace

std::string_view name_of(Verdict verdict) {
  constexpr std::array<std::string_view, 4> kNames{"ok", "note", "unknown", "change"};
  return kNames.at(static_cast<size_t>(verdict));
}

std::string setting(std::string_view name, std::string_view value) {
  std::string variable = "TAKETURNS_";
  for (const char letter : name) variable += static_cast<char>(std::toupper(letter));
  return fmt::format("{} to {} (`{}={}` for PyTorch and NCCL)", name, value, variable, value);
}

std::vector<Section> judge(const Measurements& measurements) {
  const auto& [connecting, listening] = measurements;
  return {judge_end("connecting", connecting, listening), judge_end("listening", listening, connecting),
          judge_direction("connecting", connecting, listening), judge_direction("listening", listening, connecting)};
}

int count(const std::vector<Section>& sections, Verdict verdict) {
  int total = 0;
  for (const Section& section : sections) total += std::ranges::count(section.findings, verdict, &Finding::verdict);
  return total;
}

std::string to_text(const std::vector<Section>& sections) {
  std::string text;
  for (const Section& section : sections) {
    text += section.title + '\n';
    for (const auto& [topic, verdict, finding, remedy] : section.findings) {
      text += fmt::format("  {:<9}{:<10}{}", verdict == Verdict::change ? "CHANGE" : name_of(verdict), topic,
                          wrapped(finding));
      if (!remedy.empty()) text += fmt::format("{:>{}}{}", "-> ", kIndent, wrapped(remedy));
    }
    text += '\n';
  }
  return text + fmt::format("To change: {}. Not measured: {}.\n", count(sections, Verdict::change),
                            count(sections, Verdict::unknown));
}

}  // namespace taketurns::doctor
