#include "status/folder.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <set>

#include "base/despite_exceptions.h"
#include "os/descriptor.h"
#include "status/cluster.h"
#include "telemetry/status_files.h"

namespace taketurns::status {
namespace {

constexpr off_t kMaxFileSize = 32 << 20;

// A link is not followed, since its maker could pass off another user's file under that user's name.
telemetry::Snapshot read_file(const std::filesystem::path& path) {
  const Descriptor file(
      checked(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC), "it cannot be opened"));
  struct stat status {};
  checked(::fstat(file.get(), &status), "it cannot be read");
  if (!S_ISREG(status.st_mode) || status.st_size > kMaxFileSize)
    throw Error(ErrorCode::invalid_argument, "it is not a regular file of at most 32 MiB");
  std::string text(status.st_size, '\0');
  text.resize(checked(::read(file.get(), text.data(), text.size()), "it cannot be read"));
  telemetry::Snapshot snapshot = telemetry::parse_snapshot(text);
  snapshot.user = status.st_uid;
  return snapshot;
}

}  // namespace

Folder read_folder(const std::filesystem::path& path) {
  Folder folder{.now = telemetry::unix_time()};
  // This host's clock has to do if the folder is read-only.
  despite_exceptions([&] { folder.now += telemetry::folder_clock_lead(path); });
  std::set<std::string> names;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(telemetry::kFilePrefix) && name.ends_with(".json")) names.insert(name);
  }
  if (error) throw errno_error("cannot read the folder " + printable(path.string()), ErrorCode::system, error.value());
  for (const std::string& name : names) {
    try {
      folder.snapshots.push_back(read_file(path / name));
    } catch (const Error& cause) {
      folder.skipped.push_back(printable(name) + ": " + cause.what());
    }
  }
  return folder;
}

}  // namespace taketurns::status
