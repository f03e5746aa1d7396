#include "sockets/source_ports.h"

#include <fmt/format.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <netpacket/packet.h>
#include <poll.h>
#include <sys/resource.h>

#include <set>

#include "sockets/egress.h"
#include "sockets/socket_network.h"
#include "support/eventually.h"
#include "support/own_network.h"
#include "support/throws_error.h"
#include "test_bytes.h"

namespace taketurns {
namespace {

/// Each test has all port numbers to itself.
void alone(const std::function<void()>& test, const std::string& setup = "") {
  if (!in_own_network(setup, test)) GTEST_SKIP() << "needs a network namespace";
}

std::set<uint16_t> open_all(SourcePorts& ports) {
  std::set<uint16_t> numbers;
  for (PortIndex port = 0; port < kMaxPaths; ++port) {
    if (const UdpSocket* socket = ports.find(port)) numbers.insert(socket->address().port);
  }
  return numbers;
}

TEST(PortRange, ReadsEachFormAndRefusesTheRest) {
  EXPECT_EQ(parse_port_range(" 7600 - 7999\r\n"), (PortRange{7600, 7999}));
  EXPECT_EQ(parse_port_range("65535"), (PortRange{65535, 65535}));
  for (const char* text : {"", "-", "0-9", "9-8", "1-65536", "1-2-3", "a-b", "5-"}) {
    EXPECT_THAT([&] { parse_port_range(text); }, throws_error(ErrorCode::invalid_argument, "7600-7999")) << text;
  }
  for (const PortRange& range : {PortRange{9, 8}, {0, 8}, {8, 9, 0}}) {
    EXPECT_THAT([&] { SourcePorts(loopback(), range); }, throws_error(ErrorCode::invalid_argument, "port range"));
  }
}

TEST(SourcePorts, EndpointsShareARangeEqually) {
  alone([] {
    std::deque<SourcePorts> all;
    for (int count = 0; count < 8; ++count) {
      const std::set<uint16_t> numbers = open_all(all.emplace_back(loopback(), PortRange{65'504, 65'535, 8}));
      EXPECT_EQ(numbers.size(), 4);
      EXPECT_GE(*numbers.begin(), 65'504);
    }
    EXPECT_THAT([] { SourcePorts(loopback(), {65'504, 65'535}); }, throws_error(ErrorCode::system, "65504 to 65535"));
  });
}

TEST(SourcePorts, LeaveAQuarterOfARangeToListeners) {
  alone([] {
    std::deque<SourcePorts> all;
    EXPECT_EQ(open_all(all.emplace_back(loopback(), PortRange{7000, 7015})).size(), 13);
    for (int count = 0; count < 3; ++count)
      EXPECT_EQ(open_all(all.emplace_back(loopback(), PortRange{7000, 7015})).size(), 1);
    EXPECT_THAT(open_all(all.emplace_back(loopback(), PortRange{8000, 8000})), testing::ElementsAre(8000));
  });
}

TEST(SourcePorts, NeverTakeTheSystemsLastPorts) {
  alone(
      [] {
        std::deque<SourcePorts> all;
        for (int count = 0; count < 20; ++count) open_all(all.emplace_back(loopback(), PortRange{}));
      },
      "echo 40000 40089 > /proc/sys/net/ipv4/ip_local_port_range");
}

TEST(SourcePorts, LeaveHalfOfTheDescriptors) {
  SourcePorts ports(loopback(), {});
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit few{static_cast<rlim_t>(2 * (ports.listening().descriptor() + 5)), before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  const size_t count = open_all(ports).size();
  setrlimit(RLIMIT_NOFILE, &before);
  EXPECT_THAT(count, testing::AllOf(testing::Gt(1), testing::Le(8)));
}

TEST(SourcePorts, LeaveAFixedNumberOfDescriptorsButAlwaysTakeAFewAndSayWhatIsLacking) {
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit usual{1024, before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  std::vector<Descriptor> files;
  const auto open_beside = [&](int open_files) {
    while (files.empty() || files.back().get() < open_files) files.emplace_back(dup(STDERR_FILENO));
    SourcePorts ports(loopback(), {});
    const size_t count = open_all(ports).size();
    return std::pair(count, ports.shortage());
  };
  const auto lacks_files = testing::HasSubstr("ulimit -n");
  EXPECT_THAT(open_beside(600), testing::Pair(kMaxPaths, ""));
  EXPECT_THAT(open_beside(1000), testing::Pair(7, lacks_files));
  EXPECT_THAT(open_beside(1019), testing::Pair(3, lacks_files));
  setrlimit(RLIMIT_NOFILE, &before);
}

TEST(SourcePorts, TakeScarceDescriptorsOnlyForTheListeningPortsOutlets) {
  SourcePorts ports(loopback(), {});
  UdpSocket& other = *ports.find(1);
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const int lowest_free = Descriptor(dup(other.descriptor())).get();
  const rlimit few{static_cast<rlim_t>(2 * lowest_free), before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  const bool has_other = other.outlet(1, true) != nullptr;
  const bool has_listening = ports.listening().outlet(1, true) != nullptr;
  setrlimit(RLIMIT_NOFILE, &before);
  EXPECT_FALSE(has_other);
  EXPECT_TRUE(has_listening);
}

TEST(SourcePorts, AClosedPortComesBackWithAnotherNumber) {
  alone([] {
    SourcePorts ports(loopback(), {7000, 7099});
    for (int count = 0; count < 500; ++count) {
      const uint16_t before = ports.find(1)->address().port;
      ports.close(1);
      ASSERT_NE(ports.find(1)->address().port, before);
    }
  });
}

TEST(SourcePorts, RevisitTheirLastNumbersInTurnUnlessOneIsTaken) {
  alone([] {
    SourcePorts ports(loopback(), {});
    const auto reopen = [&](size_t among) {
      ports.close(1);
      if (among > 0) ports.revisit(1, among);
      return ports.find(1)->address();
    };
    std::vector<Address> earlier;
    while (earlier.size() < 3) {
      const Address fresh = reopen(0);
      std::erase(earlier, fresh);
      earlier.push_back(fresh);
    }
    for (int turn = 0; turn < 6; ++turn) EXPECT_EQ(reopen(3), earlier[turn % 3]);
    const UdpSocket other(earlier[0], {.is_private = true});
    EXPECT_NE(reopen(3), earlier[0]);
  });
}

TEST(SourcePorts, RepliesThatKeepComingDoNotStarveTheListeningPort) {
  SourcePorts ports(loopback(), {});
  UdpSocket peer(loopback());
  std::vector<std::byte> buffer(kMaxReceivedBytes);
  const std::array<std::byte, 1> datagram{};
  const auto send_to = [&](PortIndex port) { ASSERT_TRUE(peer.send(ports.find(port)->address(), datagram, 1)); };
  for (PortIndex port = 0; port < 8; ++port) {
    for (int count = 0; count < 4; ++count) send_to(port);
  }
  int at_listening_port = 0;
  for (int reads = 0; reads < 2000; ++reads) {
    const std::optional<ReceivedBatch> batch = ports.receive(buffer);
    if (!batch) continue;
    at_listening_port += batch->port == kListeningPort;
    send_to(batch->port);
  }
  EXPECT_GT(at_listening_port, 600);
  EXPECT_LT(at_listening_port, 1400);
}

TEST(SocketNetwork, NeverFragmentsFromAnyPort) {
  alone(
      [] {
        SocketNetwork network(Address::ipv4(0, 0), {}, TransportClock(1));
        std::ranges::fill(network.batch_buffer(), std::byte{});
        for (const auto& [peer, max_payload] : {std::pair("127.0.0.1:9", 1472), {"[::1]:9", 1452}}) {
          for (const PortIndex port : {0, 1}) {
            for (const auto& [length, stride] : {std::pair(max_payload, max_payload),
                                                 {max_payload + 1, max_payload + 1},
                                                 {9000, max_payload},
                                                 {9000, max_payload + 1}}) {
              network.transmit(port, Address::resolve(peer), length, stride);
              EXPECT_EQ(network.exceeded_mtu(), stride > max_payload) << peer << " " << length;
            }
          }
        }
      },
      "ip link set lo mtu 1500");
}

TEST(SocketNetwork, LetsTheRouteChooseTheSourceWhereAStrictFilterWouldDropReplies) {
  for (const std::string second : {"10.0.0.2", "10.0.1.2"}) {
    for (const bool is_strict : {false, true}) {
      const std::string setup =
          "ip link add first up type veth peer name second; ip link set second up; "
          "ip address add 10.0.0.1/24 dev first; ip address add " +
          second + "/24 dev second; echo " + (is_strict ? "1" : "2") + " > /proc/sys/net/ipv4/conf/all/rp_filter; " +
          "echo 0 > /proc/sys/net/ipv4/conf/second/rp_filter";
      const auto test = [&] {
        const Address own = Address::resolve(second + ":7000");
        const Address peer = Address::resolve("10.0.0.9:7000");
        SocketNetwork network(own, {}, TransportClock(1));
        network.batch_buffer()[0] = {};
        network.transmit(1, peer, 1, 1);
        const std::shared_ptr<UdpSocket> twin = network.ports().share(SourcePorts::routed_twin(1));
        ASSERT_EQ(twin != nullptr, is_strict) << second;
        if (!is_strict) return;
        EXPECT_EQ(egress_interface(peer, own), interface_at(Address::resolve("10.0.0.1:0")));
        UdpSocket replier(loopback());
        replier.send(Address::resolve("10.0.0.1:0").with_port(twin->address().port), random_bytes(1), 1);
        pollfd readable{.fd = network.other_sockets(), .events = POLLIN};
        ASSERT_EQ(poll(&readable, 1, 20'000), 1);
        EXPECT_EQ(network.receive_at_other_ports().value().port, 1);
      };
      if (!in_own_network(setup, test)) GTEST_SKIP() << "needs a network namespace";
    }
  }
}

TEST(SocketNetwork, MarksRepliesAndEveryKindOfDataApart) {
  SocketNetwork network(Address::ipv4(0, 0), {}, TransportClock(1));
  const UdpSocket peer(loopback());
  const int on = 1;
  ASSERT_EQ(setsockopt(peer.descriptor(), SOL_IP, IP_RECVTOS, &on, sizeof on), 0);
  const auto dscp_seen = [&] {
    pollfd readable{.fd = peer.descriptor(), .events = POLLIN};
    poll(&readable, 1, 20'000);
    MessageParts parts;
    msghdr message = parts.for_receiving({});
    EXPECT_EQ(recvmsg(peer.descriptor(), &message, 0), 0);
    for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
      if (header->cmsg_level == SOL_IP && header->cmsg_type == IP_TOS) return *CMSG_DATA(header) >> 2;
    }
    return -1;
  };
  network.batch_buffer()[0] = {};
  network.transmit_reply(peer.address(), 1, 46);
  EXPECT_EQ(dscp_seen(), 46);
  network.transmit(kListeningPort, peer.address(), 1, 1);
  EXPECT_EQ(dscp_seen(), 0);

  network.set_dscp(34);
  network.transmit(1, peer.address(), 1, 1);
  EXPECT_EQ(dscp_seen(), 34);
  network.transmit_reply(peer.address(), 1, 0);
  EXPECT_EQ(dscp_seen(), 0);

  const std::unique_ptr<Transmitter> lane = network.make_transmitter();
  std::atomic<Time> sent;
  lane->prepare(1, peer.address(), 1);
  lane->transmit(network.batch_buffer().first(1), 1, sent);
  lane->finish();
  EXPECT_EQ(dscp_seen(), 34);
}

/// Each of two NICs leads to a peer's address, and the first has stopped sending.
class StoppedNic : public testing::TestWithParam<std::tuple<bool, bool, PortIndex>> {
 protected:
  static constexpr const char* kSetup = R"(for n in 0 1; do
      ip link add eth$n up type veth peer name far$n; ip link set far$n up
      ip address add 10.0.$n.1/24 dev eth$n; ip address add fd00:$n::1/64 dev eth$n nodad
      for peer in 10.0.$n.2 fd00:$n::2; do ip neighbour add $peer lladdr 02:00:00:00:00:02 dev eth$n; done
    done
    tc qdisc add dev eth0 root tbf rate 8bit burst 2k limit 1000mb)";

  Address peer(int nic) const {
    return Address::resolve(std::get<1>(GetParam()) ? fmt::format("[fd00:{}::2]:9", nic)
                                                    : fmt::format("10.0.{}.2:9", nic));
  }

  /// Returns the source port of the next packet that ends with a payload of this size.
  static int source_port_seen(const Descriptor& tap, size_t payload) {
    for (pollfd readable{.fd = tap.get(), .events = POLLIN}; poll(&readable, 1, 5000) == 1;) {
      std::array<uint8_t, 1500> packet{};
      const ssize_t headers = recv(tap.get(), packet.data(), packet.size(), 0) - static_cast<ssize_t>(payload);
      if (headers == 28 || headers == 48) return packet[headers - 8] << 8 | packet[headers - 7];
    }
    return 0;
  }
};

TEST_P(StoppedNic, LeavesRoomForThePacketsOfAnother) {
  const auto test = [this] {
    const auto [is_listed, is_ipv6, port] = GetParam();
    const Address own = Address().with_port(7000);
    SocketNetwork network(own, {}, TransportClock(1),
                          is_listed ? std::vector<std::string>{"eth0", "eth1"} : std::vector<std::string>());
    std::ranges::fill(network.batch_buffer(), std::byte{});
    for (int round = 0; round < 4; ++round) {
      for (int batch = 0; batch < 1000; ++batch) network.transmit(port, peer(0), 64'000, 1000);
      std::this_thread::sleep_for(std::chrono::milliseconds(30));
    }
    const Descriptor tap(socket(AF_PACKET, SOCK_DGRAM, 0));
    const sockaddr_ll far{AF_PACKET, htons(ETH_P_ALL), static_cast<int>(if_nametoindex("far1"))};
    ASSERT_EQ(bind(tap.get(), reinterpret_cast<const sockaddr*>(&far), sizeof far), 0);
    network.transmit(port, peer(1), 777, 777);
    EXPECT_EQ(source_port_seen(tap, 777), network.number_of(port, peer(1)));

    EXPECT_THAT([&] { UdpSocket{own}; }, throws_error(ErrorCode::system, "cannot listen"));
    for (int sender = 0; sender < 20; ++sender) {
      UdpSocket(loopback()).send(loopback(*network.number_of(port, peer(1))), random_bytes(1), 1);
      ASSERT_TRUE(eventually([&] { return network.receive().has_value(); }));
    }
  };
  alone(test, kSetup);
}

INSTANTIATE_TEST_SUITE_P(SocketNetwork, StoppedNic,
                         testing::Combine(testing::Bool(), testing::Bool(), testing::Values(0, 1)));

TEST(Egress, KeepsRoomForLivePeersHoweverManyHostsAreAbsent) {
  alone(
      [] {
        UdpSocket::Options options;
        options.buffer = Bytes(212'992);
        UdpSocket socket(Address::ipv4(0, 0), options);
        Egress egress(socket.address());
        const ByteVector packet = random_bytes(256);
        const auto send = [&](const Address& to) {
          return egress.admits(socket, to, std::chrono::steady_clock::now()) && socket.send(to, packet, packet.size());
        };
        int admitted = 0;
        for (uint32_t count = 0; count < 3000; ++count) admitted += send(Address::ipv4(0x0a000100 + count % 300, 9));
        EXPECT_GT(admitted, 100);
        EXPECT_TRUE(send(Address::resolve("10.0.0.2:9")));
        EXPECT_TRUE(send(loopback(9)));
      },
      R"(ip link add near up type veth peer name far; ip link set far up; ip address add 10.0.0.1/16 dev near
         ip neighbour add 10.0.0.2 lladdr 02:00:00:00:00:02 dev near)");
}

}  // namespace
}  // namespace taketurns
