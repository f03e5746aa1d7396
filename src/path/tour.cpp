#include "path/tour.h"

namespace taketurns {

bool Tour::has_yet_to_visit(const std::optional<Address>& address) const {
  return std::ranges::find(unvisited_, address) != unvisited_.end();
}

void Tour::owe(const std::optional<Address>& home, Duration now, Duration stale) {
  if (is_under_way() && planned_at_ > stale) return;
  phase_ = Phase::owed;
  home_ = home;
  unvisited_.clear();
  planned_at_ = now;
}

std::optional<Address> Tour::begin() {
  unvisited_ = name_.addresses();
  if (std::erase(unvisited_, home_) == 0 || unvisited_.empty()) {
    end();
    return std::nullopt;
  }
  phase_ = Phase::under_way;
  return unvisited_.front();
}

std::optional<Address> Tour::go_on(const std::optional<Address>& tried, const std::optional<Address>& answered) {
  const bool has_tried_to_return = ends_at(tried);
  std::erase_if(unvisited_, [&](const Address& other) { return other == tried || !name_.lists(other); });
  if (!unvisited_.empty()) return unvisited_.front();
  if (answered != home_ && !has_tried_to_return) return home_;
  end();
  return std::nullopt;
}

void Tour::on_answered(const Address& address) {
  if (is_under_way() && ends_at(address)) end();
}

void Tour::on_lookup() {
  if (is_under_way() && !name_.lists(home_)) end();
}

void Tour::end() {
  phase_ = Phase::none;
  unvisited_.clear();
}

}  // namespace taketurns
