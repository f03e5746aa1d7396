#include "taketurns/staging.h"

#include <utility>

namespace taketurns {
namespace {

thread_local Staging* current_staging = nullptr;

}  // namespace

StagingScope::StagingScope(Staging* staging) : outer_(std::exchange(current_staging, staging)) {}
StagingScope::~StagingScope() { current_staging = outer_; }
Staging* StagingScope::current() { return current_staging; }

}  // namespace taketurns
