#pragma once

#include <array>
#include <filesystem>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "os/descriptor.h"

namespace taketurns {

/// A locked folder of small files. Its calls block, and throw Error(storage). Threads may use different files at once.
class StateFolder {
 public:
  /// Creates the folder if need be.
  explicit StateFolder(std::filesystem::path path);
  ~StateFolder();

  const std::filesystem::path& path() const { return path_; }
  /// The numbers of the folder's device and inode. The kernel gives them to no other file while a process has the
  /// folder open, even if it has been removed.
  std::array<uint64_t, 2> inode() const;
  /// See Disk::folder().
  uint64_t lasting_name();
  /// Makes the file's present contents durable and returns them; nothing if it is missing.
  std::vector<std::byte> read(const std::string& file);
  /// Creates the file if need be, writes and syncs.
  void write(const std::string& file, size_t offset, std::span<const std::byte> bytes);

 private:
  void lock();
  void take_lock(const Descriptor& target, const std::string& file);
  void sync_folders_once();
  void sync_name(const std::string& file);
  void require(bool succeeded, const char* action, const std::string& file) const;

  const std::filesystem::path path_;
  std::filesystem::path real_path_;
  Descriptor folder_;
  Descriptor lock_;
  std::mutex first_sync_;
  bool folders_are_synced_ = false;
  std::mutex mutex_;
  std::set<std::string> unsynced_names_;  // Files that were created since the folder was last synced.
};

}  // namespace taketurns
