#include "telemetry/status_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "os/descriptor.h"
#include "os/folder_names.h"

namespace taketurns::telemetry {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr auto kKeptFor = 24h;

/// A new file, which is removed unless it takes the place of another.
class Draft {
 public:
  // It is always made anew, so a link that another user has left under its name is not followed.
  explicit Draft(std::string path) : path_(std::move(path)) {
    const Duration before = unix_time();
    file_ = ::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
    if (file_ < 0) {
      const Error error = errno_error("cannot make " + path_);
      ::unlink(path_.c_str());
      throw Error(error);
    }
    struct stat status {};
    if (::fstat(file_, &status) != 0) return;
    const Duration stamp = std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec);
    // Stamps lag by up to a tick of the kernel, or by seconds on file systems that keep no fractions.
    const Duration grain = status.st_mtim.tv_nsec == 0 ? 2000ms : 12ms;
    clock_lead_ = stamp - std::clamp(stamp, before - grain, std::max(before, unix_time()));
    if (clock_lead_ < Duration()) clock_lead_ -= grain * 3 / 4;
  }
  Draft(const Draft&) = delete;
  ~Draft() {
    if (file_ >= 0) ::close(file_);
    if (!path_.empty()) ::unlink(path_.c_str());
  }

  Duration clock_lead() const { return clock_lead_; }

  void replace(const std::string& target, std::string_view text) {
    while (!text.empty()) text.remove_prefix(checked(::write(file_, text.data(), text.size()), "cannot write"));
    // A network file system reports a full disk only when a descriptor is closed.
    checked(::close(std::exchange(file_, -1)), "cannot write");
    checked(::rename(path_.c_str(), target.c_str()), "cannot rename");
    path_.clear();
  }

 private:
  std::string path_;
  int file_ = -1;
  Duration clock_lead_{};
};

/// Whether a file's stem has the form taketurns-HOST-PID-INSTANCE.
bool is_process_name(std::string_view stem) {
  const std::string_view instance = stem.substr(stem.rfind('-') + 1);
  return std::ranges::count(stem, '-') == 3 && instance.size() == 8 &&
         instance.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

/// The name is random, since another user who could foresee it could take it first.
std::string draft_path(const fs::path& folder, std::string_view host_prefix) {
  return folder / fmt::format("{}0-{:08x}.tmp", host_prefix, std::random_device()());
}

std::string for_file_name(std::string text) {
  for (char& letter : text) {
    const bool is_plain = (letter >= '0' && letter <= '9') || ((letter | 0x20) >= 'a' && (letter | 0x20) <= 'z');
    if (!is_plain) letter = '_';
  }
  return text;
}

}  // namespace

StatusFiles::StatusFiles(fs::path folder, const ProcessIdentity& process)
    : folder_(std::move(folder)),
      host_prefix_(fmt::format("{}{}-", kFilePrefix, for_file_name(process.host))),
      stem_(folder_ / fmt::format("{}{}-{:08x}", host_prefix_, process.pid, process.instance)) {}

void StatusFiles::write(Snapshot& snapshot) const {
  std::error_code shown_by_the_draft;
  fs::create_directories(folder_, shown_by_the_draft);
  Draft json(draft_path(folder_, host_prefix_));
  snapshot.written = unix_time();
  snapshot.folder_clock_lead = json.clock_lead();
  json.replace(stem_ + ".json", to_json(snapshot));
  Draft(draft_path(folder_, host_prefix_)).replace(stem_ + ".prom", to_textfile(snapshot));
}

// Ages are measured from this process's own file, so a wrong clock removes nothing.
void StatusFiles::sweep(bool of_all_hosts) const {
  const fs::file_time_type now = fs::last_write_time(stem_ + ".json");
  for (const std::string& name : names_in_folder(folder_, of_all_hosts ? kFilePrefix : host_prefix_)) {
    const fs::path path = folder_ / name;
    const fs::path kind = path.extension();
    if (kind != ".json" && kind != ".prom" && kind != ".tmp") continue;
    if (!is_process_name(path.stem().native())) continue;
    std::error_code error;
    if (const auto written = fs::last_write_time(path, error); !error && now - written > kKeptFor)
      ::unlink(path.c_str());
  }
}

Duration folder_clock_lead(const fs::path& folder) {
  return Draft(draft_path(folder, fmt::format("{}clock-", kFilePrefix))).clock_lead();
}

}  // namespace taketurns::telemetry
