#pragma once

#include <cstdint>

namespace taketurns::collective {

/// Equal for the processes that can share memory: those of one user, in one network namespace of one running kernel.
/// It is never zero.
uint64_t host_id();

}  // namespace taketurns::collective
