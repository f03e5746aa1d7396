#include "trial/trial.h"

#include <fmt/ranges.h>

#include <set>

#include "status/cluster.h"
#include "trial/figures.h"
#include "trial/path_probe.h"
#include "trial/stage.h"

namespace taketurns::trial {
namespace {

std::vector<Contender> contenders_of(const Team& team) {
  const Terms& terms = team.options().terms;
  std::vector<Contender> all{{"taketurns", Policy::taketurns}};
  if (terms.plays_fair) all.push_back({"fair", Policy::fair});
  const int connections = std::max(1, terms.connections);
  for (const std::string& tcp : terms.tcps) all.push_back({"tcp-" + status::printable(tcp), {}, tcp, connections});
  if (terms.tcps.empty()) {
    std::set<std::string> defaults;
    for (const Host& host : team.hosts()) defaults.insert(host.tcp);
    all.push_back({fmt::format("tcp-{}", fmt::join(defaults, "/")), {}, "", connections});
  }
  return all;
}

std::vector<std::string> notes_on(const std::vector<Host>& hosts) {
  std::vector<std::string> notes;
  if (std::ranges::any_of(hosts, &Host::has_spare_nics))
    notes.emplace_back("TAKETURNS_INTERFACE lists several NICs, but each contender played on the same one.");
  if (const auto moved = std::ranges::find_if(hosts, &Host::is_off_its_nic); moved != hosts.end()) {
    notes.push_back(
        fmt::format("On {}, all contenders played at {}. TCP can keep to another NIC of that subnet only with "
                    "net.ipv4.conf.all.arp_ignore=1.",
                    moved->name, moved->address));
  }
  return notes;
}

// All rounds have one order. Then no drift, and no single slow spell, can put all of one contender's rounds behind all
// of another's.
void play_rounds(Team& team, TcpLinks& tcp, Record& record) {
  const Plan& plan = record.plan;
  const size_t count = record.contenders.size();
  record.rounds.resize(count);
  for (int round = 0; round < plan.rounds; ++round) {
    for (size_t index = 0; index < count; ++index) {
      const Contender& contender = record.contenders[index];
      Round& played = record.rounds[index].emplace_back();
      played.alone = Stage(team, tcp, contender, 1).play({plan.size, plan.alone_compute, plan.alone_length});
      played.shared = Stage(team, tcp, contender, plan.jobs).play({plan.size, plan.compute, plan.shared_length});
      team.options().on_progress(fmt::format("Round {} of {}, {}: a burst takes {} alone, and {} among {} jobs.",
                                             round + 1, plan.rounds, contender.name,
                                             to_string(from_seconds(mean_burst(played.alone))),
                                             to_string(from_seconds(mean_burst(played.shared))), plan.jobs));
    }
  }
}

Record play_with(Team& team, TcpLinks& tcp) {
  const Options& options = team.options();
  options.on_progress("Measuring the path.");
  Record record{.queue_budget = team.longest(options.job.settings.queue_budget), .contenders = contenders_of(team)};
  record.hosts = team.names();
  record.notes = notes_on(team.hosts());
  const Path path = measure_delays(team, tcp);
  measure_rates(team, tcp, path, record.contenders);
  record.round_trip = path.round_trip;
  record.plan = make_plan(options.terms, path, record.contenders);
  for (Contender& contender : record.contenders) reconsider_connections(team, tcp, record.plan, contender);
  options.on_progress(fmt::format("Playing {} jobs that sum {} and compute for {}, for about {:.0f} s.",
                                  record.plan.jobs, to_string(record.plan.size), to_string(record.plan.compute),
                                  to_seconds(options.terms.duration)));
  play_rounds(team, tcp, record);
  return record;
}

}  // namespace

Record play(const Options& options) {
  options.on_progress(fmt::format("Waiting for all {} hosts.", options.launch.count));
  Team team(options, meet(options));
  std::optional<TcpLinks> tcp;  // It listens until the others know of a failure, or they would blame a firewall.
  try {
    return play_with(team, tcp.emplace(team));
  } catch (const Error& error) {
    throw team.fail(error);
  } catch (const std::bad_alloc&) {
    throw team.fail({ErrorCode::system, "the jobs need more memory than there is"});
  } catch (const std::exception& error) {
    throw team.fail({ErrorCode::system, error.what()});
  }
}

}  // namespace taketurns::trial
