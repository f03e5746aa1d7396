#pragma once

#include <CLI/CLI.hpp>

#include <charconv>

#include "taketurns/error.h"

namespace taketurns {

/// The transform for every option that takes a whole number. CLI11 would read "010" as octal, and let "-1" and larger
/// numbers wrap.
inline CLI::Validator decimal() {
  const auto rewrite = [](std::string& text) {
    uint64_t number = 0;
    const auto [stop, problem] = std::from_chars(text.data(), text.data() + text.size(), number);
    if (problem != std::errc() || stop != text.data() + text.size()) {
      return "it must be a whole number in decimal digits, of at most " + std::to_string(UINT64_MAX);
    }
    text = std::to_string(number);
    return std::string();
  };
  return {rewrite, ""};
}

/// Adds an option whose text `parse` turns into `value`.
template <typename Value, typename Parse>
CLI::Option* add_parsed(CLI::App& command, const std::string& name, Value& value, Parse parse, const std::string& type,
                        const std::string& description) {
  const auto read = [&value, parse, name](const std::string& text) {
    try {
      value = parse(text);
    } catch (const Error& error) {
      throw CLI::ValidationError(name, error.what());
    }
  };
  return command.add_option_function<std::string>(name, read, description)->type_name(type);
}

}  // namespace taketurns
