#include "status/timeline.h"

#include <fmt/color.h>
#include <langinfo.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <clocale>

namespace taketurns {
namespace {

enum class Mark : uint8_t { computing, alone, overlapping };

std::string draw(Mark mark, const TimelineStyle& style) {
  struct Look {
    std::string_view unicode;
    std::string_view plain;
    fmt::terminal_color colour;
  };
  constexpr std::array<Look, 3> kLooks{{{"·", ".", fmt::terminal_color::bright_black},
                                        {"█", "#", fmt::terminal_color::green},
                                        {"▒", "x", fmt::terminal_color::red}}};
  const Look& look = kLooks.at(static_cast<size_t>(mark));
  return fmt::format(style.colour ? fmt::fg(look.colour) : fmt::text_style(), "{}",
                     style.unicode ? look.unicode : look.plain);
}

bool locale_is_utf8() {
  const locale_t locale = ::newlocale(LC_CTYPE_MASK, "", nullptr);
  if (locale == nullptr) return false;
  const bool is_utf8 = std::string_view(::nl_langinfo_l(CODESET, locale)) == "UTF-8";
  ::freelocale(locale);
  return is_utf8;
}

}  // namespace

TimelineStyle TimelineStyle::of_terminal() {
  winsize window{};
  const bool is_terminal = ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0;
  return {.columns = window.ws_col > 0 ? std::clamp<size_t>(window.ws_col - 1, 40, 160) : 100,
          .unicode = locale_is_utf8(),
          .colour = is_terminal && std::getenv("NO_COLOR") == nullptr};
}

std::string TimelineStyle::legend() const {
  return fmt::format("{} computing   {} sending alone   {} sending against another job", draw(Mark::computing, *this),
                     draw(Mark::alone, *this), draw(Mark::overlapping, *this));
}

std::string draw_timeline(const std::vector<TimelineRow>& rows, double from, double to, const TimelineStyle& style) {
  size_t margin = 0;
  for (const TimelineRow& row : rows) margin = std::max(margin, row.name.size() + 3);
  const size_t cells = std::max(style.columns, margin + 20) - margin;
  std::vector<std::vector<size_t>> senders(cells);
  for (size_t cell = 0; cell < cells; ++cell) {
    const double middle = from + (to - from) * (static_cast<double>(cell) + 0.5) / static_cast<double>(cells);
    for (size_t row = 0; row < rows.size(); ++row) {
      if (rows[row].is_sending(middle)) senders[cell].push_back(row);
    }
  }
  std::string text;
  for (size_t row = 0; row < rows.size(); ++row) {
    text += fmt::format("  {:{}}", rows[row].name, margin - 2);
    std::vector<Mark> least(cells, Mark::computing);
    for (const double moment : rows[row].moments) {
      const double place = (moment - from) / (to - from) * static_cast<double>(cells);
      if (place >= 0 && place < static_cast<double>(cells)) least[static_cast<size_t>(place)] = Mark::alone;
    }
    for (size_t cell = 0; cell < cells; ++cell) {
      const auto is_rival = [&](size_t other) { return other != row && rows[row].competes_with(other); };
      const Mark sending = std::ranges::any_of(senders[cell], is_rival) ? Mark::overlapping : Mark::alone;
      text += draw(std::ranges::binary_search(senders[cell], row) ? sending : least[cell], style);
    }
    text += '\n';
  }
  const std::string first = fmt::format("{:.1f} s", from);
  return text + fmt::format("{:{}}{}{:>{}}\n", "", margin, first, fmt::format("{:.1f} s", to),
                            cells - std::min(cells, first.size()));
}

}  // namespace taketurns
