// A scenario while its file is being read, and the readers of the file's parts.
#pragma once

#include <fmt/format.h>

#include <map>
#include <string>
#include <unordered_map>

#include "scenario/field.h"
#include "scenario/scenario.h"

namespace taketurns {

/// Looks up ids by name.
class Directory {
 public:
  /// False if the name, in just this spelling, is taken.
  bool add(const std::string& name, uint32_t id);
  std::optional<uint32_t> find_exactly(const std::string& name) const;
  /// Failing an exact match, the one name that differs only in letter case.
  std::optional<uint32_t> find(const std::string& name) const;

 private:
  std::unordered_map<std::string, uint32_t> exact_;
  std::unordered_map<std::string, std::optional<uint32_t>> folded_;  // Nothing where two names fold together.
};

/// Counts toward one of the scenario limits.
class Quota {
 public:
  Quota(size_t limit, std::string_view what) : limit_(limit), what_(what) {}

  void spend(size_t amount, const Field& origin) {
    if ((spent_ += amount) > limit_) origin.refuse(fmt::format("a scenario can have at most {} {}", limit_, what_));
  }

 private:
  size_t limit_;
  std::string_view what_;
  size_t spent_ = 0;
};

struct Draft {
  Scenario scenario;
  Directory switches;
  Directory jobs;
  Directory workers;
  std::map<std::pair<SwitchId, SwitchId>, LinkId> trunks;  ///< The links between switches.

  /// Creates the switch if it is new. An error for too many switches points at `origin`.
  SwitchId switch_named(const std::string& name, const Field& origin);
  /// Returns the direction from `a` to `b`.
  LinkId add_cable(Node a, Node b, Rate rate);
};

void read_fabric(const Field& fabric, Draft& draft);
HostNoiseModel read_hosts(const Table& fabric, double scale);
void read_jobs(const Field& jobs, Draft& draft);
void read_events(std::span<const Field> events, Draft& draft);

}  // namespace taketurns
