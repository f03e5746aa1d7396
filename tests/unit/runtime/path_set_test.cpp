#include "path/path_set.h"

#include <gtest/gtest.h>

#include "crypto/system_crypto.h"
#include "sockets/socket_network.h"
#include "test_bytes.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

TEST(PathSet, DoesNotTakeAnOverflowingBufferForALongerPath) {
  constexpr Duration kEmptyTrip = 60us;
  constexpr Duration kBuffer = 400us;
  SocketNetwork network(loopback(), {}, TransportClock(1));
  const std::unique_ptr<Crypto> crypto = make_system_crypto();
  const Time sent(1h);
  Context context({.network = network, .crypto = *crypto}, Key::generate(), {}, sent + 1ms,
                  std::make_shared<SharedState>(Settings{}, 1));
  const PathEstimate estimate{.has_samples = true, .min_round_trip = kEmptyTrip};
  PathSet paths(context, estimate, 0, 1);
  const auto time = [&](PortIndex port, Duration queue) {
    paths.on_timing({.sent = sent, .port = port, .is_path_probe = port > 0}, queue, kEmptyTrip + queue, true);
  };

  time(0, 0us);
  for (int probe = 0; probe < 8; ++probe) {
    SentPacket lost;
    lost.sent = sent;
    paths.on_lost(lost);
    time(1, kBuffer);
  }
  EXPECT_EQ(paths.length(1), 0us);
  EXPECT_EQ(paths.detour(1), 0us);
}

}  // namespace
}  // namespace taketurns
