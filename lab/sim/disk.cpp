#include "sim/disk.h"

#include <algorithm>

namespace taketurns::sim {

SimulatedDisk::SimulatedDisk(EventQueue& queue, uint32_t host, DiskOptions options, Random random, Dispatch dispatch)
    : queue_(queue),
      options_(options),
      random_(random),
      dispatch_(std::move(dispatch)),
      lock_((uint64_t{host} << 32) + 1) {}

std::vector<std::byte> SimulatedDisk::read(const std::string& file, Duration /*timeout*/) {
  for (PendingWrite& write : pending_) {
    if (write.file == file) write_to_cache(write);
  }
  const auto contents = cached_.find(file);
  if (contents == cached_.end()) return {};
  return durable_[file] = contents->second;
}

void SimulatedDisk::write(const std::string& file, size_t offset, std::vector<std::byte> bytes, Report report) {
  if (file == hung_file_) return;
  Time done =
      std::max(queue_.now(), hung_until_) + options_.min_sync_time + random_.exponential(options_.mean_extra_sync_time);
  if (!pending_.empty()) done = std::max(done, pending_.back().done + time_each_);
  if (full_) bytes.resize(random_.below(bytes.size() + 1));
  pending_.push_back({done, file, offset, std::move(bytes), full_, std::move(report)});
  if (pending_.size() == 1) queue_.schedule(*this, done);
}

// The work is done at once, so an opening has its attempt when it returns.
void SimulatedDisk::run(Urgency urgency, Work work, Report report) {
  if (queue_.now() < shared_hung_until_) {
    return queue_.after(shared_hung_until_ - queue_.now(),
                        [=, this] { dispatch_([=, this] { run(urgency, work, report); }); });
  }
  std::optional<Error> error;
  try {
    work(shared_view_);
  } catch (const Error& failure) {
    error = failure;
  }
  queue_.after(shared_reply_time_, [dispatch = dispatch_, report, error] { dispatch([=] { report(error); }); });
}

void SimulatedDisk::fire() {
  PendingWrite write = std::move(pending_.front());
  pending_.pop_front();
  if (!pending_.empty()) queue_.schedule(*this, pending_.front().done);
  write_to_cache(write);
  std::optional<Error> error;
  if (write.fails) {
    error.emplace(ErrorCode::storage, "cannot write " + write.file + ": No space left on device");
  } else {
    durable_[write.file] = cached_[write.file];
  }
  dispatch_([report = std::move(write.report), error = std::move(error)] { report(error); });
}

void SimulatedDisk::write_to_cache(PendingWrite& write) {
  std::vector<std::byte>& contents = cached_[write.file];
  if (write.bytes.empty()) return;
  contents.resize(std::max(contents.size(), write.offset + write.bytes.size()));
  std::copy(write.bytes.begin(), write.bytes.end(), &contents[write.offset]);
  write.bytes.clear();
}

void SimulatedDisk::crash() {
  const size_t begun = random_.below(pending_.size() + 1);
  for (size_t index = 0; index < begun; ++index) write_to_cache(pending_[index]);
  forget_writes();
}

void SimulatedDisk::forget_writes() {
  pending_.clear();
  queue_.cancel(*this);
}

Duration SimulatedDisk::uptime() const { return queue_.now().time_since_epoch() + uptime_offset_; }

void SimulatedDisk::skip_time(Duration step) { step < Duration{} ? reboot() : void(uptime_offset_ += step); }

void SimulatedDisk::reboot() {
  ++lock_;
  uptime_offset_ = -queue_.now().time_since_epoch();
}

void SimulatedDisk::lose_power() {
  crash();
  reboot();
  for (const auto& [file, written] : cached_) {
    const uint64_t fate = random_.below(3);
    if (fate == 0) durable_[file] = written;
    if (fate == 1) tear(written, durable_[file]);
  }
  cached_ = durable_;
}

void SimulatedDisk::tear(const std::vector<std::byte>& written, std::vector<std::byte>& kept) {
  // The file may have grown part of the way. Of the bytes that changed, one stretch is new, or else is garbage.
  kept.resize(kept.size() + random_.below(written.size() - kept.size() + 1));
  std::vector<size_t> changed;
  for (size_t index = 0; index < kept.size(); ++index) {
    if (kept[index] != written[index]) changed.push_back(index);
  }
  const size_t first = random_.chance(0.5) ? 0 : random_.below(changed.size() + 1);
  const size_t end = first + random_.below(changed.size() - first + 1);
  const bool is_garbage = random_.chance(0.25);
  for (const size_t index : std::span(changed).subspan(first, end - first)) {
    kept[index] = is_garbage ? static_cast<std::byte>(random_.next()) : written[index];
  }
}

void SimulatedDisk::replace(Files files) {
  durable_ = files;
  cached_ = std::move(files);
}

void SimulatedDisk::clone(const SimulatedDisk& original) {
  replace(original.files());
  folder_ = original.folder_;
}

void SimulatedDisk::put(const std::string& file, std::vector<std::byte> bytes) {
  durable_[file] = bytes;
  cached_[file] = std::move(bytes);
}

}  // namespace taketurns::sim
