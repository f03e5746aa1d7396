#include "disk/uncached_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>

#include "os/descriptor.h"

namespace taketurns {
namespace {

constexpr size_t kBlockSize = 4096;

Error unusable(const std::string& path, int number) {
  return errno_error(fmt::format("cannot use the attempts in {}", path), ErrorCode::storage, number);
}

void check(bool succeeded, const std::string& path) {
  if (!succeeded) throw unusable(path, errno);
}

// A network file system reports a file that another host has removed as stale.
bool is_missing() { return errno == ENOENT || errno == ESTALE; }

Descriptor open_shared_folder(const std::string& path) {
  Descriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  check(static_cast<bool>(folder), path);
  return folder;
}

// Some file systems have no modes to change.
void inherit_modes(const Descriptor& target, const Descriptor& above, mode_t modes) {
  struct stat own {};
  struct stat model {};
  if (fstat(target.get(), &own) == 0 && fstat(above.get(), &model) == 0 && (model.st_mode & modes & ~own.st_mode) != 0)
    fchmod(target.get(), (own.st_mode & ALLPERMS) | (model.st_mode & modes));
}

void write_and_sync(const Descriptor& target, size_t offset, std::string_view text, const std::string& file) {
  errno = ENOSPC;  // A short write sets none.
  check(pwrite(target.get(), text.data(), text.size(), offset) == std::ssize(text) && fdatasync(target.get()) == 0,
        file);
}

}  // namespace

// The folder above is not created, since each host would make its own if the shared file system were not mounted.
void UncachedFiles::make_folder(const std::string& folder) {
  check(mkdir(folder.c_str(), ACCESSPERMS) == 0 || errno == EEXIST, folder);
  const Descriptor above = open_shared_folder(std::filesystem::path(folder).parent_path());
  inherit_modes(open_shared_folder(folder), above, 0555);
  check(sync_folder(above), folder);
}

std::vector<std::string> UncachedFiles::list(const std::string& folder) {
  std::vector<std::string> names;
  std::error_code problem;
  for (std::filesystem::directory_iterator entry(folder, problem), end; entry != end; entry.increment(problem))
    names.push_back(entry->path().filename());
  if (problem && problem != std::errc::no_such_file_or_directory) throw unusable(folder, problem.value());
  return names;
}

bool UncachedFiles::create(const std::string& file, std::string_view text) {
  const Descriptor target(open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, DEFFILEMODE));
  if (!target && errno == EEXIST) return false;
  check(static_cast<bool>(target), file);
  const Descriptor folder = open_shared_folder(std::filesystem::path(file).parent_path());
  inherit_modes(target, folder, 0444);
  write_and_sync(target, 0, text, file);
  check(sync_folder(folder), file);
  return true;
}

// A file system that refuses O_DIRECT is asked to drop its cache instead.
std::optional<std::string> UncachedFiles::read(const std::string& file) {
  alignas(kBlockSize) std::array<char, kBlockSize> block;
  ssize_t length = -1;
  for (const int direct : {O_DIRECT, 0}) {
    const Descriptor source(open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC | direct));
    if (source && direct == 0) posix_fadvise(source.get(), 0, 0, POSIX_FADV_DONTNEED);
    if (source) length = pread(source.get(), block.data(), block.size(), 0);
    if (length >= 0) break;
    if (is_missing()) return std::nullopt;
    check(errno == EINVAL && direct != 0, file);
  }
  return std::string(block.data(), length);
}

void UncachedFiles::overwrite(const std::string& file, size_t offset, std::string_view text) {
  const Descriptor target(open(file.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
  if (!target && is_missing()) return;
  check(static_cast<bool>(target), file);
  write_and_sync(target, offset, text, file);
}

}  // namespace taketurns
