#include "trial/host_list.h"

#include <fmt/format.h>

#include "base/text.h"
#include "base/variables.h"

namespace taketurns::trial {
namespace {

using Names = std::vector<std::string>;

constexpr size_t kMaxHostName = 253;

void require_of_list(bool holds, std::string_view cause) {
  if (!holds) throw Error(ErrorCode::invalid_argument, std::string(cause));
}

void require_room(size_t hosts) {
  if (hosts > kMaxHosts) require_of_list(false, fmt::format("a trial takes at most {} hosts", kMaxHosts));
}

/// Reads what stands between brackets.
Names numbers_in(std::string_view ranges) {
  Names numbers;
  for (const std::string_view range : list_items(ranges)) {
    const size_t dash = range.find('-');
    const std::string_view first = range.substr(0, dash);
    const int from = parse_count(first);
    const int to = dash == std::string_view::npos ? from : parse_count(range.substr(dash + 1));
    require_of_list(from <= to, fmt::format("the range {:?} runs backward", range));
    require_room(numbers.size() + (to - from) + 1);
    for (int64_t number = from; number <= to; ++number) numbers.push_back(fmt::format("{:0{}}", number, first.size()));
  }
  require_of_list(!numbers.empty(), "a pair of brackets is empty");
  return numbers;
}

Names each_with_each(const Names& heads, const Names& tails) {
  require_room(heads.size() * tails.size());
  Names names;
  for (const std::string& head : heads) {
    for (const std::string& tail : tails) {
      require_of_list(head.size() + tail.size() <= kMaxHostName, "a name is too long");
      names.push_back(head + tail);
    }
  }
  return names;
}

/// Takes one item off the front of `text`.
Names take_item(std::string_view& text, std::string_view separators) {
  Names names{""};
  while (!text.empty() && separators.find(text.front()) == std::string_view::npos) {
    require_of_list(text.front() != ']', "a bracket closes that was not opened");
    const size_t last = text.front() == '[' ? text.find(']') : 0;
    require_of_list(last != std::string_view::npos, "a bracket is not closed");
    names = each_with_each(names, last > 0 ? numbers_in(text.substr(1, last - 1)) : Names{{text.front()}});
    text.remove_prefix(last + 1);
  }
  return names;
}

}  // namespace

std::vector<std::string> parse_host_list(std::string_view text) {
  constexpr std::string_view kSeparators = ", \t\r\n";
  Names hosts;
  text = without_byte_order_mark(text);
  while (text.find_first_not_of(kSeparators) != std::string_view::npos) {
    text.remove_prefix(text.find_first_not_of(kSeparators));
    for (std::string& name : take_item(text, kSeparators)) {
      require_of_list(std::ranges::count(name, ':') != 1, fmt::format("{:?} has a port, which --port gives", name));
      hosts.push_back(std::move(name));
    }
    require_room(hosts.size());
  }
  require_of_list(!hosts.empty(), "it names no host");
  return hosts;
}

}  // namespace taketurns::trial
