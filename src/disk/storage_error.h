#pragma once

#include <exception>
#include <optional>

#include "taketurns/error.h"

namespace taketurns {

/// Whatever a disk's thread has caught, as an Error(storage).
inline std::optional<Error> storage_error(const std::exception_ptr& failure) {
  try {
    if (failure) std::rethrow_exception(failure);
    return std::nullopt;
  } catch (const std::exception& error) {
    return Error(ErrorCode::storage, error.what());
  }
}

}  // namespace taketurns
