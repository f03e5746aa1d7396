#include "transfer/output_claim.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/despite_exceptions.h"
#include "durable/digest.h"
#include "transfer/disk_watchdog.h"

namespace taketurns::transfer {
namespace {

constexpr size_t kInodeField = 2;  // Their places in a record.
constexpr size_t kBootField = 9;

// The first trait is the only one that the records of releases 0.1 and 0.2 have.
std::vector<std::string> traits_of(const File& output, const std::filesystem::path& state_folder) {
  const DiskCall call("examine", output.name());
  const std::filesystem::path path = std::filesystem::weakly_canonical(output.name());
  return {fmt::format("{} {}", output.inode(), path.string()), fmt::format("inode {}", output.inode()),
          "path " + path.string(), "relative " + std::filesystem::relative(path, state_folder).string()};
}

}  // namespace

OutputClaim::OutputClaim(const File& output, const std::filesystem::path& path)
    : traits_(traits_of(output, path.parent_path())), mark_(output), file_(open(path)), start_(start_in(file_)) {
  const uint64_t offset = (1 + traits_.size()) * sizeof(uint64_t);
  if (!start_ || file_.stamp().size < offset + sizeof(uint64_t)) return;
  std::array<uint64_t, 5> rest{};
  const std::span bytes = std::as_writable_bytes(std::span(rest));
  file_.read(offset, bytes.first(std::min<uint64_t>(bytes.size(), file_.stamp().size - offset)));
  acknowledged_ = rest[0];
  write_ = {rest[1], rest[2]};
  token_ = rest[3];
  sound_in_boot_ = rest[4];
  if (has_lost_its_mark()) drop();
}

// A copy may lack the mark for no reason, but the very file loses it only when some transfer ends the claim.
bool OutputClaim::has_lost_its_mark() const {
  if (token_ == 0 || is_marked()) return false;
  uint64_t saved = 0;
  file_.read(kInodeField * sizeof saved, std::as_writable_bytes(std::span(&saved, 1)));
  return mark_.token() != 0 || saved == record_for(*start_)[kInodeField];
}

// Release 0.1 calls this file "output". It is renamed only if it holds a valid record, since it may be the user's.
File OutputClaim::open(const std::filesystem::path& path) const {
  const std::filesystem::path older = path.parent_path() / "output";
  const DiskCall call("examine", path.native());
  std::error_code missing;
  if (!std::filesystem::exists(path, missing) &&
      std::filesystem::file_size(older, missing) <= (6 + traits_.size()) * sizeof(uint64_t) &&
      start_in(File::open_to_read(older))) {
    std::filesystem::rename(older, path);
  }
  return File::open_private(path);
}

OutputClaim::Record OutputClaim::record_for(uint64_t start) const {
  Record record{start};
  for (const std::string& trait : traits_) record.push_back(crc_of(fmt::format("{} {}", start, trait)));
  return record;
}

std::optional<uint64_t> OutputClaim::start_in(const File& file) const {
  Record saved(std::min<uint64_t>(file.stamp().size / sizeof(uint64_t), 1 + traits_.size()));
  if (saved.empty()) return std::nullopt;
  file.read(0, std::as_writable_bytes(std::span(saved)));
  const Record present = record_for(saved.front());
  for (size_t trait = 1; trait < saved.size(); ++trait) {
    if (saved[trait] == present[trait]) return saved.front();
  }
  return std::nullopt;
}

void OutputClaim::save(uint64_t start, Write write, bool is_sound) {
  if (is_sound) sound_in_boot_ = boot_;
  if (!is_marked()) token_ = mark_.renew();
  Record record = record_for(start);
  acknowledged_ = acknowledged_.value_or(0);
  record.insert(record.end(), {*acknowledged_, write.begin, write.end, token_, sound_in_boot_});
  file_.write(0, std::as_bytes(std::span(record)));
  file_.sync();
  start_ = start;
  write_ = write;
  is_doubtful_ = false;
}

void OutputClaim::note_failure(const std::filesystem::path& path) noexcept {
  despite_exceptions([&] {
    const uint64_t none = 0;
    const DiskCall call("write", path.native());
    const Descriptor record(::open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
    const off_t offset = kBootField * sizeof none;
    if (::lseek(record.get(), 0, SEEK_END) > offset && ::pwrite(record.get(), &none, sizeof none, offset) > 0)
      ::fdatasync(record.get());
  });
}

void OutputClaim::note_acknowledged(uint64_t bytes) {
  const std::optional<uint64_t> known = std::exchange(acknowledged_, bytes);
  if (!known && start_) {
    is_doubtful_ = true;
  } else if (known.value_or(0) < bytes) {
    drop();
  }
}

void OutputClaim::end_other_claims() {
  if (!is_marked()) mark_.remove();
}

void OutputClaim::drop() {
  if (is_marked()) mark_.remove();
  token_ = 0;
  start_.reset();
  write_ = {};
  if (file_.stamp().size == 0) return;
  file_.write(0, std::vector<std::byte>(file_.stamp().size));  // Not every sandbox can shorten a file.
  file_.sync();
}

}  // namespace taketurns::transfer
