#include "scenario/adoption.h"

#include <algorithm>
#include <sstream>

#include "base/text.h"
#include "scenario/field.h"

namespace taketurns {
namespace {

/// Removes the key, in whatever letter case it is written, and returns its values.
toml::array take(toml::table& table, std::string_view key) {
  toml::array values;
  for (auto entry = table.begin(); entry != table.end(); ++entry) {
    if (!equal_ignoring_case(entry->first.str(), key)) continue;
    if (const toml::array* list = entry->second.as_array()) {
      values = *list;
    } else {
      values.push_back(entry->second);
    }
    table.erase(entry);
    break;
  }
  return values;
}

/// The scenario's file, with a table for each copy of a job, and without their policies.
toml::table spell_out_jobs(const Scenario& scenario) {
  toml::table document = toml::parse(scenario.text);
  toml::array jobs;
  for (toml::node& entry : take(document, "job")) {
    toml::table& job = *entry.as_table();
    take(job, "name");
    take(job, "policy");
    const toml::array count = take(job, "count");
    for (int64_t copies = count.empty() ? 1 : count[0].value_or<int64_t>(1); copies > 0; --copies) {
      job.insert_or_assign("name", scenario.jobs[jobs.size()].name);
      jobs.push_back(job);
    }
  }
  document.insert("job", std::move(jobs));
  return document;
}

}  // namespace

bool same_workload(const Scenario& a, const Scenario& b) {
  const auto workload = [](const Scenario& scenario) {
    toml::table document = spell_out_jobs(scenario);
    take(document, "seed");
    take(document, "scale");
    return document;
  };
  return a.scale == b.scale && (a.text == b.text || workload(a) == workload(b));
}

Scenario with_adopters(const Scenario& scenario, const std::set<JobId>& adopters) {
  toml::table document = spell_out_jobs(scenario);
  for (JobId id = 0; id < scenario.jobs.size(); ++id) {
    const Job& job = scenario.jobs[id];
    if (!job.has_own_policy && adopters.contains(id)) continue;
    document["job"][id].as_table()->insert("policy", to_string(job.has_own_policy ? job.policy : LabPolicy::fair));
  }
  std::ostringstream text;
  text << document << '\n';
  return parse_scenario(text.str(), scenario.name + ".toml", scenario.overrides);
}

bool is_fair_twin(const Scenario& baseline, const Scenario& scenario) {
  const auto is_fair = [](const Job& theirs, const Job& ours) {
    return theirs.policy == LabPolicy::fair ||
           (theirs.has_own_policy && ours.has_own_policy && theirs.policy == ours.policy);
  };
  return std::ranges::equal(baseline.jobs, scenario.jobs, is_fair) && same_workload(baseline, scenario);
}

}  // namespace taketurns
