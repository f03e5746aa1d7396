#include "transfer/optional_calls.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <system_error>
#include <utility>

namespace taketurns::transfer {
namespace {

// The C library gives EINVAL where it emulates a call that the kernel lacks, but not the flags.
constexpr int kUnavailable[] = {ENOSYS, EOPNOTSUPP, EINVAL, ENOTTY, ENOLCK, EPERM, EACCES};

struct Notes {
  std::mutex mutex;
  std::set<std::string, std::less<>> calls;
  std::vector<std::string> warnings;
};

Notes& notes() {
  static Notes all;
  return all;
}

}  // namespace

bool note_if_unavailable(std::string_view call, std::string_view effect) {
  const int number = errno;
  if (std::ranges::count(kUnavailable, number) == 0) return false;
  const std::lock_guard lock(notes().mutex);
  if (notes().calls.emplace(call).second) {
    notes().warnings.push_back(
        fmt::format("{} is not available here ({}), so {}", call, std::generic_category().message(number), effect));
  }
  return true;
}

std::vector<std::string> take_warnings_about_calls() {
  const std::lock_guard lock(notes().mutex);
  return std::exchange(notes().warnings, {});
}

}  // namespace taketurns::transfer
