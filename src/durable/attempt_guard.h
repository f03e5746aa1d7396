#pragma once

#include "platform/platform.h"
#include "taketurns/stream.h"

namespace taketurns {

/// The disk of an end that has StreamOptions::attempts_folder. It takes the end's attempt there, and a write reports
/// success only if no later attempt had been taken once it was saved.
class AttemptGuard final : public Disk {
 public:
  /// `role` is "sender" or "receiver".
  AttemptGuard(Disk& disk, std::string_view stream, std::string_view role, const StreamOptions& options);

  /// Call it once. Like every report here, `done` is dropped if this object has been destroyed.
  void take(SharedFolders::Taken done);
  bool is_taking() const { return !attempt_; }
  /// Reports Error(fenced) if this end has a later attempt.
  void check(Report report);

  std::vector<std::byte> read(const std::string& file, Duration timeout) override { return disk_.read(file, timeout); }
  void write(const std::string& file, size_t offset, std::vector<std::byte> bytes, Report report) override;
  SharedFolders& shared_folders() override { return disk_.shared_folders(); }
  uint64_t lock() const override { return disk_.lock(); }
  uint64_t folder() const override { return disk_.folder(); }
  Duration uptime() const override { return disk_.uptime(); }

 private:
  Disk& disk_;
  const std::string own_;
  const std::string peer_;
  std::optional<uint32_t> attempt_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace taketurns
