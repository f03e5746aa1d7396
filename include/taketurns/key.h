#pragma once

#include <array>
#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>

namespace taketurns {

/// The secret that all the workers of one job share. Whoever lacks it can neither read nor send.
struct Key {
  std::array<std::byte, 32> bytes{};

  static Key generate();
  /// Reads the 64 hexadecimal digits that to_text() writes. Throws Error(invalid_argument).
  static Key from_text(std::string_view text);
  static Key from_file(const std::filesystem::path& path);
  std::string to_text() const;
  /// Returns the key for one purpose, such as one job. It reveals neither this key nor that of any other label.
  Key derive(std::string_view label) const;
};

/// The user's key, and where it was found.
struct UserKey {
  Key key;
  std::filesystem::path file{};  ///< Empty if the key came from TAKETURNS_KEY.
  std::string warning{};         ///< Empty unless the file is open to other users.

  /// Says what to copy or set so that other processes have this key too.
  std::string advice() const;
};

/// Takes the key from the first of these: `named_file`, the file in TAKETURNS_KEY_FILE, the text in TAKETURNS_KEY, and
/// taketurns/key under $XDG_CONFIG_HOME or ~/.config, which is made at first use. If the home cannot hold that file, a
/// private folder in /tmp does. Any number of processes may call this at once. Throws Error(invalid_argument).
UserKey find_user_key(const std::filesystem::path& named_file = {});

}  // namespace taketurns
