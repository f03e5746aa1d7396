#include "disk/attempt_files.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "os/descriptor.h"

namespace taketurns {
namespace {

/// One end's folder. Opening it makes a network file system ask its server, and so drop what it has cached of it.
class AttemptFiles {
 public:
  explicit AttemptFiles(std::filesystem::path path)
      : path_(std::move(path)), folder_(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
    require(static_cast<bool>(folder_));
  }

  bool has(uint32_t attempt) const {
    const bool is_there = faccessat(folder_.get(), std::to_string(attempt).c_str(), F_OK, 0) == 0;
    require(is_there || errno == ENOENT);
    return is_there;
  }
  uint32_t count() const {
    uint32_t count = 0;
    for (uint32_t step = 1 << 24; step > 0; step /= 2) count += has(count + step - 1) ? step : 0;
    return count;
  }
  /// Of two processes that try one number, only one gets it.
  uint32_t take() const {
    for (uint32_t attempt = count();; ++attempt) {
      const Descriptor file(
          openat(folder_.get(), std::to_string(attempt).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
      require(file ? sync_folder(folder_) && sync_folder(Descriptor(openat(folder_.get(), "..", O_RDONLY | O_CLOEXEC)))
                   : errno == EEXIST);
      if (file) return attempt;
    }
  }
  void require(bool succeeded) const {
    const int number = errno;
    if (!succeeded)
      throw errno_error(fmt::format("cannot use the attempts in {}", path_.string()), ErrorCode::storage, number);
  }

 private:
  const std::filesystem::path path_;
  const Descriptor folder_;
};

}  // namespace

// The folder above is not created, since each host would make its own if the shared file system were not mounted.
SharedFolders::Attempts take_attempt_in(const std::filesystem::path& own, const std::filesystem::path& peer) {
  for (const std::filesystem::path& folder : {own, peer}) std::filesystem::create_directory(folder);
  const uint32_t attempt = AttemptFiles(own).take();
  return {attempt, std::max(AttemptFiles(peer).count(), uint32_t{1}) - 1};
}

void require_latest_attempt(const std::filesystem::path& own, uint32_t attempt) {
  const AttemptFiles files(own);
  if (files.has(attempt + 1)) throw Error(ErrorCode::fenced, "a later attempt of this end has been opened");
  files.require(files.has(attempt));
}

}  // namespace taketurns
