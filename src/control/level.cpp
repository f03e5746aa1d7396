#include "control/level.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

constexpr Rate kUnitRate = Rate::bits_per_second(100e6);  // At which Params::level is stated.
constexpr Rate kGigabit = Rate::bits_per_second(1e9);
constexpr Rate kTopRate = Rate::bits_per_second(100e9);  // Beyond it, even a noisy host's level falls.

}  // namespace

Level::Level(const Params& params, Rate nic_rate, bool is_stated)
    : params_(params), nic_part_(is_stated ? std::min(nic_rate * params.common_part, kTopRate) : Rate()) {}

Seconds Level::at(Rate best, Seconds noise) {
  if (std::exchange(best_, best) != best) {
    const double power = (1 + params_.host_power) / params_.steepness;
    quiet_level_ = params_.level * std::pow(kUnitRate / best, power);
    const double by_nic = std::min(std::clamp(best, nic_part_, kTopRate) / best, params_.max_crowd);
    noise_scale_ = std::pow(std::max(by_nic, std::min(kGigabit * params_.common_gbits / best, params_.max_common_lift)),
                            1 / params_.steepness);
  }
  return std::max(quiet_level_, (params_.min_level + noise) * noise_scale_);
}

}  // namespace taketurns
