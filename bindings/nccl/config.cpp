#include "nccl/config.h"

#include "nccl/log.h"

namespace taketurns::nccl {
namespace {

// What NCCL's own sockets report for an interface that states no rate. Only NCCL's planning uses it.
constexpr Rate kAssumedRate = Rate::bits_per_second(10e9);
constexpr int kUsualRanksPerHost = 8;

Device describe(const HostInterface& chosen, Rate stated) {
  const auto& [name, address] = chosen;
  std::error_code is_virtual;
  const Rate rate = stated > Rate() ? stated : nic_rate_at(address);
  return {name, std::filesystem::canonical("/sys/class/net/" + name + "/device", is_virtual), interface_at(address),
          address, stated == Rate() && rate == kUnknownNicRate ? kAssumedRate : rate};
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
  for (const HostInterface& each : nccl_interfaces()) config.devices.push_back(describe(each, settings.nic_rate));
  return config;
}

}  // namespace taketurns::nccl
