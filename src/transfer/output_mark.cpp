#include "transfer/output_mark.h"

#include <fmt/format.h>
#include <sys/xattr.h>

#include "transfer/disk_watchdog.h"
#include "transfer/name.h"
#include "transfer/optional_calls.h"

namespace taketurns::transfer {
namespace {

constexpr char kAttribute[] = "user.taketurns.unfinished";

// This takes the permission to write, whatever the descriptor allows. So the owner of a file that has been made
// read-only since it was opened has that permission back for a moment.
bool remove_attribute(int descriptor) {
  if (::fremovexattr(descriptor, kAttribute) == 0) return true;
  struct stat status {};
  if (errno != EACCES || ::fstat(descriptor, &status) != 0 || ::fchmod(descriptor, status.st_mode | S_IWUSR) != 0) {
    return false;
  }
  const bool is_removed = ::fremovexattr(descriptor, kAttribute) == 0;
  return ::fchmod(descriptor, status.st_mode) == 0 && is_removed;
}

}  // namespace

OutputMark::OutputMark(const File& output) : file_(output.reopened()) {
  const DiskCall call("examine", file_.name());
  if (::fgetxattr(file_.descriptor(), kAttribute, &token_, sizeof token_) != sizeof token_) token_ = 0;
}

uint64_t OutputMark::renew() {
  remove();
  const uint64_t token = random_id();
  const DiskCall call("mark", file_.name());
  if (::fsetxattr(file_.descriptor(), kAttribute, &token, sizeof token, 0) != 0) {
    note_if_unavailable("fsetxattr", "after a power cut you may be asked to shorten the output");
    return 0;
  }
  sync();
  return token_ = token;
}

void OutputMark::remove() {
  if (token_ == 0) return;
  const DiskCall call("unmark", file_.name());
  const uint64_t none = 0;
  const auto clear = [&] {
    return note_if_unavailable("fremovexattr", "the output keeps an empty attribute") &&
           ::fsetxattr(file_.descriptor(), kAttribute, &none, sizeof none, 0) == 0;
  };
  if (!remove_attribute(file_.descriptor()) && errno != ENODATA && !clear()) {
    throw errno_error(fmt::format("cannot remove the attribute {} of {}", kAttribute, file_.name()),
                      ErrorCode::storage);
  }
  sync();
  token_ = 0;
}

// fdatasync() need not save an attribute.
void OutputMark::sync() const {
  if (::fsync(file_.descriptor()) != 0) throw errno_error("cannot sync " + file_.name(), ErrorCode::storage);
}

}  // namespace taketurns::transfer
