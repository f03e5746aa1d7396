#include <gtest/gtest.h>

#include "kernel/network_namespace.h"
#include "sockets/socket_network.h"

namespace taketurns::kernel {
namespace {

constexpr size_t kBatch = 14'000;
constexpr size_t kStride = 1'400;

// In a new network namespace, whose loopback lets the first batch through and then hardly anything.
bool counts_what_waits_on_all_ports() {
  const NetworkNamespace space;
  space.run_batch("ip", "link set lo up\n");
  space.run_batch("tc", "qdisc add dev lo root tbf rate 80bit burst 15000 limit 1000000\n");
  SocketNetwork network(Address::resolve("127.0.0.1:0"), PortRange(), TransportClock(1));
  const Address self = network.socket().address();
  network.transmit(kListeningPort, self, kBatch, kStride);
  const Bytes at_first = network.transmit_queue().size;
  for (PortIndex port = 0; port < 4; ++port) network.transmit(port, self, kBatch, kStride);
  const Bytes waiting = network.transmit_queue().size;
  const bool stays = network.transmit_queue().size == waiting;
  space.run_batch("tc", "qdisc delete dev lo root\n");
  const Bytes at_last = network.transmit_queue().size;
  std::cerr << at_first.count() << ", " << waiting.count() << " and " << at_last.count() << " bytes waited";
  return at_first == Bytes() && waiting >= Bytes(4 * kBatch) && waiting < Bytes(5 * kBatch) && stays &&
         at_last == Bytes();
}

TEST(TransmitQueue, CountsWhatWaitsOnAllPorts) {
  EXPECT_EXIT(_exit(counts_what_waits_on_all_ports() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace taketurns::kernel
