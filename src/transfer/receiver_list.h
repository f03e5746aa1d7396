#pragma once

#include <set>
#include <string>

#include "transfer/file.h"

namespace taketurns::transfer {

/// Lists the receivers, as HOST:PORT, that are known to have the whole file. The stream's own state knows only the last
/// one, and none in state format 1. Every change is synced. A damaged list only lacks names, and those receivers are
/// asked again.
class ReceiverList {
 public:
  static constexpr char kSuffix[] = "delivered";

  explicit ReceiverList(const std::filesystem::path& path);

  bool has(const std::string& receiver) const { return names_.contains(receiver); }
  void clear() { save({}); }
  void add(const std::string& receiver);
  void remove(const std::string& receiver);

 private:
  void save(const std::set<std::string>& names);

  File file_;
  std::set<std::string> names_;
};

}  // namespace taketurns::transfer
