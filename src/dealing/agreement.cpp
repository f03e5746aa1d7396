#include "dealing/agreement.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "durable/digest.h"

namespace taketurns {

Attempts::Attempts(std::string_view stream) : stream_(crc_of(stream)) {}

bool Attempts::is_due(uint64_t delivered) {
  const auto doublings = static_cast<int>(std::bit_width(delivered / kFirst.count()));
  return std::exchange(last_due_, doublings) != doublings;
}

std::string Attempts::name_of_offer() const { return fmt::format("stripes/{:016x}/{}", stream_, attempt_); }

std::string Attempts::name_of_stripe(size_t stripe) const { return fmt::format("{}/{}", name_of_offer(), stripe); }

Payload write_offer(const std::vector<uint16_t>& ports) { return Payload::copy_of(std::as_bytes(std::span(ports))); }

std::vector<uint16_t> read_offer(std::span<const std::byte> message) {
  const size_t count = message.size() / sizeof(uint16_t);
  if (count == 0 || count > kMaxStripes || message.size() % sizeof(uint16_t) != 0) return {};
  std::vector<uint16_t> ports(count);
  std::memcpy(ports.data(), message.data(), message.size());
  if (std::ranges::count(ports, 0) > 0) ports.clear();
  return ports;
}

Payload Recall::write(uint64_t from) { return Payload::copy_of(std::as_bytes(std::span(&from, 1))); }

std::optional<Recall> Recall::read(const Message& message) {
  Recall recall{.end = message.end.messages};
  if (message.payload.bytes.size() != sizeof recall.from) return std::nullopt;
  std::memcpy(&recall.from, message.payload.bytes.data(), sizeof recall.from);
  return recall;
}

bool StripeStatus::follow(const Stream& stream) {
  if (stream.state() == state) return false;
  state = stream.state();
  const bool is_in_trouble = state == StreamState::stalled || state == StreamState::failed;
  trouble = is_in_trouble ? std::make_shared<StreamStatus>(stream.status()) : nullptr;
  return true;
}

}  // namespace taketurns
