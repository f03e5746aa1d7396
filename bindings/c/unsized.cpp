// The functions that open things, for callers that bypass the header's macros and so give no size. Their options end
// with the last field of release 0.1. The parentheses keep the macros from expanding.
#include "taketurns/taketurns.h"

namespace {

constexpr size_t kEndpointOptions = offsetof(taketurns_endpoint_options, queue_budget) + sizeof(double);
constexpr size_t kStreamOptions = offsetof(taketurns_stream_options, max_message) + sizeof(uint64_t);
constexpr size_t kGroupOptions = offsetof(taketurns_group_options, silence) + sizeof(double);

}  // namespace

taketurns_result(taketurns_endpoint_open)(const taketurns_endpoint_options* options, taketurns_endpoint** endpoint) {
  return taketurns_endpoint_open_sized(kEndpointOptions, options, endpoint);
}

taketurns_result(taketurns_sender_open)(taketurns_endpoint* endpoint, const char* peer, const char* name,
                                        const taketurns_stream_options* options, taketurns_sender** sender) {
  return taketurns_sender_open_sized(kStreamOptions, endpoint, peer, name, options, sender);
}

taketurns_result(taketurns_receiver_open)(taketurns_endpoint* endpoint, const char* name,
                                          const taketurns_stream_options* options, taketurns_receiver** receiver) {
  return taketurns_receiver_open_sized(kStreamOptions, endpoint, name, options, receiver);
}

taketurns_result(taketurns_group_endpoint_open)(const taketurns_endpoint_options* options, int lanes,
                                                taketurns_group_endpoint** endpoint) {
  return taketurns_group_endpoint_open_sized(kEndpointOptions, options, lanes, endpoint);
}

taketurns_result(taketurns_group_open)(taketurns_group_endpoint* endpoint, const taketurns_group_options* options,
                                       taketurns_group** group) {
  return taketurns_group_open_sized(kGroupOptions, endpoint, options, group);
}
