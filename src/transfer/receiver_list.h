#pragma once

#include <set>
#include <string>

#include "transfer/file.h"

namespace taketurns::transfer {

/// The receivers, by HOST:PORT, of which a sender's saved end is true. The stream's own state does not say whom it
/// finished with. Every change is synced. A damaged list only lacks names, and those receivers are then asked.
class ReceiverList {
 public:
  explicit ReceiverList(const std::filesystem::path& state_folder);

  bool has(const std::string& receiver) const { return names_.contains(receiver); }
  /// While no end is saved, the next one can come only from this receiver. Listing it beforehand leaves no moment at
  /// which a crash would lose its name.
  void reset_to(const std::string& receiver) { save({receiver}); }
  void add(const std::string& receiver);
  void remove(const std::string& receiver);

 private:
  void save(const std::set<std::string>& names);

  File file_;
  std::set<std::string> names_;
};

}  // namespace taketurns::transfer
