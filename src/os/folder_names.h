#pragma once

#include <dirent.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

namespace taketurns {

/// The names in a folder that begin with `prefix`, or none if it cannot be read. Without memory this throws, whereas
/// libstdc++'s directory_iterator ends the process.
inline std::vector<std::string> names_in_folder(const std::filesystem::path& path, std::string_view prefix) {
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(::opendir(path.c_str()), ::closedir);
  std::vector<std::string> names;
  while (const dirent* entry = folder ? ::readdir(folder.get()) : nullptr) {
    if (std::string_view(entry->d_name).starts_with(prefix)) names.emplace_back(entry->d_name);
  }
  return names;
}

}  // namespace taketurns
