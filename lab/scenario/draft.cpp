#include "scenario/draft.h"

#include <fmt/format.h>

#include "scenario/limits.h"

namespace taketurns {
namespace {

std::string folded(std::string name) {
  for (char& letter : name) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return name;
}

}  // namespace

bool Directory::add(const std::string& name, uint32_t id) {
  if (!exact_.emplace(name, id).second) return false;
  const auto [entry, is_new] = folded_.emplace(folded(name), id);
  if (!is_new) entry->second.reset();
  return true;
}

std::optional<uint32_t> Directory::find_exactly(const std::string& name) const {
  const auto entry = exact_.find(name);
  return entry == exact_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<uint32_t> Directory::find(const std::string& name) const {
  if (const auto id = find_exactly(name)) return id;
  const auto entry = folded_.find(folded(name));
  return entry == folded_.end() ? std::nullopt : entry->second;
}

SwitchId Draft::switch_named(const std::string& name, const Field& origin) {
  if (const auto id = switches.find_exactly(name)) return *id;
  const SwitchId id = scenario.switches.size();
  if (id == scenario_limits::kSwitches) origin.refuse(fmt::format("a scenario can have at most {} switches", id));
  switches.add(name, id);
  scenario.switches.push_back(name);
  return id;
}

LinkId Draft::add_cable(Node a, Node b, Rate rate) {
  scenario.links.push_back({a, b, rate});
  scenario.links.push_back({b, a, rate});
  return scenario.links.size() - 2;
}

}  // namespace taketurns
