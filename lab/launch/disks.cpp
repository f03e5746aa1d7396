#include "launch/disks.h"

#include <fmt/core.h>

#include <algorithm>

#include "workload/files.h"

namespace taketurns {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDiskPrefix = "disk-";

bool is_disk(const fs::directory_entry& entry) {
  const std::string name = entry.path().filename();
  return name.starts_with(kDiskPrefix) &&
         name.find_first_not_of("0123456789-", kDiskPrefix.size()) == std::string::npos;
}

}  // namespace

Disks::Disks(const fs::path& parent, bool rejoins) : root_(parent / "taketurns-disks"), lock_(lock_folder(root_)) {
  if (!std::all_of(fs::directory_iterator(root_), {}, is_disk)) {
    throw Error(ErrorCode::storage, root_.string() + " holds files that no run put there: move them away");
  }
  if (rejoins) return;
  for (const fs::directory_entry& disk : fs::directory_iterator(root_)) fs::remove_all(disk);
}

fs::path Disks::folder_of(WorkerId worker) const { return root_ / fmt::format("{}{}", kDiskPrefix, worker); }

fs::path Disks::copy_of(WorkerId worker, size_t event) const { return folder_of(worker) += fmt::format("-{}", event); }

void Disks::copy(WorkerId worker, size_t event) const {
  const fs::path copy = copy_of(worker, event);
  fs::remove_all(copy);
  make_folder(copy);
  if (!fs::exists(folder_of(worker))) return;
  for (const fs::directory_entry& file : fs::directory_iterator(folder_of(worker))) {
    std::error_code error;
    fs::copy_file(file, copy / file.path().filename(), error);
    // The worker may have renamed it meanwhile.
    if (error && error != std::errc::no_such_file_or_directory) throw fs::filesystem_error("cannot copy", file, error);
  }
}

void Disks::roll_back(WorkerId worker, size_t event) const {
  wipe(worker);
  if (fs::exists(copy_of(worker, event))) fs::rename(copy_of(worker, event), folder_of(worker));
}

void Disks::wipe(WorkerId worker) const { fs::remove_all(folder_of(worker)); }

void Disks::remove_all() const {
  for (const fs::directory_entry& entry : fs::directory_iterator(root_)) {
    if (is_disk(entry)) fs::remove_all(entry);
  }
  std::error_code stays_if_not_empty;
  fs::remove(root_, stays_if_not_empty);
}

}  // namespace taketurns
