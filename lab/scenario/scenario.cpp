#include "scenario/scenario.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "scenario/names.h"
#include "scenario/routes.h"
#include "taketurns/error.h"

namespace taketurns {
namespace {

bool hits(const Event& event, Node node) {
  const std::vector<uint32_t>& targets = node.is_worker ? event.workers : event.switches;
  return std::binary_search(targets.begin(), targets.end(), node.id);
}

double either(double probability, double other) { return probability + other - probability * other; }

Route route_by_hash(const Scenario& scenario, LinkId from, LinkId to, const Random& packet) {
  const SwitchId last = scenario.links[to].to.id;
  Route route{from};
  for (SwitchId here = scenario.links[from].to.id; here != last; here = scenario.links[route.back()].to.id) {
    const std::vector<LinkId> choices = scenario.next_hops(here, last);
    route.push_back(choices[packet.branch("switch", here).below(choices.size())]);
  }
  route.push_back(to ^ 1);
  return route;
}

}  // namespace

size_t choose_name(std::string_view word, std::span<const std::string_view> names) {
  for (size_t index = 0; index < names.size(); ++index) {
    if (equal_ignoring_case(trimmed(word), names[index])) return index;
  }
  throw Error(ErrorCode::invalid_argument, fmt::format("\"{}\" is not one of {}", word, fmt::join(names, ", ")));
}

LabPolicy parse_lab_policy(std::string_view name) { return static_cast<LabPolicy>(choose_name(name, kLabPolicyNames)); }
std::string_view to_string(LabPolicy policy) { return kLabPolicyNames.at(static_cast<size_t>(policy)); }
std::string_view to_string(Pattern pattern) { return kPatternNames.at(static_cast<size_t>(pattern)); }
std::string_view to_string(Action action) { return kActionNames.at(static_cast<size_t>(action)); }

Bytes Flow::share_of(Bytes burst) const {
  return Bytes(static_cast<int64_t>(std::ceil(static_cast<double>(burst.count()) * part)));
}

Duration Job::solo_iteration() const {
  double total = 0;
  for (const Step& step : steps) total += to_seconds(step.compute + step.solo);
  return from_seconds(total / static_cast<double>(steps.size()));
}

Duration Scenario::delay_along(const Route& route) const {
  Duration total{};
  for (const LinkId link : route) total += delay_of(link);
  return total;
}

Duration Scenario::shortest_delay() const {
  Duration shortest = delay;
  for (LinkId link = 0; link < trunk_count(); ++link) shortest = std::min(shortest, delay_of(link));
  return shortest;
}

std::string Scenario::link_name(LinkId link) const {
  const auto name = [&](Node node) {
    if (!node.is_worker || workers[node.id].nics == 1) return name_of(node);
    return fmt::format("{}:{}", name_of(node), (link - workers[node.id].uplink) / 2);
  };
  return fmt::format("{}>{}", name(links[link].from), name(links[link].to));
}

Rate Scenario::nic_of(WorkerId worker) const {
  Rate total;
  for (uint32_t nic = 0; nic < workers[worker].nics; ++nic) total = total + links[workers[worker].uplink_of(nic)].rate;
  return total;
}

Route Scenario::route(WorkerId from, WorkerId to) const {
  return jobs[workers[from].job].has_rails ? rails(from, to).front()
                                           : routes->between(*this, workers[from], workers[to]);
}

Route Scenario::route_or_bypass(WorkerId from, WorkerId to) const {
  return routes->or_bypass(*this, workers[from], workers[to]);
}

std::vector<LinkId> Scenario::next_hops(SwitchId here, SwitchId to) const { return routes->next_hops(here, to); }

Route Scenario::hashed_route(WorkerId from, WorkerId to, uint16_t from_port, uint16_t to_port) const {
  const Random packet =
      Random(seed).branch("hosts", uint64_t{from} << 32 | to).branch("ports", uint32_t{from_port} << 16 | to_port);
  return route_by_hash(*this, workers[from].uplink, workers[to].uplink, packet);
}

Route Scenario::route_between_nics(LinkId from, LinkId to, uint16_t from_port, uint16_t to_port) const {
  const Random packet =
      Random(seed).branch("NICs", uint64_t{from} << 32 | to).branch("ports", uint32_t{from_port} << 16 | to_port);
  return route_by_hash(*this, from, to, packet);
}

bool Scenario::connects_nics(LinkId from, LinkId to) const {
  return routes->connects(links[from].to.id, links[to].to.id);
}

std::vector<Route> Scenario::rails(WorkerId from, WorkerId to) const {
  std::vector<Route> all;
  for (uint32_t own = 0; own < workers[from].nics; ++own) {
    for (uint32_t other = 0; other < workers[to].nics; ++other) {
      const LinkId first = workers[from].uplink_of(own);
      const LinkId last = workers[to].uplink_of(other);
      if (connects_nics(first, last)) all.push_back(route_between_nics(first, last));
    }
  }
  return all;
}

Port Scenario::make_port(LinkId link) const {
  const Random random = Random(seed).branch("port", link);
  if (const auto bucket = links[link].policer) return Port::policer(links[link].rate, *bucket, delay_of(link), random);
  return {links[link].rate, buffer, delay_of(link), random, classes};
}

Settings Scenario::settings(WorkerId worker) const {
  const LabPolicy policy = jobs[workers[worker].job].policy;
  Settings chosen{
      .policy = is_tcp(policy) ? Policy::fair : parse_policy(to_string(policy)), .mtu = mtu, .paths = overrides.paths};
  chosen.dscp = jobs[workers[worker].job].dscp;
  chosen.own_class = jobs[workers[worker].job].own_class;
  if (overrides.untuned && !is_tcp(policy)) return chosen;
  chosen.nic_rate = links[workers[worker].uplink].rate;
  for (uint32_t nic = 1; nic < workers[worker].nics; ++nic) {
    if (links[workers[worker].uplink_of(nic)].rate != chosen.nic_rate) chosen.nic_rate = {};  // The drivers must say.
  }
  chosen.queue_budget = buffer;
  return chosen;
}

void Scenario::refuse_policies(std::initializer_list<LabPolicy> policies) const {
  for (const Job& job : jobs) {
    if (std::ranges::count(policies, job.policy) > 0) {
      throw Error(ErrorCode::invalid_argument,
                  fmt::format("job {} has the policy {}, which needs `taketurns run --fabric kernel`", job.name,
                              to_string(job.policy)));
    }
  }
}

std::vector<Change> Scenario::changes() const {
  std::vector<Change> all;
  for (size_t index = 0; index < events.size(); ++index) {
    all.push_back({events[index].at, index, true});
    if (const auto until = events[index].until) all.push_back({*until, index, false});
  }
  std::stable_sort(all.begin(), all.end(), [](const Change& a, const Change& b) {
    return std::tie(a.at, a.begins) < std::tie(b.at, b.begins);
  });
  return all;
}

Impairment Scenario::impairment(LinkId link, Duration time) const {
  Impairment all;
  for (const Event& event : events) {
    if (!event.is_active(time) || std::count(event.links.begin(), event.links.end(), link) == 0) continue;
    const Impairment& one = event.impairment;
    all.cut |= one.cut;
    if (one.rate) all.rate = std::min(*one.rate, all.rate.value_or(*one.rate));
    all.delay += one.delay;
    all.loss = either(all.loss, one.loss);
    all.corrupt = either(all.corrupt, one.corrupt);
    all.duplicate = either(all.duplicate, one.duplicate);
    all.reorder = either(all.reorder, one.reorder);
  }
  return all;
}

bool Scenario::is_dead(Node node, Duration time) const {
  return std::any_of(events.begin(), events.end(), [&](const Event& event) {
    return event.action != Action::pause && event.is_active(time) && hits(event, node);
  });
}

bool Scenario::is_paused(Node node, Duration time) const {
  return std::any_of(events.begin(), events.end(), [&](const Event& event) {
    return event.action == Action::pause && event.is_active(time) && hits(event, node);
  });
}

}  // namespace taketurns
