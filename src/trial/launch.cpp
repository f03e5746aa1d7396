#include "trial/launch.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/despite_exceptions.h"
#include "base/text.h"
#include "base/variables.h"
#include "sockets/host_nics.h"
#include "sockets/route.h"
#include "taketurns/environment.h"
#include "telemetry/identity.h"
#include "trial/host_list.h"

namespace taketurns::trial {
namespace {

[[noreturn]] void refuse_launch(const std::string& cause) { throw Error(ErrorCode::invalid_argument, cause); }

std::vector<std::string> hosts_of_launcher() {
  // torchrun may run inside srun, and numbers the hosts in its own way.
  const char* const name = variable("RANK").empty() ? "SLURM_STEP_NODELIST" : "MASTER_ADDR";
  if (variable(name).empty()) refuse_launch("give --hosts, or --first and --count, or start it with srun or torchrun");
  if (launched_local_processes().value_or(1) > 1)
    refuse_launch(
        "the launcher has started several on this host; ask it for one, as with srun --nodes 4 --ntasks 4 "
        "--ntasks-per-node 1");
  return reading(name, [&] { return parse_host_list(variable(name)); });
}

bool is_own_host(const std::string& host, const Launch& launch) {
  return std::ranges::any_of(Address::resolve_all(with_port(host, 1)), [&](const Address& address) {
    return is_on_this_host(address) || (launch.public_address && launch.public_address->host == address.host);
  });
}

// A name that does not resolve yet is another host's.
std::optional<int> rank_by_address(const Launch& launch) {
  std::vector<int> own;
  std::string unknown;
  for (int rank = 0; rank < std::ssize(launch.hosts); ++rank) {
    try {
      if (is_own_host(launch.hosts[rank], launch)) own.push_back(rank);
    } catch (const Error& error) {
      if (unknown.empty()) unknown = fmt::format(" ({})", error.what());
    }
  }
  if (own.size() == 1) return own.front();
  if (!launch.lists_all()) return std::nullopt;
  refuse_launch(fmt::format("{} of --hosts are this host{}, so give its place in the list with --rank, from 0",
                            own.empty() ? "none" : "several", own.empty() ? unknown : ""));
}

/// Slurm sorts its list of nodes, whatever the order of its tasks.
void take_place_from_launcher(Launch& launch, int rank) {
  const std::optional<int> node = parse_number<int>(variable("SLURM_NODEID"));
  const bool is_in_slurms_list = variable("RANK").empty() && node >= 0;
  launch.rank = is_in_slurms_list ? *node : rank;
  launch.task = rank;
}

}  // namespace

Launch complete(Launch given) {
  const telemetry::ProcessIdentity process = telemetry::identify_process();
  if (given.hosts.empty()) {
    given.hosts = hosts_of_launcher();
    if (!given.rank && process.rank >= 0) take_place_from_launcher(given, process.rank);
    if (given.count == 0) given.count = process.launched;
  }
  if (given.count == 0) given.count = given.hosts.size() > 1 ? std::ssize(given.hosts) : process.launched;
  if (given.count < 2 || given.count > kMaxHosts)
    refuse_launch(fmt::format("a trial needs from 2 to {} hosts; list them all, or give --count", kMaxHosts));
  if (given.hosts.size() > 1 && !given.lists_all())
    refuse_launch(fmt::format("{} hosts are listed, but the count is {}", given.hosts.size(), given.count));
  if (!given.rank) given.rank = rank_by_address(given);
  if (given.rank >= given.count)
    refuse_launch(fmt::format("this host's rank is {}, but ranks go from 0 to {}", *given.rank, given.count - 1));
  chosen_interfaces({}, Address());  // It refuses a wrong TAKETURNS_INTERFACE.
  given.has_launcher = process.launched == given.count && process.is_supervised;
  return given;
}

std::optional<int> other_own_place(const Launch& launch) {
  std::optional<int> place;
  despite_exceptions([&] {
    if (launch.lists_all() && !is_own_host(launch.hosts[launch.rank.value()], launch)) place = rank_by_address(launch);
  });
  return place;
}

std::string with_port(const std::string& host, uint16_t port) {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

}  // namespace taketurns::trial
