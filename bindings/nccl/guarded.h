// Turns exceptions into NCCL's results.
#pragma once

#include "base/uncancellable.h"
#include "nccl/log.h"
#include "taketurns/error.h"

namespace taketurns::nccl {

inline Result result_of(ErrorCode code) {
  switch (code) {
    case ErrorCode::invalid_argument:
    case ErrorCode::incompatible:
    case ErrorCode::message_too_large:
      return Result::invalid_usage;
    case ErrorCode::peer_silent:
    case ErrorCode::peer_restarted:
    case ErrorCode::aborted:
      return Result::remote_error;
    default:
      return Result::system_error;
  }
}

Result guarded(const auto& action) noexcept {
  const Uncancellable uncancellable;
  try {
    action();
    return Result::success;
  } catch (const Error& error) {
    log(LogLevel::warn, error.what());
    return result_of(error.code());
  } catch (const std::exception& error) {
    log(LogLevel::warn, error.what());
    return Result::system_error;
  }
}

inline void require(bool condition, const char* cause) {
  if (!condition) throw Error(ErrorCode::invalid_argument, cause);
}

}  // namespace taketurns::nccl
