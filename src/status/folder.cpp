#include "status/folder.h"

#include "os/descriptor.h"

namespace taketurns::status {

std::vector<std::filesystem::path> status_files(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> files;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with("taketurns-") && name.ends_with(".json")) files.push_back(entry);
  }
  if (error) throw errno_error("cannot read the folder " + folder.string(), ErrorCode::system, error.value());
  return files;
}

}  // namespace taketurns::status
