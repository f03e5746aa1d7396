#include <fmt/format.h>

#include <algorithm>

#include "scenario/draft.h"
#include "scenario/limits.h"
#include "scenario/names.h"

namespace taketurns {
namespace {

uint32_t look_up(const Field& field, const Directory& directory, std::string_view kind) {
  const std::optional<uint32_t> id = directory.find(field.text());
  if (!id) field.refuse(fmt::format("there is no {} \"{}\"", kind, field.text()));
  return *id;
}

void sort_unique(std::vector<uint32_t>& ids) {
  std::sort(ids.begin(), ids.end());
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
}

void refuse_keys(const Table& table, Action action, std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    if (const auto field = table.find(key)) field->refuse(fmt::format("it has no place in a {}", to_string(action)));
  }
}

void read_processes(const Table& table, const Draft& draft, Quota& targets, Event& event) {
  refuse_keys(table, event.action, {"link", "nic", "one_way"});
  const bool has_disk = event.action == Action::wipe || event.action == Action::rollback;
  if (has_disk) refuse_keys(table, event.action, {"switches"});
  for (const Field& field : table.items("jobs")) {
    const Job& job = draft.scenario.jobs[look_up(field, draft.jobs, "job")];
    targets.spend(job.worker_count, field);
    for (uint32_t rank = 0; rank < job.worker_count; ++rank) event.workers.push_back(job.first_worker + rank);
  }
  for (const Field& field : table.items("workers")) event.workers.push_back(look_up(field, draft.workers, "worker"));
  for (const Field& field : table.items("switches")) event.switches.push_back(look_up(field, draft.switches, "switch"));
  if (event.workers.empty() && event.switches.empty()) {
    table.refuse(has_disk ? "it must name jobs or workers" : "it must name jobs, workers or switches");
  }
  sort_unique(event.workers);
  sort_unique(event.switches);
}

LinkId find_link(const Field& field, const std::optional<Field>& nic, const Draft& draft) {
  const std::vector<Field> ends = field.items();
  if (ends.size() != 2) field.refuse("it must list the link's two ends");
  const auto node = [&](const Field& end) {
    const std::optional<SwitchId> id = draft.switches.find(end.text());
    return id ? Node{false, *id} : Node{true, look_up(end, draft.workers, "switch or worker")};
  };
  const Node from = node(ends[0]);
  const Node to = node(ends[1]);
  const Scenario& scenario = draft.scenario;
  if (from.is_worker || to.is_worker) {
    const Worker& worker = scenario.workers[from.is_worker ? from.id : to.id];
    std::vector<LinkId> found;
    for (uint32_t index = 0; index < worker.nics; ++index) {
      const LinkId id = worker.uplink_of(index) + (from.is_worker ? 0 : 1);
      const bool is_meant = !nic || nic->integer(0, worker.nics - 1) == index;
      if (is_meant && scenario.links[id].from == from && scenario.links[id].to == to) found.push_back(id);
    }
    if (found.size() > 1)
      field.refuse(fmt::format("{} has several NICs there, so say which, as with nic = 0", worker.name));
    if (!found.empty()) return found.front();
  } else if (nic) {
    nic->refuse("only a worker's link has one");
  } else if (const auto trunk = draft.trunks.find({from.id, to.id}); trunk != draft.trunks.end()) {
    return trunk->second;
  }
  field.refuse(fmt::format(R"(no link joins "{}" and "{}")", ends[0].text(), ends[1].text()));
}

void read_links(const Table& table, const Draft& draft, Event& event) {
  refuse_keys(table, event.action, {"jobs", "workers", "switches"});
  event.links.push_back(find_link(table.get("link"), table.find("nic"), draft));
  const std::optional<Field> one_way = table.find("one_way");
  if (!one_way || !one_way->flag()) event.links.push_back(event.links.front() ^ 1);
}

Impairment read_degradation(const Table& table, const Link& link, double scale) {
  bool is_given = false;
  const auto probability = [&](std::string_view key) {
    const std::optional<Field> field = table.find(key);
    is_given |= field.has_value();
    return field ? field->number(0, 1) : 0;
  };
  Impairment impairment{.loss = probability("loss"),
                        .corrupt = probability("corrupt"),
                        .duplicate = probability("duplicate"),
                        .reorder = probability("reorder"),
                        .delay = table.time_or("delay", {})};
  is_given |= table.find("delay").has_value();
  if (const auto rate = table.find("rate")) {
    impairment.rate = rate->rate(scale);
    if (*impairment.rate > link.rate) {
      rate->refuse(fmt::format("a degrade cannot raise the link's rate of {}", to_string(link.rate * scale)));
    }
  }
  if (!is_given && !impairment.rate) table.refuse("a degrade needs rate, delay, loss, corrupt, duplicate or reorder");
  return impairment;
}

}  // namespace

void read_events(std::span<const Field> events, Draft& draft) {
  Quota count(scenario_limits::kEvents, "events");
  Quota targets(scenario_limits::kEventTargets, "workers over all its events");
  for (const Field& field : events) {
    count.spend(1, field);
    const Table table(field, {"at", "do", "for", "jobs", "workers", "switches", "link", "nic", "one_way", "rate",
                              "loss", "corrupt", "duplicate", "reorder", "delay"});
    Event event{.action = table.get("do").choice<Action>(kActionNames), .at = table.get("at").time()};
    if (const auto length = table.find("for")) event.until = event.at + length->positive_time();
    if (event.action == Action::cut || event.action == Action::degrade) {
      read_links(table, draft, event);
    } else {
      read_processes(table, draft, targets, event);
    }
    if (event.action == Action::degrade) {
      event.impairment = read_degradation(table, draft.scenario.links[event.links.front()], draft.scenario.scale);
    } else {
      refuse_keys(table, event.action, {"rate", "loss", "corrupt", "duplicate", "reorder", "delay"});
      event.impairment.cut = event.action == Action::cut;
    }
    draft.scenario.events.push_back(std::move(event));
  }
}

}  // namespace taketurns
