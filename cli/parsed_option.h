#pragma once

#include <CLI/CLI.hpp>

#include "taketurns/error.h"

namespace taketurns {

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
