#include "workload/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <array>
#include <fstream>
#include <random>
#include <thread>

namespace taketurns {
namespace {

/// Writes the text and closes the file. After a failure, errno has the cause.
bool fill(FILE* file, std::string_view text) {
  const bool is_whole = text.empty() || std::fwrite(text.data(), text.size(), 1, file) == 1;
  return std::fclose(file) == 0 && is_whole;
}

}  // namespace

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
  // The draft must not be a file that is there already.
  const std::string draft = fmt::format("{}.{:08x}.new", path.string(), std::random_device()());
  FILE* const file = std::fopen(draft.c_str(), "wxe");
  if (file == nullptr) throw errno_error("cannot write " + path.string(), ErrorCode::storage);
  if (fill(file, text) && std::rename(draft.c_str(), path.c_str()) == 0) return;
  const int cause = errno;
  std::remove(draft.c_str());
  throw errno_error("cannot write " + path.string(), ErrorCode::storage, cause);
}

void write_output(const std::filesystem::path& path, std::string_view text) {
  std::error_code ignored;
  const std::filesystem::file_status status = std::filesystem::symlink_status(path, ignored);
  if (!exists(status) || is_regular_file(status)) return write_file(path, text);
  FILE* const file = std::fopen(path.c_str(), "we");
  if (file == nullptr || !fill(file, text)) throw errno_error("cannot write " + path.string(), ErrorCode::storage);
}

void make_folder(const std::filesystem::path& folder) {
  std::error_code error;
  std::filesystem::create_directories(folder, error);
  if (error) throw errno_error("cannot make the folder " + folder.string(), ErrorCode::storage, error.value());
}

Descriptor lock_folder(const std::filesystem::path& folder) {
  make_folder(folder);
  Descriptor lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) throw errno_error("cannot open " + folder.string(), ErrorCode::storage);
  // The processes of a run that was just killed take a moment to go. A file system without locks gives another error.
  constexpr int kTries = 20;
  for (int tries = 1; ::flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK; ++tries) {
    if (tries == kTries) {
      throw Error(ErrorCode::storage, folder.string() + " is in use by another run: each run and host needs its own");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return lock;
}

bool begins_as(const std::filesystem::path& file, std::string_view start) {
  std::string found(start.size(), '\0');
  std::ifstream stream(file, std::ios::binary);
  stream.read(found.data(), std::ssize(found));
  return stream.is_open() && !stream.bad() && start.starts_with(found.substr(0, found.find('\0')));
}

}  // namespace taketurns
