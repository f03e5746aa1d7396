#include "status/folder.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>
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

void merge_copies(std::vector<Snapshot>& snapshots) {
  const auto key_of = [](const Snapshot& file) {
    const telemetry::ProcessIdentity& process = file.process;
    return std::tuple(file.user, process.host, process.network, process.pid, process.job);
  };
  const auto has_groups = [](const Snapshot& file) {
    return std::ranges::any_of(file.endpoints, [](const EndpointActivity& each) { return !each.groups.empty(); });
  };
  std::multimap<decltype(key_of(Snapshot())), Snapshot*> with_groups;
  for (Snapshot& file : snapshots) {
    if (has_groups(file)) with_groups.emplace(key_of(file), &file);
  }
  for (Snapshot& plugin : snapshots) {
    if (has_groups(plugin) || plugin.endpoints.empty()) continue;
    for (auto [entry, end] = with_groups.equal_range(key_of(plugin)); entry != end; ++entry) {
      Snapshot& whole = *entry->second;
      // Containers reuse pids, so the two must have run together.
      const Duration gap = std::max(whole.started, plugin.started) - std::min(whole.written, plugin.written);
      if (whole.is_merged || gap > telemetry::kIdleInterval || whole.process.launched != plugin.process.launched)
        continue;
      whole.is_merged = true;
      whole.started = std::min(whole.started, plugin.started);
      whole.written = std::max(whole.written, plugin.written);
      whole.nic_load.own = whole.nic_load.own + plugin.nic_load.own;
      whole.has_ended &= plugin.has_ended;
      std::ranges::move(plugin.endpoints, std::back_inserter(whole.endpoints));
      std::ranges::move(plugin.outside_waits, std::back_inserter(whole.outside_waits));
      plugin = {.is_merged = true};
      break;
    }
  }
  std::erase_if(snapshots, [](const Snapshot& file) { return file.is_merged && file.endpoints.empty(); });
}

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
  merge_copies(folder.snapshots);
  return folder;
}

}  // namespace taketurns::status
