#pragma once

#include "os/boot.h"
#include "os/transport_clock.h"
#include "platform/platform.h"

namespace taketurns {

/// SharedFiles on a real file system. What it makes can be read by all who can read the folder above, whatever the
/// umask, since the two ends of a stream may run as different users.
class UncachedFiles final : public SharedFiles {
 public:
  explicit UncachedFiles(TransportClock clock = TransportClock(1)) : clock_(clock) {}

  Duration uptime() const override { return clock_.from_real(Time(time_since_boot())).time_since_epoch(); }
  void make_folder(const std::string& folder) override;
  std::vector<std::string> list(const std::string& folder) override;
  bool create(const std::string& file, std::string_view text) override;
  std::optional<std::string> read(const std::string& file) override;
  void overwrite(const std::string& file, size_t offset, std::string_view text) override;

 private:
  const TransportClock clock_;
};

}  // namespace taketurns
