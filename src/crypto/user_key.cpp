// Finds the user's key, and makes it at first use.
#include <fcntl.h>
#include <fmt/format.h>
#include <pwd.h>
#include <sys/stat.h>

#include <climits>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <vector>

#include "base/variables.h"
#include "crypto/key_file.h"
#include "taketurns/environment.h"

namespace taketurns {
namespace {

using Path = std::filesystem::path;

constexpr mode_t kGroupAndOthers = S_IRWXG | S_IRWXO;

UserKey found_in(const Path& path, const Key& key) {
  UserKey found{key, std::filesystem::absolute(path)};
  struct stat status {};
  if (stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && (status.st_mode & (S_IROTH | S_IWOTH)) != 0) {
    found.warning = fmt::format("the key file {} is open to other users. Give it mode 600", path.string());
  }
  return found;
}

/// Returns nothing if there is no such file, or if it belongs to anyone but this user, root or `also_trusted`.
std::optional<Key> read_trusted(const Path& path, uid_t also_trusted) {
  struct stat status {};
  const auto is_trusted = [&] {
    return status.st_uid == geteuid() || status.st_uid == 0 || status.st_uid == also_trusted;
  };
  // Whoever owns a symbolic link has chosen the file, so both must be trusted.
  if (lstat(path.c_str(), &status) != 0 || !is_trusted()) return std::nullopt;
  const Descriptor file = open_key_file(path, O_NONBLOCK | O_NOCTTY);
  if (fstat(file.get(), &status) != 0 || !is_trusted()) return std::nullopt;
  return read_key(file, path);
}

/// Puts a new key at `path`, unless one is there or the folder cannot keep it private. The file is whole before it gets
/// its name, and a name is never replaced, so processes that race all end up with one key and need no lock.
void offer_new_key(const Path& path) {
  const std::string text = Key::generate().to_text() + '\n';
  std::string draft = path.string() + ".XXXXXX";
  const Descriptor file(mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return;
  struct stat status {};
  const bool is_ready = fstat(file.get(), &status) == 0 && (status.st_mode & kGroupAndOthers) == 0 &&
                        TEMP_FAILURE_RETRY(write(file.get(), text.data(), text.size())) == std::ssize(text) &&
                        fsync(file.get()) == 0;
  // NFS has only the first of these calls, and file systems without hard links only the second.
  if (is_ready && link(draft.c_str(), path.c_str()) != 0 && errno != EEXIST) {
    renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE);
  }
  unlink(draft.c_str());
}

Path home_folder() {
  if (Path home = variable("HOME"); home.is_absolute()) return home;
  passwd entry{};
  passwd* found = nullptr;
  std::vector<char> texts(1 << 16);
  getpwuid_r(geteuid(), &entry, texts.data(), texts.size(), &found);
  return found != nullptr && found->pw_dir[0] == '/' ? found->pw_dir : "/nonexistent";
}

Path configuration_folder() {
  const Path stated = variable("XDG_CONFIG_HOME");
  return stated.is_absolute() ? (stated / "").parent_path() : home_folder() / ".config";
}

/// Whether only root can have made this folder. A missing home in a place like /tmp can be made by anyone.
bool is_granted_by_root(Path folder) {
  while (folder.has_relative_path()) {
    folder = folder.parent_path();
    struct stat status {};
    if (stat(folder.c_str(), &status) != 0 || status.st_uid != 0 || (status.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
      return false;
    }
  }
  return true;
}

std::optional<UserKey> key_at_home(const Path& configuration) {
  struct stat home {};
  if (stat(configuration.parent_path().c_str(), &home) != 0) return std::nullopt;
  const Path path = configuration / "taketurns" / "key";
  // In a container, or on a network file system, the user's own files may show another owner.
  const uid_t owner = is_granted_by_root(configuration.parent_path()) ? home.st_uid : geteuid();
  std::optional<Key> key = read_trusted(path, owner);
  // Under sudo the home may be another user's, whom root's private folders would lock out.
  if (!key && (geteuid() != 0 || home.st_uid == 0)) {
    mkdir(configuration.c_str(), S_IRWXU);
    mkdir(path.parent_path().c_str(), S_IRWXU);
    offer_new_key(path);
    key = read_trusted(path, owner);
  }
  return key ? std::optional(found_in(path, *key)) : std::nullopt;
}

/// Anyone can take a name in a temporary folder first, so this goes on to the first name that is free or this user's.
std::optional<Path> private_folder_in(const Path& parent) {
  for (int attempt = 0;; ++attempt) {
    const Path folder = parent / fmt::format("taketurns-key-{}-{}", geteuid(), attempt);
    const bool is_new = mkdir(folder.c_str(), S_IRWXU) == 0;
    struct stat status {};
    if (lstat(folder.c_str(), &status) != 0) return std::nullopt;
    if (S_ISDIR(status.st_mode) && status.st_uid == geteuid() && (status.st_mode & kGroupAndOthers) == 0) return folder;
    if (is_new) {  // This file system keeps nothing private.
      rmdir(folder.c_str());
      return std::nullopt;
    }
  }
}

// TMPDIR comes last, because launchers give each rank its own.
std::optional<UserKey> key_of_this_host() {
  for (const Path& parent : {Path("/tmp"), Path("/var/tmp"), Path("/dev/shm"), Path(variable("TMPDIR"))}) {
    const std::optional<Path> folder = parent.is_absolute() ? private_folder_in(parent) : std::nullopt;
    if (!folder) continue;
    const Path path = *folder / "key";
    if (access(path.c_str(), F_OK) != 0) offer_new_key(path);
    if (const std::optional<Key> key = read_trusted(path, geteuid())) return found_in(path, *key);
  }
  return std::nullopt;
}

std::optional<UserKey> key_in_variable(const char* name, const auto& read) {
  const std::string_view text = variable(name);
  if (text.empty()) return std::nullopt;
  return reading(name, [&] { return read(text); });
}

}  // namespace

std::string UserKey::advice() const {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), host.size() - 1);
  if (file.empty()) {
    return fmt::format("Give every process the value that TAKETURNS_KEY has on {}, and unset TAKETURNS_KEY_FILE",
                       host.data());
  }
  return fmt::format(
      "Copy {} from {} over the key file on every other host, with mode 600. Or set TAKETURNS_KEY_FILE to a copy of "
      "it, or TAKETURNS_KEY to its text, for every process",
      file.string(), host.data());
}

UserKey find_user_key(const Path& named_file) {
  warn_of_unknown_variables();
  const auto from_file = [](const Path& path) { return found_in(path, Key::from_file(path)); };
  const auto from_text = [](std::string_view text) { return UserKey{Key::from_text(text)}; };
  if (!named_file.empty()) return from_file(named_file);
  if (auto found = key_in_variable("TAKETURNS_KEY_FILE", from_file)) return *found;
  if (auto found = key_in_variable("TAKETURNS_KEY", from_text)) return *found;
  const Path configuration = configuration_folder();
  if (auto found = key_at_home(configuration)) return *found;
  if (auto found = key_of_this_host()) return *found;
  throw Error(ErrorCode::invalid_argument,
              fmt::format("there is no key, and none can be kept in {} or in a temporary folder. Make one with "
                          "`taketurns keygen` or `openssl rand -hex 32`, and set TAKETURNS_KEY to it, or "
                          "TAKETURNS_KEY_FILE to a file that holds it",
                          configuration.string()));
}

}  // namespace taketurns
