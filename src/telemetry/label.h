#pragma once

#include <fmt/format.h>
#include <utf8/core.h>

#include <string>

namespace taketurns {

/// One label in Prometheus's text format. That must be UTF-8, which the value need not be.
inline std::string label(std::string_view name, std::string_view value) {
  std::string text = fmt::format("{}=\"", name);
  while (!value.empty()) {
    const size_t valid = utf8::find_invalid(value.begin(), value.end()) - value.begin();
    for (const char letter : value.substr(0, valid)) {
      if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
      text += letter == '\n' ? 'n' : letter;
    }
    if (valid < value.size()) text += fmt::format(R"(\\x{:02x})", static_cast<uint8_t>(value[valid]));
    value.remove_prefix(std::min(valid + 1, value.size()));
  }
  return text + '"';
}

}  // namespace taketurns
