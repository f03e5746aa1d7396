// Finds the user's key, and makes it at first use.
#include <fcntl.h>
#include <fmt/format.h>
#include <pwd.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <climits>
#include <cstdio>
#include <cstdlib>
#include <list>
#include <optional>
#include <set>
#include <vector>

#include "base/variables.h"
#include "crypto/key_file.h"
#include "os/folder_names.h"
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

bool is_trusted(const struct stat& status, uid_t also_trusted) {
  return status.st_uid == geteuid() || status.st_uid == 0 || status.st_uid == also_trusted;
}

/// Whether it exists, and belongs to this user, root or `also_trusted`. A symbolic link is not followed.
bool is_trusted(const Path& path, uid_t also_trusted) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 && is_trusted(status, also_trusted);
}

/// Returns nothing if there is no such file, or if it is not trusted.
std::optional<Key> read_trusted(const Path& path, uid_t also_trusted) {
  // Whoever owns a symbolic link has chosen the file, so both must be trusted.
  if (!is_trusted(path, also_trusted)) return std::nullopt;
  const Descriptor file = open_key_file(path, O_NONBLOCK | O_NOCTTY);
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || !is_trusted(status, also_trusted)) return std::nullopt;
  return read_key(file, path);
}

/// Puts the key at `path`, unless one is there or the folder cannot keep it private. The file is whole before it gets
/// its name, and a name is never replaced, so processes that race all end up with one key and need no lock.
void offer_key(const Path& path, const Key& key) {
  const std::string text = key.to_text() + '\n';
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

// TMPDIR comes last, because launchers give each rank its own.
std::vector<Path> temporary_folders() {
  std::vector<Path> folders{"/tmp", "/var/tmp", "/dev/shm"};
  if (const Path stated = variable("TMPDIR"); stated.is_absolute()) folders.push_back(stated);
  return folders;
}

std::string private_prefix() { return fmt::format("taketurns-key-{}-", geteuid()); }

bool is_private_folder(const struct stat& status) {
  return S_ISDIR(status.st_mode) && status.st_uid == geteuid() && (status.st_mode & kGroupAndOthers) == 0;
}

/// Other users can take and release names at will, so this user's folders are found by listing.
std::set<Path> private_folders_in(const Path& parent) {
  std::set<Path> folders;
  for (const std::string& name : names_in_folder(parent, private_prefix())) {
    struct stat status {};
    if (lstat((parent / name).c_str(), &status) == 0 && is_private_folder(status)) folders.insert(parent / name);
  }
  return folders;
}

/// Takes the first name that is free or this user's.
std::optional<Path> make_private_folder_in(const Path& parent) {
  for (int attempt = 0;; ++attempt) {
    Path folder = parent / fmt::format("{}{}", private_prefix(), attempt);
    const bool is_new = mkdir(folder.c_str(), S_IRWXU) == 0;
    const bool was_taken = !is_new && errno == EEXIST;
    struct stat status {};
    if (lstat(folder.c_str(), &status) == 0 && is_private_folder(status)) return folder;
    if (is_new) rmdir(folder.c_str());  // This file system keeps nothing private.
    if (!was_taken) return std::nullopt;
  }
}

std::optional<UserKey> first_key_in(const std::set<Path>& folders) {
  for (const Path& folder : folders) {
    if (const std::optional<Key> key = read_trusted(folder / "key", geteuid())) return found_in(folder / "key", *key);
  }
  return std::nullopt;
}

std::optional<UserKey> find_key_of_this_host() {
  for (const Path& parent : temporary_folders()) {
    if (std::optional<UserKey> found = first_key_in(private_folders_in(parent))) return found;
  }
  return std::nullopt;
}

class FolderLock {
 public:
  explicit FolderLock(const Path& path) : folder_(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
    TEMP_FAILURE_RETRY(flock(folder_.get(), LOCK_EX));
  }
  ~FolderLock() { flock(folder_.get(), LOCK_UN); }  // A forked child may have the descriptor too.

 private:
  const Descriptor folder_;
};

// Processes that race may make different folders. The later one lists both, so the two share a lock.
std::optional<UserKey> make_key_of_this_host() {
  for (const Path& parent : temporary_folders()) {
    const std::optional<Path> own = make_private_folder_in(parent);
    if (!own) continue;
    const std::set<Path> all = private_folders_in(parent);
    const std::list<FolderLock> locks(all.begin(), all.end());
    if (std::optional<UserKey> found = find_key_of_this_host()) return found;
    offer_key(*own / "key", Key::generate());
    if (std::optional<UserKey> found = first_key_in({*own})) return found;
  }
  return std::nullopt;
}

/// An empty file beside the host's key, which says that this key has been used in place of that home's.
Path stand_in_note(const Path& folder, const Path& configuration) {
  return folder / ("for-" + Key{}.derive(configuration.native()).to_text());
}

std::set<Path> folders_that_stand_in_for(const Path& configuration) {
  std::set<Path> folders;
  for (const Path& parent : temporary_folders()) {
    for (const Path& folder : private_folders_in(parent)) {
      if (access(stand_in_note(folder, configuration).c_str(), F_OK) == 0) folders.insert(folder);
    }
  }
  return folders;
}

std::optional<UserKey> key_at_home(const Path& configuration) {
  struct stat home {};
  if (stat(configuration.parent_path().c_str(), &home) != 0) return std::nullopt;
  const Path path = configuration / "taketurns" / "key";
  // In a container, or on a network file system, the user's own files may show another owner.
  const uid_t owner = is_granted_by_root(configuration.parent_path()) ? home.st_uid : geteuid();
  // Under sudo the home may be another user's, whom root's private folders would lock out.
  const bool may_create = geteuid() != 0 || home.st_uid == 0;
  for (const Path& folder : {configuration, path.parent_path()}) {
    if (may_create) mkdir(folder.c_str(), S_IRWXU);
    // In a home such as /tmp, anyone can have made the folder, and could then remove the key.
    if ((home.st_mode & S_IWOTH) != 0 && !is_trusted(folder, owner)) return std::nullopt;
  }
  const std::set<Path> stand_ins = folders_that_stand_in_for(configuration);
  std::optional<Key> key = read_trusted(path, owner);
  if (!key && may_create) {
    // Processes may be running with the host's key, and other hosts may have copies of it. So the home takes it over.
    const std::optional<UserKey> of_host = first_key_in(stand_ins);
    offer_key(path, of_host ? of_host->key : Key::generate());
    key = read_trusted(path, owner);
  }
  if (!key) return std::nullopt;
  // From now on, removing the home's key gives a new one.
  for (const Path& folder : stand_ins) unlink(stand_in_note(folder, configuration).c_str());
  return found_in(path, *key);
}

std::optional<UserKey> key_in_place_of_home(const Path& configuration) {
  std::optional<UserKey> found = find_key_of_this_host();
  if (!found) found = make_key_of_this_host();
  if (!found) return std::nullopt;
  const Descriptor note(open(stand_in_note(found->file.parent_path(), configuration).c_str(),
                             O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  return key_at_home(configuration).value_or(*found);  // Another process may have made that before the note was there.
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
  if (auto found = key_in_place_of_home(configuration)) return *found;
  throw Error(ErrorCode::invalid_argument,
              fmt::format("there is no key, and none can be kept in {} or in a temporary folder. Make one with "
                          "`taketurns keygen` or `openssl rand -hex 32`, and set TAKETURNS_KEY to it, or "
                          "TAKETURNS_KEY_FILE to a file that holds it",
                          configuration.string()));
}

}  // namespace taketurns
