#pragma once

#include "platform/platform.h"

namespace taketurns {

/// For a Handshake that only reads packets and derives keys.
struct NoNetwork : Network {
  std::span<std::byte> batch_buffer() override { return {}; }
  Time transmit(PortIndex /*from*/, const Rail& /*to*/, size_t /*length*/, size_t /*stride*/) override { return {}; }
  Bytes mtu_toward(const Rail& /*peer*/) override { return {}; }
  Rate nic_rate_toward(const Rail& /*peer*/) override { return {}; }
  Bytes receive_capacity() const override { return {}; }
};

}  // namespace taketurns
