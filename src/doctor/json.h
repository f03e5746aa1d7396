// Measurements as JSON, for the peer and for scripts. Units are nanoseconds, bytes, and bits per second.
#pragma once

#include "doctor/advice.h"

namespace taketurns::doctor {

std::string to_json(const End& end);
/// Throws Error(incompatible).
End end_from_json(std::string_view text);
std::string to_json(const Measurements& measurements, const std::vector<Section>& sections);

}  // namespace taketurns::doctor
