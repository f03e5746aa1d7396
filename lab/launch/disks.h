// The workers' state folders, which stand for their disks. All of this throws Error(storage) or a filesystem_error.
#pragma once

#include <filesystem>

#include "os/descriptor.h"
#include "scenario/scenario.h"

namespace taketurns {

class Disks {
 public:
  /// The disks are kept in their own folder under `parent`. Those of an earlier run are deleted, unless this host
  /// `rejoins` that run.
  Disks(const std::filesystem::path& parent, bool rejoins);

  std::filesystem::path folder_of(WorkerId worker) const;

  /// Copies a disk, which may be in use, for an event to put back.
  void copy(WorkerId worker, size_t event) const;
  /// The worker must be dead for these two.
  void roll_back(WorkerId worker, size_t event) const;
  void wipe(WorkerId worker) const;

  void remove_all() const;

 private:
  std::filesystem::path copy_of(WorkerId worker, size_t event) const;

  std::filesystem::path root_;
  Descriptor lock_;
};

}  // namespace taketurns
