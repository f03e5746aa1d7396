#include "sim/shared_files.h"

namespace taketurns::sim {

SharedStore& SharedView::store() const {
  if (!store_) throw Error(ErrorCode::storage, "this host shares no folder");
  return *store_;
}

bool SharedView::has(const std::string& file) {
  if (caches_ && !store().contains(file)) missing_.insert(file);
  return store().contains(file) && !missing_.contains(file);
}

std::vector<std::string> SharedView::list(const std::string& folder) {
  if (caches_ && listings_.contains(folder)) return listings_[folder];
  std::vector<std::string> names;
  for (const auto& [file, text] : store()) {
    if (file.starts_with(folder + '/')) names.push_back(file.substr(folder.size() + 1));
  }
  return listings_[folder] = names;
}

bool SharedView::create(const std::string& file, std::string_view text) {
  if (!store().emplace(file, text).second) return false;
  missing_.erase(file);
  listings_.erase(file.substr(0, file.rfind('/')));
  return true;
}

std::optional<std::string> SharedView::read(const std::string& file) {
  return has(file) ? std::optional(store().at(file)) : std::nullopt;
}

void SharedView::overwrite(const std::string& file, size_t offset, std::string_view text) {
  if (!has(file)) return;
  std::string& contents = store().at(file);
  contents.resize(std::max(contents.size(), offset + text.size()));
  contents.replace(offset, text.size(), text);
}

}  // namespace taketurns::sim
