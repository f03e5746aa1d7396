#pragma once

#include <filesystem>

#include "telemetry/snapshot.h"

namespace taketurns::status {

struct Folder {
  std::vector<telemetry::Snapshot> snapshots;
  std::vector<std::string> skipped;  ///< As in a Report.
  Duration now{};                    ///< By the clock that stamps its files.
};

/// Joins the files of each process that has both groups and the NCCL plugin.
void merge_copies(std::vector<telemetry::Snapshot>& snapshots);

/// Throws Error(system) if the folder cannot be listed.
Folder read_folder(const std::filesystem::path& path);

}  // namespace taketurns::status
