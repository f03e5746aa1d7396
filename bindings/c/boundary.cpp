#include "c/boundary.h"

#include <array>
#include <cstring>

#include "base/arguments.h"

namespace taketurns::capi {
namespace {

static_assert(static_cast<int>(ErrorCode::no_quorum) == TAKETURNS_NO_QUORUM);

// The buffer has a fixed size, so that running out of memory can be reported too.
thread_local std::array<char, 1024> last_error{};
thread_local std::optional<Error> last_error_with_ranks;

}  // namespace

taketurns_result failure(taketurns_result result, std::string_view cause) noexcept {
  last_error[cause.copy(last_error.data(), last_error.size() - 1)] = '\0';
  last_error_with_ranks.reset();
  return result;
}

taketurns_result failure(const Error& error) noexcept {
  const taketurns_result result = failure(static_cast<taketurns_result>(error.code()), error.what());
  if (!error.failed_ranks().empty()) last_error_with_ranks = error;
  return result;
}

taketurns_result outcome(taketurns_result result) noexcept {
  if (result == TAKETURNS_OK) return result;
  return failure(result, result == TAKETURNS_WOULD_BLOCK ? "the call would block"
                                                         : "the receiver stands elsewhere: answer its seek request");
}

std::span<const std::byte> bytes_at(const void* bytes, size_t size) {
  return {static_cast<const std::byte*>(size == 0 ? bytes : required(bytes, "the buffer")), size};
}

std::span<std::byte> bytes_at(void* bytes, size_t size) {
  return {static_cast<std::byte*>(size == 0 ? bytes : required(bytes, "the buffer")), size};
}

Wait from_c(const taketurns_wait& wait) {
  return {seconds_argument(wait.timeout, "timeout"), wait.cancel ? wait.cancel->source.get_token() : std::stop_token()};
}

EndpointOptions from_c(const taketurns_endpoint_options& options) {
  EndpointOptions result;
  std::memcpy(result.key.bytes.data(), required(options.key, "the key")->bytes, result.key.bytes.size());
  if (options.listen) result.listen = Address::resolve(options.listen);
  if (options.interfaces) result.interfaces = options.interfaces;
  if (options.state_folder) result.state_folder = options.state_folder;
  if (options.policy) result.settings.policy = parse_policy(options.policy);
  result.settings.nic_rate = Rate::bits_per_second(not_negative(options.nic_bits_per_second, "nic_bits_per_second"));
  result.settings.mtu = Bytes(options.mtu);
  if (options.queue_budget != 0) result.settings.queue_budget = seconds_argument(options.queue_budget, "queue_budget");
  result.settings.paths = options.paths;
  if (options.ack_dscp != 0) result.settings.ack_dscp = options.ack_dscp == -1 ? 0 : options.ack_dscp;
  result.settings.dscp = options.dscp;
  result.settings.own_class = options.own_class != 0;
  if (options.ports) result.settings.ports = parse_port_range(options.ports);
  if (options.local_processes != 0) result.local_processes = result.settings.ports.endpoints = options.local_processes;
  result.settings.gso = options.no_gso == 0;
  if (options.shared_memory != 0) result.settings.shared_memory = options.shared_memory > 0;
  result.log = log_options(options);
  result.lanes = options.lanes;
  return result;
}

}  // namespace taketurns::capi

const char* taketurns_last_error() { return taketurns::capi::last_error.data(); }

size_t taketurns_last_failed_ranks(int* ranks, size_t capacity) {
  const std::optional<taketurns::Error>& error = taketurns::capi::last_error_with_ranks;
  const std::span<const int> failed = error ? error->failed_ranks() : std::span<const int>();
  if (ranks != nullptr) std::ranges::copy(failed.first(std::min(capacity, failed.size())), ranks);
  return failed.size();
}
