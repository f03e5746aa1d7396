#include "nccl_classes/config.h"

#include <fmt/format.h>

#include "base/text.h"
#include "base/variables.h"
#include "nccl/guarded.h"
#include "taketurns/environment.h"

namespace taketurns::nccl::classes {
namespace {

/// A variable of an inner plugin's, and its only value under which that plugin obeys the class that it is given.
struct Override {
  const char* name;
  const char* harmless;
};
constexpr Override kOverrides[] = {{"NCCL_IB_TC", "-1"}, {"NCCL_IB_SL", "-1"}, {"NCCL_PLUGIN_P2P", "ib"}};

std::string_view required(const char* name, const char* meaning) {
  if (const std::string_view value = variable(name); !value.empty()) return value;
  throw Error(ErrorCode::invalid_argument, fmt::format("set {} to {}", name, meaning));
}

CommunicatorConfig read_class(const char* name, const char* meaning) {
  const std::string_view text = required(name, meaning);
  return reading(name, [&] {
    const int value = parse_count(text);
    require(value <= UINT8_MAX, "a traffic class is at most 255");
    return CommunicatorConfig{value};
  });
}

}  // namespace

Config Config::from_environment(const CommunicatorConfig& communicator) {
  warn_of_unknown_variables([](const std::string& warning) { log(LogLevel::warn, warning.c_str()); });
  Config config{std::string(required("TAKETURNS_INNER_PLUGIN", "the NCCL network plugin that should carry the data"))};
  config.classes[low] = read_class("TAKETURNS_LOW_CLASS", "the traffic class that has a tenth of each link");
  config.classes[high] = read_class("TAKETURNS_HIGH_CLASS", "the traffic class that has nine tenths of each link");
  require(config.classes[low].traffic_class != config.classes[high].traffic_class,
          "TAKETURNS_LOW_CLASS and TAKETURNS_HIGH_CLASS must differ");
  require(communicator.traffic_class == CommunicatorConfig::kNoTrafficClass,
          "the communicator's trafficClass conflicts with the two classes, so leave it unset");
  for (const auto& [name, harmless] : kOverrides) {
    if (const std::string_view value = variable(name); !value.empty() && !equal_ignoring_case(value, harmless)) {
      throw Error(ErrorCode::invalid_argument,
                  fmt::format("{}={:?} would override the two classes, so unset it, in nccl.conf too", name, value));
    }
  }
  return config;
}

}  // namespace taketurns::nccl::classes
