// A shared file system in memory, and one host's view of it.
#pragma once

#include <map>
#include <set>

#include "platform/platform.h"

namespace taketurns::sim {

/// The contents of each file, by its path. A test may remove any of them, as a cleaner does.
using SharedStore = std::map<std::string, std::string>;

class SharedView final : public SharedFiles {
 public:
  explicit SharedView(const Disk& disk) : disk_(disk) {}

  void mount(std::shared_ptr<SharedStore> store) { store_ = std::move(store); }
  /// From now on it remembers for ever that a name was missing, and each listing until it changes that folder itself.
  void cache() { caches_ = true; }

  Duration uptime() const override { return disk_.uptime(); }
  void make_folder(const std::string& /*folder*/) override { store(); }
  std::vector<std::string> list(const std::string& folder) override;
  bool create(const std::string& file, std::string_view text) override;
  std::optional<std::string> read(const std::string& file) override;
  void overwrite(const std::string& file, size_t offset, std::string_view text) override;

 private:
  SharedStore& store() const;
  bool has(const std::string& file);

  const Disk& disk_;
  std::shared_ptr<SharedStore> store_;
  bool caches_ = false;
  std::set<std::string> missing_;
  std::map<std::string, std::vector<std::string>> listings_;
};

}  // namespace taketurns::sim
