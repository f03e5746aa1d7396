// Reading the environment.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "taketurns/error.h"

namespace taketurns {

/// The variable's value without the blanks around it. It is empty if the variable is unset.
std::string_view variable(const char* name);
/// Reads a whole number that is not negative, or throws Error(invalid_argument).
int parse_count(std::string_view text);
/// All the variables that taketurns/environment.h or a key's choice depends on, as NAME=VALUE.
std::set<std::string> job_variables();

/// Returns what `read` does, and puts the name of the source before the message of its Error.
auto reading(std::string_view source, const auto& read) {
  try {
    return read();
  } catch (const Error& error) {
    throw Error(error.code(), std::string(source) + ": " + error.what());
  }
}

}  // namespace taketurns
