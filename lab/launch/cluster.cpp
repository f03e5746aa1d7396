#include "launch/cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <map>
#include <thread>

#include "base/text.h"
#include "os/descriptor.h"
#include "sockets/route.h"
#include "sockets/socket_address.h"

namespace taketurns {
namespace {

Error invalid(const std::string& message) { return {ErrorCode::invalid_argument, message}; }

std::optional<uint16_t> parse_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end() && port != 0 ? std::optional(port) : std::nullopt;
}

PortRange parse_ports(std::string_view text) {
  try {
    if (const PortRange range = parse_port_range(text); range.first < range.last) return range;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): refused below, with the option's name.
  }
  throw invalid(fmt::format("--ports: \"{}\" is not a range of two or more ports, such as 7600-7999", text));
}

/// Returns "HOST:PORT". The input may already have a port, or be a bare host name or IPv6 address.
std::string with_port(std::string_view host, uint16_t port) {
  const auto colons = std::count(host.begin(), host.end(), ':');
  if (colons > 1 && !host.starts_with('[')) return fmt::format("[{}]:{}", host, port);
  return colons == 0 || host.ends_with(']') ? fmt::format("{}:{}", host, port) : std::string(host);
}

std::vector<Host> read_hosts(const std::filesystem::path& path, uint16_t first_port) {
  constexpr size_t kMaxFile = 4 << 20;
  std::ifstream file(path, std::ios::binary);
  std::string text(kMaxFile + 1, '\0');
  file.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!file.is_open() || file.bad()) throw errno_error("cannot read " + path.string(), ErrorCode::invalid_argument);
  text.resize(file.gcount());
  if (text.size() > kMaxFile) throw invalid(path.string() + " is too large to be a list of hosts");

  std::vector<Host> hosts;
  std::string_view rest = without_byte_order_mark(text);
  for (size_t number = 1; !rest.empty(); ++number) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(line.size() + 1, rest.size()));
    const std::string_view name = trimmed(line.substr(0, line.find('#')));
    if (name.empty()) continue;
    const std::string full = with_port(name, first_port);
    if (name.find_first_of(" \t,") != std::string_view::npos || !parse_port(full.substr(full.rfind(':') + 1))) {
      throw invalid(fmt::format("{}:{}: expected HOST or HOST:PORT, alone on its line", path.string(), number));
    }
    hosts.push_back({std::string(name), {}});
  }
  if (hosts.empty()) throw invalid(path.string() + " lists no host");
  if (hosts.size() > kMaxHosts) throw invalid(fmt::format("{} lists more than {} hosts", path.string(), kMaxHosts));
  return hosts;
}

void look_up(Cluster& cluster, uint16_t first_port, Duration wait_limit) {
  const Time deadline = std::chrono::steady_clock::now() + wait_limit;
  for (HostIndex index = 0; index < cluster.hosts.size();) {
    try {
      cluster.hosts[index].address = Address::resolve(with_port(cluster.hosts[index].name, first_port));
      ++index;
    } catch (const Error& error) {
      if (std::chrono::steady_clock::now() >= deadline) {
        throw invalid(fmt::format("{} is missing: {}", cluster.describe(index), error.what()));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
    }
  }
}

/// The address on this host's line, unless that is translated on the way, or is a name that means loopback only here.
/// The others then see the address from which this host sends to them.
Address own_address(const Cluster& cluster) {
  const Address& own = cluster.hosts[cluster.index].address;
  const auto remote = std::ranges::find_if(
      cluster.hosts, [&](const Host& host) { return host.address.host != own.host && !is_loopback(host.address); });
  if (remote == cluster.hosts.end() && is_loopback(own)) return own;
  if (!is_loopback(own) && interface_at(own) != 0) return own;
  const std::optional<HostRoute> route = find_route(remote != cluster.hosts.end() ? remote->address : own);
  return route ? route->source : own;
}

}  // namespace

Cluster Cluster::load(const ClusterOptions& options) {
  const auto [first_port, last_port, endpoints] = parse_ports(options.ports.empty() ? "7600-7999" : options.ports);
  Cluster cluster{.hosts = read_hosts(options.hosts_file, first_port),
                  .index = options.index,
                  .ports = size_t{1} + last_port - first_port,
                  .secret = options.secret};
  if (options.index >= cluster.hosts.size()) {
    throw invalid(fmt::format("--host-index is {}, but {} lists hosts 0 to {}", options.index,
                              options.hosts_file.string(), cluster.hosts.size() - 1));
  }
  look_up(cluster, first_port, options.wait_limit);
  std::map<Address, HostIndex> seen;
  for (HostIndex index = 0; index < cluster.hosts.size(); ++index) {
    const auto [earlier, is_new] = seen.emplace(cluster.hosts[index].address, index);
    if (is_new) continue;
    throw invalid(fmt::format("{} and {} are both at {}: list a machine once, or give each line its own port",
                              cluster.describe(earlier->second), cluster.describe(index), to_string(earlier->first)));
  }
  const Address own = cluster.hosts[cluster.index].address;
  cluster.listen =
      options.listen.empty() ? own_address(cluster) : Address::resolve(with_port(options.listen, own.port));
  cluster.listen.port = own.port;
  // Processes on this machine reach each other where they are bound, whatever its name means here.
  const bool has_local_name = is_loopback(own) && !is_loopback(cluster.listen);
  for (Host& host : cluster.hosts) {
    const bool is_here = host.address == own || (has_local_name && host.address.host == own.host);
    if (is_here && !is_wildcard(cluster.listen)) host.address = cluster.listen.with_port(host.address.port);
  }
  if (!options.ports.empty()) {
    cluster.worker_ports = {own.port,
                            static_cast<uint16_t>(std::min<size_t>(own.port + cluster.ports - 1, UINT16_MAX))};
  }
  return cluster;
}

std::string Cluster::describe(HostIndex host) const { return fmt::format("host {} ({})", host, hosts[host].name); }

}  // namespace taketurns
