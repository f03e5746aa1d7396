#include "transfer/source_file.h"

#include <fmt/format.h>

#include <thread>

#include "transfer/file_digest.h"

namespace taketurns::transfer {

SourceFile::SourceFile(const std::filesystem::path& path, bool has_no_other_writers)
    : file_(File::open_to_read(path)), lease_(file_, has_no_other_writers), opened_as_(file_.stamp()) {
  if (!has_no_other_writers) file_.require_sight_of_other_hosts();
  require_stated_length();
}

void SourceFile::confirm(const Cursor& place, DigestKind kind) {
  const auto refuse = [&](const std::string& difference) {
    return Error(ErrorCode::diverged,
                 fmt::format("{} is not the file that this transfer began with: {}. To send it, use a new name "
                             "and a new output file",
                             file_.name(), difference));
  };
  if (size() < place.bytes || (place.ended && size() != place.bytes)) {
    throw refuse(fmt::format("it has {} bytes, and {} were delivered", size(), place.bytes));
  }
  if (place.bytes < place_.bytes) place_ = {};
  place_.digest = digest_range(file_, DigestKind::fingerprint, place_.digest, place_.bytes, place.bytes);
  place_.bytes = place.bytes;
  const uint64_t digest =
      kind == DigestKind::fingerprint ? place_.digest : digest_range(file_, kind, 0, 0, place.bytes);
  require_unchanged();
  require_no_writer();
  if (digest != place.digest) throw refuse(fmt::format("its first {} bytes differ from those delivered", place.bytes));
}

void SourceFile::read(std::span<std::byte> bytes) {
  file_.read(place_.bytes, bytes);
  require_same_stamp();
  place_.bytes += bytes.size();
  place_.digest = extend_digest(DigestKind::fingerprint, place_.digest, bytes);
}

// No stamp shows every write, so the file is read again. If that gives the same digest, it held these bytes meanwhile.
void SourceFile::confirm_end() {
  const auto compare = [&] {
    if (digest_range(file_, DigestKind::fingerprint, 0, 0, size()) != place_.digest) fail_as_changed();
  };
  if (!file_.read_at_rest(compare)) fail_as_changed();
  require_unchanged();
  require_stated_length();
  require_no_writer();
}

void SourceFile::require_no_writer() {
  if (!lease_.has_kept_writers_out()) fail_as_changed("was opened for writing");
}

// The files of /proc and /sys, and some of FUSE, make up their contents at each read and state a size of 0 or a page.
void SourceFile::require_stated_length() const {
  const bool longer = file_.has_byte_at(size());
  if (!longer && (size() == 0 || file_.has_byte_at(size() - 1))) return;
  require_unchanged();
  throw Error(ErrorCode::storage, fmt::format("{} states a size of {} bytes but holds {}. Copy it to an ordinary file, "
                                              "and send that",
                                              file_.name(), size(), longer ? "more" : "fewer"));
}

void SourceFile::require_unchanged() const {
  file_.revalidate();
  require_same_stamp();
}

// A receiver that confirms this file moves its time during each write: see File::rewrite().
void SourceFile::require_same_stamp() const {
  using namespace std::chrono_literals;
  const auto deadline = std::chrono::steady_clock::now() + 1s;
  for (File::Stamp stamp = file_.stamp(); stamp != opened_as_; stamp = file_.stamp()) {
    if (stamp.size != size() || std::chrono::steady_clock::now() > deadline) fail_as_changed();
    std::this_thread::sleep_for(1ms);
  }
  if (!file_.is_still_at_its_path() && !file_.was_only_renamed()) fail_as_changed();
}

void SourceFile::fail_as_changed(std::string_view how) const {
  throw Error(ErrorCode::diverged, fmt::format("{} {} while it was being sent. Run again to resume, if the part "
                                               "already delivered is as it was",
                                               file_.name(), how));
}

}  // namespace taketurns::transfer
