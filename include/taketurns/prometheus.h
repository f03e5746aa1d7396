#pragma once

#include <map>
#include <string>

#include "taketurns/statistics.h"

namespace taketurns {

/// In Prometheus's text format, with `labels` on every sample. Throws Error(invalid_argument) for a label name that
/// Prometheus forbids, and for `peer`, `activity`, `stream`, `end`, `state`, `error` and `le`. Any other label of the
/// library's gives way to yours, and gets the prefix `taketurns_`.
std::string to_prometheus(const Statistics& statistics, const std::map<std::string, std::string>& labels = {});

}  // namespace taketurns
