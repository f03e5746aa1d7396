#include "workload/files.h"

#include <array>
#include <fstream>

#include "runtime/descriptor.h"

namespace taketurns {

std::string read_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw errno_error("cannot read " + path.string(), ErrorCode::storage);
  std::string text;
  std::array<char, 16384> block{};
  while (file) text.append(block.data(), file.read(block.data(), block.size()).gcount());
  if (file.bad()) throw errno_error("cannot read " + path.string(), ErrorCode::storage);
  return text;
}

void write_file(const std::filesystem::path& path, std::string_view text) {
  if (path.has_parent_path()) make_folder(path.parent_path());
  const std::string draft = path.string() + ".new";
  std::ofstream file(draft, std::ios::binary);
  file << text;
  file.close();
  if (!file || std::rename(draft.c_str(), path.c_str()) != 0) {
    throw errno_error("cannot write " + path.string(), ErrorCode::storage);
  }
}

void make_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) throw errno_error("cannot make the folder " + folder.string(), ErrorCode::storage, error.value());
}

}  // namespace taketurns
