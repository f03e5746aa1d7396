#pragma once

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "taketurns/error.h"
#include "workload/files.h"

namespace taketurns {

using Json = nlohmann::ordered_json;

/// Reads a JSON file with `read`, and names the file in any complaint.
template <typename Reader>
auto from_json_file(const std::filesystem::path& path, Reader read) {
  try {
    return read(Json::parse(read_file(path)));
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::invalid_argument, fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace taketurns
