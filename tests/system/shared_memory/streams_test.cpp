// Streams between endpoints in one process.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <atomic>
#include <thread>

#include "inspection.h"
#include "runtime/test_bytes.h"
#include "shared_memory/link_memory.h"
#include "support/eventually.h"
#include "support/own_network.h"
#include "support/throws_error.h"
#include "taketurns/endpoint.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

const Wait kPatient = 60s;

class LocalStreams : public testing::Test {
 protected:
  EndpointOptions options(const Address& listen = loopback(), std::optional<bool> shared_memory = true) const {
    return {.listen = listen, .key = key_, .settings = {.shared_memory = shared_memory}};
  }

  /// Sends one checked message, and says what carried it.
  static FlowTransport send_one(Endpoint& from, Endpoint& to, const Peer& peer, const SenderOptions& options = {}) {
    const ByteVector bytes = random_bytes(300'000);
    Sender sender = from.open_sender(peer, "one", options);
    Receiver receiver = to.open_receiver("one");
    sender.send(bytes, kPatient);
    const Message message = receiver.receive(kPatient);
    EXPECT_EQ(to_vector(message.payload.bytes), bytes);
    receiver.commit(message.end, kPatient);
    sender.flush(kPatient);
    return from.statistics().flows.at(0).transport;
  }

  FlowTransport transport_between(const EndpointOptions& sending, const EndpointOptions& receiving,
                                  const std::string& host = "127.0.0.1") {
    Endpoint from(sending);
    Endpoint to(receiving);
    return send_one(from, to, host + ":" + std::to_string(to.address().port));
  }

  static bool shares_memory(Endpoint& endpoint, const Address& peer) {
    bool shares = false;
    endpoint.with_transport([&](Transport& transport) { shares = transport.shares_memory_with(peer); });
    return shares;
  }

  const Key key_ = Key::generate();
};

TEST_F(LocalStreams, UseSharedMemoryOnlyIfBothEndsAskForIt) {
  EXPECT_EQ(transport_between(options(), options()), FlowTransport::shared_memory);
  EXPECT_EQ(transport_between(options(), options(loopback(), false)), FlowTransport::udp);
  EXPECT_EQ(transport_between(options(loopback(), false), options()), FlowTransport::udp);
  EXPECT_EQ(transport_between(options(loopback(), {}), options(loopback(), {})), FlowTransport::udp);
}

TEST_F(LocalStreams, FollowAForwardedPortPastAnEndpointThatListensThere) {
  const std::string forward = R"(nft 'add table ip t; add chain ip t c { type nat hook output priority -100; };
      add rule ip t c ip daddr 127.0.0.1 udp dport 7000 dnat to 127.0.0.1:7001')";
  const auto test = [&] {
    Endpoint from(options());
    const Endpoint bystander(options(Address::ipv4(0, 7000)));
    Endpoint to(options(loopback(7001)));
    EXPECT_EQ(send_one(from, to, loopback(7000)), FlowTransport::udp);
  };
  if (!in_own_network(forward, test)) GTEST_SKIP() << "needs a network namespace";
}

TEST_F(LocalStreams, CarryMessagesOfAllSizesBothWaysAtOnce) {
  const std::vector<size_t> sizes{0, 1, 63, 64, 65'535, 65'536, 65'537, 1 << 20, 0, 9'000'001, 13, 5'000'000};
  Endpoint left(options());
  Endpoint right(options());
  const auto exchange = [&](Endpoint& own, const Address& peer) {
    Sender sender = own.open_sender(peer, "s");
    Receiver receiver = own.open_receiver("s");
    for (const size_t size : sizes) sender.send(random_bytes(size, size), kPatient);
    for (const size_t size : sizes) {
      ByteVector buffer(size);
      const Message message = size % 2 == 0 ? receiver.receive(kPatient) : receiver.receive_into(buffer, kPatient);
      EXPECT_TRUE(std::ranges::equal(message.payload.bytes, random_bytes(size, size))) << size;
      receiver.commit(message.end, kPatient);
    }
    const std::jthread finishing([&] { sender.finish(kPatient); });
    const Message end = receiver.receive(kPatient);
    EXPECT_TRUE(end.end.ended);
    receiver.commit(end.end, kPatient);
  };
  const std::jthread other([&] { exchange(right, left.address()); });
  exchange(left, right.address());
  EXPECT_EQ(left.statistics().flows.at(0).transport, FlowTransport::shared_memory);
}

TEST_F(LocalStreams, CountTowardNoBurstAndNoNic) {
  EndpointOptions slow = options();
  slow.settings.nic_rate = Rate::bits_per_second(1e3);  // The message would take 40 minutes.
  Endpoint from(slow);
  Endpoint to(options());
  from.declare_burst(Bytes(300'000));
  EXPECT_EQ(send_one(from, to, to.address()), FlowTransport::shared_memory);
  EXPECT_EQ(from.statistics().flows.at(0).sent, Bytes(300'000));
  EXPECT_EQ(from.statistics().bursts.completed, 0);
}

TEST_F(LocalStreams, KeepToTheReceiveWindowWithoutHoldingUpOtherStreams) {
  Endpoint from(options());
  Endpoint to(options());
  Sender held = from.open_sender(to.address(), "held");
  const Receiver unread = to.open_receiver("held", {{}, Bytes(2'000'000)});
  for (int count = 0; count < 8; ++count) held.send(ByteVector(1'000'000), kPatient);
  ASSERT_TRUE(eventually([&] { return from.statistics().flows.at(0).activity == FlowActivity::receiver_limited; }));
  EXPECT_EQ(send_one(from, to, to.address()), FlowTransport::shared_memory);
  EXPECT_EQ(from.statistics().flows.at(0).sent, Bytes(2'300'000));
}

TEST_F(LocalStreams, FindAReceiverThatOpensLater) {
  const bool permitted = in_own_network("", [&] {
    Endpoint from(options());
    const Sender early = from.open_sender(loopback(7000), "early");
    std::this_thread::sleep_for(50ms);
    Endpoint to(options(loopback(7000)));
    EXPECT_EQ(send_one(from, to, to.address()), FlowTransport::shared_memory);
  });
  if (!permitted) GTEST_SKIP() << "this needs a network namespace";
}

TEST_F(LocalStreams, ReachAWildcardAtEveryAddressOfTheHostAndAtNoOther) {
  const bool permitted = in_own_network("ip addr add 10.1.0.1/32 dev lo", [&] {
    const Address anywhere = Address::ipv4(0, 0);
    for (const std::string host : {"127.0.0.1", "127.0.1.1", "10.1.0.1", "[::1]"}) {
      EXPECT_EQ(transport_between(options(anywhere), options(anywhere), host), FlowTransport::shared_memory) << host;
    }
    // The ranks of other hosts often listen at the same port.
    Endpoint from(options(anywhere));
    const Endpoint wildcard(options(anywhere.with_port(7000)));
    const Endpoint bound(options(loopback(7001)));
    EXPECT_TRUE(shares_memory(from, Address::resolve("10.1.0.1:7000")));
    EXPECT_FALSE(shares_memory(from, Address::resolve("10.1.0.2:7000")));
    EXPECT_FALSE(shares_memory(from, Address::resolve("[::1]:7000")));
    EXPECT_TRUE(shares_memory(from, loopback(7001)));
    EXPECT_FALSE(shares_memory(from, Address::resolve("10.1.0.1:7001")));
  });
  if (!permitted) GTEST_SKIP() << "this needs a network namespace";
}

TEST_F(LocalStreams, StayOnUdpToAnAddressThatOnlyForwardsToANeighbour) {
  const std::string forward =
      "nft 'add table ip t; add chain ip t c { type nat hook output priority -100; };"
      "add rule ip t c udp dport 7001 redirect to 7000'";
  const bool permitted = in_own_network(forward, [&] {
    Endpoint from(options());
    Endpoint to(options(loopback(7000)));
    EXPECT_EQ(send_one(from, to, loopback(7001)), FlowTransport::udp);
  });
  if (!permitted) GTEST_SKIP() << "this needs a network namespace";
}

TEST_F(LocalStreams, NeedThePeersKey) {
  EndpointOptions other_job = options();
  other_job.key = Key::generate();
  Endpoint from(options());
  Endpoint to(other_job);
  EXPECT_FALSE(shares_memory(from, to.address()));
  {
    const Receiver receiver = to.open_receiver("s");
    Sender sender = from.open_sender(to.address(), "s", {{.timeout = 500ms}});
    EXPECT_THAT([&] { sender.finish(kPatient); }, throws_error(ErrorCode::peer_silent));
    EXPECT_THAT(mapped_links(), testing::IsEmpty());
  }
  Endpoint told(options());
  EXPECT_EQ(send_one(told, to, to.address(), {{}, false, other_job.key}), FlowTransport::shared_memory);
}

// A live local peer ignores another key. To take that for a closed port would name a paused rank as dead.
TEST_F(LocalStreams, ReportNoRefusalByALocalPeerThatIsAddressedWithAnotherKey) {
  std::atomic<int> refusals = 0;
  Endpoint from(options());
  Endpoint to(options());
  from.on_refusal([&](const Address&) { ++refusals; });
  send_one(from, to, to.address());
  Sender wrong_key = from.open_sender(to.address(), "s", {{.timeout = 500ms}, false, Key::generate()});
  EXPECT_THAT([&] { wrong_key.finish(kPatient); }, throws_error(ErrorCode::peer_silent));
  EXPECT_EQ(refusals, 0);
}

TEST_F(LocalStreams, UseUdpBeyondTheLimitOnLinks) {
  Endpoint from(options());
  std::vector<Endpoint> local_peers;
  std::vector<Sender> senders;
  for (int count = 0; count < 66; ++count) {
    Endpoint& to = local_peers.emplace_back(options());
    const std::string name = std::to_string(count);
    senders.push_back(from.open_sender(to.address(), name));
    senders.back().send(to_vector(name), kPatient);
    EXPECT_EQ(to_vector(to.open_receiver(name).receive(kPatient).payload.bytes), to_vector(name));
  }
  const Statistics statistics = from.statistics();
  EXPECT_EQ(std::ranges::count(statistics.flows, FlowTransport::shared_memory, &FlowStatistics::transport), 64);
  EXPECT_THAT(statistics.warnings, testing::Contains(testing::HasSubstr("at most 64 neighbours")));
}

TEST_F(LocalStreams, UseUdpBeyondTheLimitOnAcceptedLinks) {
  Endpoint hub(options());
  std::vector<Endpoint> local_peers;
  std::vector<Sender> senders;
  int links = 0;
  for (int count = 0; count < 66; ++count) {
    Endpoint& from = local_peers.emplace_back(options());
    const std::string name = std::to_string(count);
    senders.push_back(from.open_sender(hub.address(), name));
    senders.back().send(to_vector(name), kPatient);
    EXPECT_EQ(to_vector(hub.open_receiver(name).receive(kPatient).payload.bytes), to_vector(name));
    links += from.statistics().flows.at(0).transport == FlowTransport::shared_memory ? 1 : 0;
  }
  EXPECT_EQ(links, 64);
}

TEST_F(LocalStreams, LeaveTheProgramItsLastDescriptors) {
  Endpoint from(options());
  Endpoint to(options());
  rlimit before{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &before), 0);
  const rlimit limit{1024, before.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  std::vector<Descriptor> held;
  while (held.empty() || held.back().get() < 800) held.emplace_back(checked(dup(STDERR_FILENO), "cannot duplicate"));
  EXPECT_EQ(send_one(from, to, to.address()), FlowTransport::udp);
  EXPECT_THAT(from.statistics().warnings, testing::Contains(testing::HasSubstr("few descriptors left")));
  setrlimit(RLIMIT_NOFILE, &before);
}

TEST_F(LocalStreams, FailAtBothEndsIfEitherRingIsOverwritten) {
  for (const auto ring : {&LinkMemory::forward_control, &LinkMemory::reply_control}) {
    Endpoint from(options());
    Endpoint to(options());
    Sender sender = from.open_sender(to.address(), "s");
    Receiver receiver = to.open_receiver("s");
    sender.send(to_vector("first"), kPatient);
    receiver.commit(receiver.receive(kPatient).end, kPatient);
    // The reader polls as its call ends, and the writer is held so that it cannot mend the position first.
    const auto [writing, reading] =
        ring == &LinkMemory::forward_control ? std::pair(&from, &to) : std::pair(&to, &from);
    writing->with_transport([&, reading = reading](Transport&) {
      std::thread([&] {
        reading->with_transport(
            [&](Transport&) { (static_cast<LinkMemory*>(mapped_links().at(0))->*ring).written = UINT64_MAX / 3; });
      }).join();
    });
    EXPECT_THAT([&] { receiver.receive(kPatient); }, throws_error(ErrorCode::aborted, "is corrupt"));
    EXPECT_THAT([&] { sender.finish(kPatient); }, throws_error(ErrorCode::aborted, "is corrupt"));
  }
}

TEST_F(LocalStreams, LeaveNoMemoryOnceTheirPeerHasClosed) {
  Endpoint to(options());
  {
    Endpoint from(options());
    send_one(from, to, to.address());
    EXPECT_EQ(mapped_links().size(), 2);
  }
  eventually([] { return mapped_links().empty(); }, kPatient.timeout);
  EXPECT_THAT(mapped_links(), testing::IsEmpty());
}

}  // namespace
}  // namespace taketurns
