#pragma once

#include <filesystem>

#include "base/diagnostics.h"
#include "taketurns/key.h"

namespace taketurns {

/// Returns the key in the file that --key names, or the user's if the path is empty. Warns if others can read it.
inline UserKey read_user_key(const std::filesystem::path& path) {
  UserKey found = find_user_key(path);
  if (!found.warning.empty()) print_diagnostic("warning: {}\n", found.warning);
  return found;
}

/// For the value of --key, where an empty path is a mistake.
inline Key read_key_file(const std::filesystem::path& path) {
  return path.empty() ? Key::from_file(path) : read_user_key(path).key;
}

}  // namespace taketurns
