#include "transfer/receiver_list.h"

#include <algorithm>
#include <sstream>

namespace taketurns::transfer {

ReceiverList::ReceiverList(const std::filesystem::path& path) : file_(File::open_private(path)) {
  constexpr uint64_t kMaxSize = 1 << 20;
  std::string text(std::min(file_.stamp().size, kMaxSize), '\0');
  file_.read(0, std::as_writable_bytes(std::span(text)));
  std::istringstream lines(text);
  // A last line without a newline may be a truncated name, so it is ignored.
  for (std::string name; std::getline(lines, name) && !lines.eof();) names_.insert(name);
}

void ReceiverList::add(const std::string& receiver) {
  std::set<std::string> names = names_;
  names.insert(receiver);
  save(names);
}

void ReceiverList::remove(const std::string& receiver) {
  std::set<std::string> names = names_;
  names.erase(receiver);
  save(names);
}

void ReceiverList::save(const std::set<std::string>& names) {
  if (names == names_) return;
  std::string text;
  for (const std::string& name : names) text += name + '\n';
  file_.truncate(0);
  file_.write(0, std::as_bytes(std::span(text)));
  file_.sync();
  names_ = names;
}

}  // namespace taketurns::transfer
