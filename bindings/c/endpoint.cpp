// Cancellation, keys and endpoints.
#include <bit>
#include <cstdio>

#include "base/arguments.h"
#include "c/boundary.h"

using namespace taketurns;
using namespace taketurns::capi;

namespace {

taketurns_result write_address(const auto* endpoint, char* address) {
  return guarded([&] {
    const std::string text = to_string(required(endpoint, "endpoint")->endpoint.address());
    std::snprintf(required(address, "address"), TAKETURNS_ADDRESS_SIZE, "%s", text.c_str());
  });
}

taketurns_result declare_burst(auto* endpoint, uint64_t bytes) {
  return guarded([&] { required(endpoint, "endpoint")->endpoint.declare_burst(bytes_argument(bytes)); });
}

taketurns_result set_computing(auto* endpoint, bool is_computing) {
  return guarded([&] { required(endpoint, "endpoint")->endpoint.set_computing(is_computing); });
}

}  // namespace

taketurns_result taketurns_cancel_new(taketurns_cancel** cancel) {
  return create(cancel, [] { return new taketurns_cancel; });
}

taketurns_result taketurns_cancel_trigger(taketurns_cancel* cancel) {
  return guarded([&] { required(cancel, "cancel")->source.request_stop(); });
}

void taketurns_cancel_free(taketurns_cancel* cancel) { delete cancel; }

taketurns_result taketurns_key_generate(taketurns_key* key) {
  return store(key, [] { return std::bit_cast<taketurns_key>(Key::generate()); });
}

taketurns_result taketurns_key_from_text(const char* text, taketurns_key* key) {
  return store(key, [&] { return std::bit_cast<taketurns_key>(Key::from_text(required(text, "text"))); });
}

taketurns_result taketurns_key_from_file(const char* path, taketurns_key* key) {
  return store(key, [&] { return std::bit_cast<taketurns_key>(Key::from_file(required(path, "path"))); });
}

taketurns_result taketurns_endpoint_open_sized(size_t options_size, const taketurns_endpoint_options* options,
                                               taketurns_endpoint** endpoint) {
  return create(endpoint,
                [&] { return new taketurns_endpoint{Endpoint(from_c(read_options(options, options_size)))}; });
}

taketurns_result taketurns_endpoint_address(const taketurns_endpoint* endpoint, char address[TAKETURNS_ADDRESS_SIZE]) {
  return write_address(endpoint, address);
}

taketurns_result taketurns_endpoint_declare_burst(taketurns_endpoint* endpoint, uint64_t bytes) {
  return declare_burst(endpoint, bytes);
}

taketurns_result taketurns_endpoint_set_computing(taketurns_endpoint* endpoint, bool is_computing) {
  return set_computing(endpoint, is_computing);
}

taketurns_result taketurns_extend_digest(taketurns_endpoint* endpoint, const void* bytes, size_t size,
                                         uint64_t* digest) {
  return guarded([&] {
    required(digest, "digest");
    *digest = required(endpoint, "endpoint")->endpoint.extend_digest(*digest, bytes_at(bytes, size));
  });
}

taketurns_result taketurns_endpoint_poll(taketurns_endpoint* endpoint, bool* more) {
  return guarded([&] {
    const bool has_more = required(endpoint, "endpoint")->endpoint.poll();
    if (more != nullptr) *more = has_more;
  });
}

taketurns_result taketurns_endpoint_descriptor(taketurns_endpoint* endpoint, int* descriptor) {
  return store(descriptor, [&] { return required(endpoint, "endpoint")->endpoint.descriptor(); });
}

void taketurns_endpoint_free(taketurns_endpoint* endpoint) { delete endpoint; }

taketurns_result taketurns_group_endpoint_open_sized(size_t options_size, const taketurns_endpoint_options* options,
                                                     int lanes, taketurns_group_endpoint** endpoint) {
  return create(endpoint, [&] {
    const auto given = read_options(options, options_size);
    GroupEndpointOptions chosen{from_c(given), static_cast<int>(std::clamp<int64_t>(given.shards, -1, INT32_MAX))};
    if (lanes != 0) chosen.lanes = lanes;
    if (given.site != nullptr) chosen.site = given.site;
    return new taketurns_group_endpoint{GroupEndpoint(chosen)};
  });
}

taketurns_result taketurns_group_endpoint_address(const taketurns_group_endpoint* endpoint,
                                                  char address[TAKETURNS_ADDRESS_SIZE]) {
  return write_address(endpoint, address);
}

taketurns_result taketurns_group_endpoint_declare_burst(taketurns_group_endpoint* endpoint, uint64_t bytes) {
  return declare_burst(endpoint, bytes);
}

taketurns_result taketurns_group_endpoint_set_computing(taketurns_group_endpoint* endpoint, bool is_computing) {
  return set_computing(endpoint, is_computing);
}

void taketurns_group_endpoint_free(taketurns_group_endpoint* endpoint) { delete endpoint; }
