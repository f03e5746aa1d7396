#pragma once

#include <filesystem>

#include "base/diagnostics.h"
#include "taketurns/key.h"

namespace taketurns {

/// Reads a key, and warns if its file is open to every user of the host.
inline Key read_key_file(const std::filesystem::path& path) {
  using std::filesystem::perms;
  const Key key = Key::from_file(path);
  std::error_code unknown;
  const std::filesystem::file_status status = std::filesystem::status(path, unknown);
  if (is_regular_file(status) && (status.permissions() & (perms::others_read | perms::others_write)) != perms::none) {
    print_diagnostic("warning: the key file {} is open to other users. Give it mode 600\n", path.string());
  }
  return key;
}

}  // namespace taketurns
