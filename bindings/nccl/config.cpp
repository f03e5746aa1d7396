#include "nccl/config.h"

#include <fstream>

#include "base/variables.h"
#include "nccl/log.h"

namespace taketurns::nccl {
namespace {

// What NCCL's own sockets report for an interface that states no rate. Only NCCL's planning uses it.
constexpr Rate kAssumedRate = Rate::bits_per_second(10e9);
constexpr int kUsualRanksPerHost = 8;

// The transport believes only hardware, but NCCL plans as it would for its sockets with any device's word.
Rate rate_for_planning(const HostInterface& interface) {
  if (const Rate rate = nic_rate_at(interface.address); rate != kUnknownNicRate) return rate;
  int megabits = 0;
  std::ifstream("/sys/class/net/" + interface.name + "/speed") >> megabits;
  return megabits > 0 ? Rate::bits_per_second(megabits * 1e6) : kAssumedRate;
}

Device describe(const HostInterface& chosen, Rate stated) {
  const auto& [name, address] = chosen;
  std::error_code is_virtual;
  return {name, std::filesystem::canonical("/sys/class/net/" + name + "/device", is_virtual), address,
          stated > Rate() ? stated : rate_for_planning(chosen)};
}

}  // namespace

Config Config::from_environment() {
  const auto warn = [](const std::string& warning) { log(LogLevel::warn, warning.c_str()); };
  warn_of_unknown_variables(warn);
  Config config{read_job_settings()};
  config.local_processes = launched_local_processes().value_or(kUsualRanksPerHost);
  Settings& settings = config.settings;
  if (settings.ports.first != 0) settings.ports.endpoints = config.local_processes;
  config.user_key = find_user_key();
  if (!config.user_key.warning.empty()) warn(config.user_key.warning);
  const std::string_view named = variable("TAKETURNS_INTERFACE");
  const std::vector<HostInterface> interfaces =
      named.empty() ? nccl_interfaces() : reading("TAKETURNS_INTERFACE", [&] { return named_interfaces(named); });
  for (const HostInterface& each : interfaces) config.devices.push_back(describe(each, settings.nic_rate));
  config.interfaces = named.empty() ? nccl_interface_list() : std::string(named);
  return config;
}

void Config::apply(const CommunicatorConfig& communicator) {
  constexpr int kEcnBits = 2;
  if (communicator.traffic_class == CommunicatorConfig::kNoTrafficClass) return;
  const int dscp = communicator.traffic_class >> kEcnBits;
  settings.own_class = settings.own_class && settings.dscp == dscp;
  settings.dscp = dscp;
}

}  // namespace taketurns::nccl
