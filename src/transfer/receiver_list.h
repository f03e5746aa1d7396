#pragma once

#include <set>
#include <string>

#include "transfer/file.h"

namespace taketurns::transfer {

/// Lists the receivers, as HOST:PORT, that are known to have the whole file. The stream's own state does not record
/// which receiver it finished with. Every change is synced. A damaged list only lacks names, and those receivers are
/// asked again.
class ReceiverList {
 public:
  explicit ReceiverList(const std::filesystem::path& state_folder);

  bool has(const std::string& receiver) const { return names_.contains(receiver); }
  /// Makes this the only receiver. Until an end is saved, only this receiver can acknowledge one, and listing it
  /// beforehand means that no crash can lose its name.
  void reset_to(const std::string& receiver) { save({receiver}); }
  void add(const std::string& receiver);
  void remove(const std::string& receiver);

 private:
  void save(const std::set<std::string>& names);

  File file_;
  std::set<std::string> names_;
};

}  // namespace taketurns::transfer
