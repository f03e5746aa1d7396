// Threads that poll read these files again and again, so nothing here allocates unless a name or a file is very long.
#include "os/cpu_quota.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "os/descriptor.h"

namespace taketurns {
namespace {

/// Returns the text before the first separator, and leaves what follows it.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view taken = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(taken.size() + 1, text.size()));
  return taken;
}

/// It is empty if the file cannot be read.
class SmallFile {
 public:
  SmallFile(std::string_view folder, std::string_view name) {
    fmt::format_to(std::back_inserter(text_), "{}/{}{}", folder, name, '\0');
    const Descriptor file(::open(text_.data(), O_RDONLY | O_CLOEXEC));
    text_.clear();
    std::array<char, 256> part{};
    for (ssize_t size = 0; file && (size = ::read(file.get(), part.data(), part.size())) > 0;)
      text_.append(part.data(), part.data() + size);
  }

  std::string_view text() const { return {text_.data(), text_.size()}; }

 private:
  fmt::basic_memory_buffer<char, 1024> text_;
};

bool limits_processors(std::string_view controllers) {
  while (!controllers.empty()) {
    if (take_until(controllers, ',') == "cpu") return true;
  }
  return false;
}

void each_own_group(const std::filesystem::path& root, const auto& visit) {
  const SmallFile groups(root.native(), "proc/self/cgroup");
  for (std::string_view lines = groups.text(); !lines.empty();) {
    std::string_view path = take_until(lines, '\n');
    take_until(path, ':');
    const std::string_view controllers = take_until(path, ':');
    if (!controllers.empty() && !limits_processors(controllers)) continue;
    // A container may see its own group at the mount point, whatever the path says, so the walk goes on to there.
    for (;; path = path.substr(0, path.rfind('/'))) {
      fmt::memory_buffer folder;
      fmt::format_to(std::back_inserter(folder), "{}/sys/fs/cgroup{}{}", root.native(),
                     controllers.empty() ? "" : "/cpu", path);
      visit(std::string_view(folder.data(), folder.size()));
      if (!path.starts_with('/')) break;
    }
  }
}

int64_t number_in(std::string_view text) { return parse_number<int64_t>(trimmed(text)).value_or(0); }

// Version 2 of control groups keeps both numbers in one file. No limit reads as "max" there, and as -1 in version 1.
std::optional<double> quota_of(std::string_view group) {
  const SmallFile both(group, "cpu.max");
  std::string_view text = both.text();
  int64_t quota = number_in(take_until(text, ' '));
  int64_t period = number_in(text);
  if (both.text().empty()) quota = number_in(SmallFile(group, "cpu.cfs_quota_us").text());
  if (both.text().empty()) period = number_in(SmallFile(group, "cpu.cfs_period_us").text());
  if (quota <= 0 || period <= 0) return std::nullopt;
  return static_cast<double>(quota) / static_cast<double>(period);
}

}  // namespace

std::optional<double> cpu_quota(const std::filesystem::path& root) {
  std::optional<double> tightest;
  each_own_group(root, [&](std::string_view group) {
    if (const auto quota = quota_of(group)) tightest = std::min(*quota, tightest.value_or(*quota));
  });
  return tightest;
}

uint64_t times_throttled(const std::filesystem::path& root) {
  uint64_t total = 0;
  each_own_group(root, [&](std::string_view group) {
    const SmallFile counts(group, "cpu.stat");
    for (std::string_view lines = counts.text(); !lines.empty();) {
      std::string_view line = take_until(lines, '\n');
      if (take_until(line, ' ') == "nr_throttled") total += number_in(line);
    }
  });
  return total;
}

}  // namespace taketurns
