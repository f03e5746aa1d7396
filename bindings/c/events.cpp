// An endpoint's events, and its log hook.
#include "c/boundary.h"

using namespace taketurns;
using namespace taketurns::capi;

namespace {

static_assert(static_cast<int>(LogLevel::debug) + 1 == TAKETURNS_LOG_DEBUG);
static_assert(static_cast<int>(LogLevel::warning) + 1 == TAKETURNS_LOG_WARNING);

void pass(const LogEvent& event, taketurns_event_handler handler, void* context) {
  const std::string kind(to_string(event.kind));
  const std::string peer = event.peer ? to_string(*event.peer) : "";
  const taketurns_event passed{.number = event.number,
                               .time = to_seconds(event.time.time_since_epoch()),
                               .level = static_cast<taketurns_log_level>(static_cast<int>(event.level) + 1),
                               .kind = kind.c_str(),
                               .peer = peer.c_str(),
                               .message = event.message.c_str()};
  handler(&passed, context);
}

taketurns_result pass_events(const auto* endpoint, uint64_t after, taketurns_event_handler handler, void* context) {
  return guarded([&] {
    required(handler, "handler");
    for (const LogEvent& event : required(endpoint, "endpoint")->endpoint.events(after)) pass(event, handler, context);
  });
}

}  // namespace

LogOptions capi::log_options(const taketurns_endpoint_options& options) {
  if (options.log_level < 0 || options.log_level > TAKETURNS_LOG_WARNING) {
    throw Error(ErrorCode::invalid_argument, "log_level must be zero or a taketurns_log_level");
  }
  LogOptions result;
  if (options.log_level != 0) result.level = static_cast<LogLevel>(options.log_level - 1);
  if (options.log != nullptr) {
    result.hook = [handler = options.log, context = options.log_context](const LogEvent& event) {
      pass(event, handler, context);
    };
  }
  return result;
}

taketurns_result taketurns_endpoint_events(const taketurns_endpoint* endpoint, uint64_t after,
                                           taketurns_event_handler handler, void* context) {
  return pass_events(endpoint, after, handler, context);
}

taketurns_result taketurns_group_endpoint_events(const taketurns_group_endpoint* endpoint, uint64_t after,
                                                 taketurns_event_handler handler, void* context) {
  return pass_events(endpoint, after, handler, context);
}
