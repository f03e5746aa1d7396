// The workers' state folders, which stand for their disks. All of this throws Error(storage) or a filesystem_error.
#pragma once

#include <filesystem>

#include "runtime/descriptor.h"
#include "scenario/scenario.h"

namespace taketurns {

/// Makes the folder if need be, and keeps other runs out of it for as long as the result lives.
Descriptor claim_folder(const std::filesystem::path& folder);

class Disks {
 public:
  /// They lie in a folder of their own under `parent`. An earlier run's go, unless this host `rejoins` that run.
  Disks(const std::filesystem::path& parent, bool rejoins);

  std::filesystem::path folder_of(WorkerId worker) const;

  /// Copies a disk, which may be in use, for an event to put back.
  void copy(WorkerId worker, size_t event) const;
  /// These two need the worker dead.
  void roll_back(WorkerId worker, size_t event) const;
  void wipe(WorkerId worker) const;

  void remove_all() const;

 private:
  std::filesystem::path copy_of(WorkerId worker, size_t event) const;

  std::filesystem::path root_;
  Descriptor claim_;
};

}  // namespace taketurns
