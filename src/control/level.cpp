#include "control/level.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

constexpr Rate kUnitRate = Rate::bits_per_second(100e6);      // At which Params::level is stated.
constexpr Rate kTopRate = Rate::bits_per_second(100e9);       // Beyond it, even a noisy host's level falls.
constexpr Rate kVirtualNicRate = Rate::bits_per_second(4e9);  // Stands in where no rate is stated.

}  // namespace

Level::Level(const Params& params, Rate nic_rate, bool is_stated)
    : params_(params),
      common_rate_(std::min((is_stated ? nic_rate : kVirtualNicRate) * params.common_part, kTopRate)) {}

Seconds Level::at(Rate best, Seconds noise) {
  if (std::exchange(best_, best) != best) {
    const double power = (1 + params_.host_power) / params_.steepness;
    quiet_level_ = params_.level * std::pow(kUnitRate / best, power);
    noise_scale_ = std::pow(std::min(std::clamp(best, common_rate_, kTopRate) / best, params_.max_crowd), power);
  }
  return std::max(quiet_level_, (params_.min_level + noise) * noise_scale_);
}

}  // namespace taketurns
