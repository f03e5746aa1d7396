#include "nccl/config.h"

#include <fmt/format.h>

#include <fstream>

#include "base/variables.h"
#include "nccl/log.h"

namespace taketurns::nccl {
namespace {

// What NCCL's own sockets report for an interface that states no rate. Only NCCL's planning uses it.
constexpr Rate kAssumedRate = Rate::bits_per_second(10e9);
constexpr int kUsualRanksPerHost = 8;
// A few lost packets hold up a connection's opening for most of this.
constexpr Duration kLeastSilence = std::chrono::seconds(1);

// The transport believes only hardware, but NCCL plans as it would for its sockets with any device's word.
Rate rate_for_planning(const HostInterface& interface) {
  if (const Rate rate = nic_rate_at(interface.address); rate != kUnknownNicRate) return rate;
  int megabits = 0;
  std::ifstream("/sys/class/net/" + interface.name + "/speed") >> megabits;
  return megabits > 0 ? Rate::bits_per_second(megabits * 1e6) : kAssumedRate;
}

Device describe(const HostInterface& chosen, Rate stated) {
  const std::string& name = chosen.name;
  std::error_code is_virtual;
  return {name, std::filesystem::canonical("/sys/class/net/" + name + "/device", is_virtual),
          stated > Rate() ? stated : rate_for_planning(chosen)};
}

std::array<std::string, 4> interface_variables() {
  return {std::string(variable("TAKETURNS_INTERFACE")), std::string(variable("NCCL_SOCKET_IFNAME")),
          std::string(variable("NCCL_SOCKET_FAMILY")), std::string(variable("NCCL_COMM_ID"))};
}

}  // namespace

void Config::refresh_interfaces() {
  if (chosen_by != interface_variables()) return;
  const std::string_view named = variable("TAKETURNS_INTERFACE");
  const auto choose = [&] { return choose_interfaces(named, chosen.interfaces); };
  chosen = named.empty() ? choose() : reading("TAKETURNS_INTERFACE", choose);
}

Config Config::from_environment(const Config& earlier) {
  const auto warn = [](const std::string& warning) { log(LogLevel::warn, warning.c_str()); };
  warn_of_unknown_variables(warn);
  Config config{read_job_settings()};
  if (config.silence <= Duration{})
    throw Error(ErrorCode::invalid_argument,
                "TAKETURNS_SILENCE must be more than zero. For no limit, give a long time");
  if (config.silence < kLeastSilence) {
    warn(fmt::format("TAKETURNS_SILENCE counts as {}, since less would fail healthy peers", to_string(kLeastSilence)));
    config.silence = kLeastSilence;
  }
  if (const std::string_view text = variable("TAKETURNS_ACCEPT_TIMEOUT"); !text.empty())
    config.accept_timeout = reading("TAKETURNS_ACCEPT_TIMEOUT", [&] { return parse_duration(text); });
  if (config.accept_timeout <= Duration{})
    throw Error(ErrorCode::invalid_argument, "TAKETURNS_ACCEPT_TIMEOUT must be more than zero");
  config.local_processes = launched_local_processes().value_or(kUsualRanksPerHost);
  Settings& settings = config.settings;
  if (settings.ports.first != 0) settings.ports.endpoints = config.local_processes;
  config.user_key = find_user_key();
  if (!config.user_key.warning.empty()) warn(config.user_key.warning);
  config.chosen_by = interface_variables();
  if (config.chosen_by == earlier.chosen_by) config.chosen = earlier.chosen;
  config.refresh_interfaces();
  for (const HostInterface& each : config.chosen.interfaces)
    config.devices.push_back(describe(each, settings.nic_rate));
  return config;
}

TrafficClass Config::class_of(const CommunicatorConfig& communicator) const {
  constexpr int kEcnBits = 2;
  const bool is_stated = communicator.traffic_class != CommunicatorConfig::kNoTrafficClass;
  const int dscp = is_stated ? communicator.traffic_class >> kEcnBits : settings.dscp;
  return {dscp, settings.own_class && settings.dscp == dscp};
}

}  // namespace taketurns::nccl
