// Late, slow, dead and departing peers.
#include "fixture.h"
#include "nccl/handle.h"
#include "support/eventually.h"

namespace taketurns::nccl {
namespace {

using testing::ContainsRegex;
using Faults = PluginTest;
using Clock = std::chrono::steady_clock;

/// One channel, whose other end the other rank has.
void add_end(const Net& net, const Bootstrap& other, Channel::End end, Channels& channels) {
  channels.emplace_back(net, end, end == Channel::End::sender ? net.connect(other.receive()) : accept_from(net, other),
                        1, Channel::Options{});
}

TEST_F(Faults, RanksMayConnectAndThenIdleForLongerThanTheSilence) {
  set("TAKETURNS_SILENCE", "1s");
  OtherRank late([](const Bootstrap& first) {
    std::this_thread::sleep_for(1300ms);
    const Net net(NCCL_PLUGIN);
    Channels channels;
    add_end(net, first, Channel::End::sender, channels);
    carry(channels, mixed_slices());
  });
  {
    const Net net(NCCL_PLUGIN);
    Channels channels;
    add_end(net, late.bootstrap(), Channel::End::receiver, channels);
    std::this_thread::sleep_for(1300ms);
    carry(channels, mixed_slices());
  }
  EXPECT_EQ(late.join(), 0);
}

/// This process has one end of a connection, and both carry slices until something goes wrong.
class OneEnd : public PluginTest, public testing::WithParamInterface<Channel::End> {
 protected:
  void start(int rounds) {
    other_.emplace([&](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN);
      Channels channels;
      add_end(net, first, GetParam() == Channel::End::sender ? Channel::End::receiver : Channel::End::sender, channels);
      carry(channels, mixed_slices(rounds + 1));
    });
    add_end(net_.emplace(NCCL_PLUGIN), other_->bootstrap(), GetParam(), channels_);
    carry(channels_, mixed_slices());
    channels_[0].queue(mixed_slices(rounds));
  }

  std::optional<OtherRank> other_;
  std::optional<Net> net_;
  Channels channels_;
};
INSTANTIATE_TEST_SUITE_P(Faults, OneEnd, testing::Values(Channel::End::sender, Channel::End::receiver),
                         [](const auto& end) { return end.param == Channel::End::sender ? "Sender" : "Receiver"; });

TEST_P(OneEnd, NamesAKilledPeerWithinTwoSeconds) {
  start(100);
  const Clock::time_point killed = Clock::now();
  kill(other_->process(), SIGKILL);
  const NetError error = error_of([&] { carry(channels_); });
  EXPECT_LT(Clock::now() - killed, 2s);
  EXPECT_EQ(error.result, Result::remote_error);
  EXPECT_THAT(error.what(), AllOf(HasSubstr(fmt::format("process {} on ", other_->process())),
                                  HasSubstr("at 127.0.0.1:"), HasSubstr("its port is closed")));
}

TEST_P(OneEnd, CarriesSlicesAndNamesAKilledPeerOverSharedMemoryToo) {
  set("TAKETURNS_SHARED_MEMORY", "");
  const bool permitted = run_in_own_network([&] {
    drop_packets("udp length > 1000");
    start(100);
    const Clock::time_point killed = Clock::now();
    kill(other_->process(), SIGKILL);
    EXPECT_THAT(error_of([&] { carry(channels_); }).what(),
                HasSubstr(fmt::format("process {} on ", other_->process())));
    EXPECT_LT(Clock::now() - killed, 2s);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_P(OneEnd, NamesAKilledPeerWithoutIcmp) {
  set("TAKETURNS_SILENCE", "10s");
  const bool permitted = run_in_own_network([&] {
    drop_packets("meta l4proto icmp");
    start(100);
    const Clock::time_point killed = Clock::now();
    kill(other_->process(), SIGKILL);
    EXPECT_THAT(error_of([&] { carry(channels_); }).what(), HasSubstr("its port is closed"));
    EXPECT_LT(Clock::now() - killed, 2s);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_P(OneEnd, NamesAKilledPeerOnceAFirewallLetsTcpPass) {
  set("TAKETURNS_SILENCE", "10s");
  const bool permitted = run_in_own_network([&] {
    shell(
        "nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; }; "
        "add rule ip wall in meta l4proto tcp reject'");
    start(100);
    std::this_thread::sleep_for(1s);
    shell("nft flush ruleset");
    for (int tries = 0; tries < 300 && output_of("ss -Htn state established").empty(); ++tries)
      std::this_thread::sleep_for(100ms);
    std::this_thread::sleep_for(1s);  // For the greeting.
    kill(other_->process(), SIGKILL);
    EXPECT_THAT(error_of([&] { carry(channels_); }).what(), HasSubstr("its port is closed"));
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_P(OneEnd, NamesAPeerThatIsKilledSoonAfterACutHasResetItsConnection) {
  set("TAKETURNS_SILENCE", "10s");
  const bool permitted = run_in_own_network([&] {
    start(100);
    shell(
        "nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; }; "
        "add rule ip wall in meta l4proto udp drop; add rule ip wall in tcp flags & rst == 0 reject with tcp reset'");
    std::this_thread::sleep_for(1000ms);
    shell("ss -HKtn state established");  // A signed connection ignores the firewall's resets.
    std::this_thread::sleep_for(1500ms);
    ASSERT_EQ(output_of("ss -Htn state established"), "");
    shell("nft flush ruleset");
    std::this_thread::sleep_for(1500ms);
    kill(other_->process(), SIGKILL);
    EXPECT_THAT(error_of([&] { carry(channels_); }).what(), HasSubstr("its port is closed"));
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

// Each reset would otherwise leave the ranks without a connection for Witness::kRedialInterval.
TEST_P(OneEnd, DialsAgainSoonAfterAResetThoughUdpPasses) {
  const bool permitted = run_in_own_network([&] {
    start(100);
    const Clock::time_point began = Clock::now();
    for (int round = 0; round < 6; ++round) {
      shell("ss -HKtn state established");
      ASSERT_TRUE(eventually([] { return !output_of("sleep 0.1; ss -Htn state established").empty(); }));
    }
    EXPECT_LT(Clock::now() - began, 4 * Witness::kRedialInterval);
    std::this_thread::sleep_for(1s);  // For the greeting.
    kill(other_->process(), SIGKILL);
    EXPECT_THAT(error_of([&] { carry(channels_); }).what(), HasSubstr("its port is closed"));
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Faults, ASendOfWhichNothingPassesFailsAtTheSilence) {
  set("TAKETURNS_SILENCE", "6s");
  const bool permitted = run_in_own_network([&] {
    const Net net(NCCL_PLUGIN);
    const Link link(net);
    drop_packets("udp length > 500");
    std::array<std::byte, 1024> bytes{};
    const Clock::time_point began = Clock::now();
    EXPECT_EQ(error_of([&] { net.wait(net.isend(link.sender, bytes)); }).result, Result::remote_error);
    EXPECT_GT(Clock::now() - began, 5500ms);
    EXPECT_LT(Clock::now() - began, 8s);
    net.close_sender(link.sender);
    net.close_receiver(link.receiver);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_P(OneEnd, FailsAtTheSilenceThoughTheShortEndsOfItsSlicesPass) {
  set("TAKETURNS_SILENCE", "6s");
  const bool permitted = run_in_own_network([&] {
    start(100);
    const Clock::time_point before = Clock::now();
    drop_packets("udp length > 500");
    const Clock::time_point after = Clock::now();
    EXPECT_EQ(error_of([&] { carry(channels_); }).result, Result::remote_error);
    EXPECT_GT(Clock::now() - before, 5500ms);
    EXPECT_LT(Clock::now() - after, 8s);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_P(OneEnd, OutlastsCutsThatResetItsConnectionAndThenAPause) {
  const bool permitted = run_in_own_network([&] {
    start(3);
    for (const Duration length : {2500ms, 1200ms, 2500ms}) {
      ASSERT_TRUE(eventually([] { return !output_of("ss -Htn state established").empty(); }));
      shell(
          "nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; }; "
          "add rule ip wall in meta l4proto udp drop; add rule ip wall in tcp flags & rst == 0 reject with tcp reset'");
      std::this_thread::sleep_for(length / 2);
      shell("ss -HKtn state established");  // A signed connection ignores the firewall's resets.
      std::this_thread::sleep_for(length / 2);
      ASSERT_EQ(output_of("ss -Htn state established"), "");
      shell("nft flush ruleset");
      std::this_thread::sleep_for(500ms);
    }
    kill(other_->process(), SIGSTOP);
    std::this_thread::sleep_for(2s);
    kill(other_->process(), SIGCONT);
    carry(channels_);
    channels_.clear();
    EXPECT_EQ(other_->join(), 0);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_P(OneEnd, OutlastsAFirewallThatRejects) {
  const bool permitted = run_in_own_network([&] {
    start(3);
    shell(
        "nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; }; "
        "add rule ip wall in meta l4proto udp reject'");
    for (const auto until = Clock::now() + 2s; Clock::now() < until; std::this_thread::sleep_for(1ms))
      progress(channels_);
    shell("nft flush ruleset");
    carry(channels_);
    channels_.clear();
    EXPECT_EQ(other_->join(), 0);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_P(OneEnd, NamesAFrozenPeerAfterTheSilence) {
  set("TAKETURNS_SILENCE", "1s");
  start(100);
  kill(other_->process(), SIGSTOP);
  EXPECT_THAT(error_of([&] { carry(channels_); }).what(),
              AllOf(HasSubstr(fmt::format("process {} on ", other_->process())), HasSubstr("silent for 1s")));
}

TEST_P(OneEnd, OutlastsAPauseAndNamesTheSilentPeerMeanwhile) {
  start(3);
  kill(other_->process(), SIGSTOP);
  for (const auto until = Clock::now() + 2s; Clock::now() < until; std::this_thread::sleep_for(1ms))
    progress(channels_);
  EXPECT_THAT(Net::log(), ContainsRegex(fmt::format("process {} on [^ ]+ at [^ ]+ is silent", other_->process())));
  kill(other_->process(), SIGCONT);
  carry(channels_);
  channels_.clear();
  EXPECT_EQ(other_->join(), 0);
}

// The address sanitizer sees any use of the buffers, which the channel frees before it closes.
TEST_P(OneEnd, ClosingWithRequestsUnderWayFailsThePeer) {
  start(100);
  for (int i = 0; i < 4; ++i) progress(channels_);
  channels_.clear();
  const int status = other_->join();
  EXPECT_TRUE(WIFEXITED(status) && WEXITSTATUS(status) == 1) << status;
}

TEST_F(Faults, TheLastOfManyConnectionsNamesAKilledPeerAsSoon) {
  const auto connect_many = [](const Net& net, const Bootstrap& other, Channels& channels) {
    for (int i = 0; i < 600; ++i) connect_both_ways(net, other, channels, {.slot_size = 64});
  };
  OtherRank other([&](const Bootstrap& first) {
    const Net net(NCCL_PLUGIN);
    Channels channels;
    connect_many(net, first, channels);
    first.receive();
  });
  const Net net(NCCL_PLUGIN);
  Channels channels;
  connect_many(net, other.bootstrap(), channels);
  const Clock::time_point killed = Clock::now();
  kill(other.process(), SIGKILL);
  for (const size_t index : {channels.size() - 2, channels.size() - 1}) {
    channels[index].queue(std::vector<Channel::Slice>{{64}});
    const NetError error = error_of([&] {
      while (channels[index].progress()) std::this_thread::yield();
    });
    EXPECT_THAT(error.what(), HasSubstr(fmt::format("process {} on ", other.process())));
  }
  EXPECT_LT(Clock::now() - killed, 2s);
}

TEST_F(Faults, ClosingAtOnceUnderLossDropsNothing) {
  const auto rank = [](const Bootstrap& other) {
    const Net net(NCCL_PLUGIN);
    for (int round = 0; round < 3; ++round) {
      Channels channels;
      for (int i = 0; i < 4; ++i) connect_both_ways(net, other, channels);
      carry(channels, std::vector<Channel::Slice>{{100'000}, {0}, {100}});
    }
  };
  const bool permitted = run_in_own_network([&] {
    drop_packets("numgen random mod 100 < 15");
    OtherRank other(rank);
    rank(other.bootstrap());
    EXPECT_EQ(other.join(), 0);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

enum class Ending : uint8_t { close, exit, close_in_exit_handler };
constexpr std::array kEndings{"Close", "Exit", "CloseInExitHandler"};
class Leaving : public PluginTest, public testing::WithParamInterface<Ending> {};
INSTANTIATE_TEST_SUITE_P(Faults, Leaving, testing::Values(Ending::close, Ending::exit, Ending::close_in_exit_handler),
                         [](const auto& ending) { return kEndings[ending.index]; });

TEST_P(Leaving, AReceiverRepeatsItsLastAcknowledgementIfThatWasLost) {
  const bool permitted = run_in_own_network([&] {
    OtherRank other([](const Bootstrap& first) {
      static const Net* net = nullptr;
      static void* receiver = nullptr;
      // Being first, it runs after the plugin's own.
      if (GetParam() == Ending::close_in_exit_handler) std::atexit([] { net->close_receiver(receiver); });
      net = new Net(NCCL_PLUGIN);
      receiver = accept_from(*net, first);
      std::array<std::byte, 100> buffer;
      first.send();
      first.receive();
      net->irecv(receiver, buffer);
      std::this_thread::sleep_for(100ms);  // It leaves with the slice delivered, and the request untested.
      first.send();
      if (GetParam() != Ending::close) std::exit(0);
      net->close_receiver(receiver);
    });
    const Net net(NCCL_PLUGIN);
    const HandleBytes handle = other.bootstrap().receive();
    void* sender = net.connect(handle);
    other.bootstrap().receive();
    drop_packets(fmt::format("udp sport {}", Handle::read(&handle).listener.port));
    std::array<std::byte, 100> bytes{};
    void* request = net.isend(sender, bytes);
    other.bootstrap().send();
    other.bootstrap().receive();
    std::this_thread::sleep_for(200ms);
    EXPECT_EQ(net.test(request), -1);
    shell("nft flush ruleset");
    EXPECT_EQ(net.wait(request), bytes.size());
    net.close_sender(sender);
    EXPECT_EQ(other.join(), 0);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

// A rank's GPU may be done with a collective before the proxy is, and PyTorch may then abort the communicator.
TEST_P(Leaving, ASenderDeliversALastSendThatItNeverTested) {
  const bool permitted = run_in_own_network([&] {
    OtherRank other([](const Bootstrap& first) {
      static const Net* net = nullptr;
      static void* sender = nullptr;
      static std::array<std::byte, 100> bytes{};
      if (GetParam() == Ending::close_in_exit_handler) std::atexit([] { net->close_sender(sender); });
      net = new Net(NCCL_PLUGIN);
      sender = net->connect(first.receive());
      void* region = net->register_memory(sender, bytes);
      first.send();
      first.receive();
      net->isend(sender, bytes, region);
      first.send();
      if (GetParam() != Ending::close) std::exit(0);
      net->deregister_memory(sender, region);
      net->close_sender(sender);
    });
    const Net net(NCCL_PLUGIN);
    void* receiver = accept_from(net, other.bootstrap());
    other.bootstrap().receive();
    drop_packets("meta l4proto udp");
    other.bootstrap().send();
    other.bootstrap().receive();
    std::array<std::byte, 100> buffer;
    void* request = net.irecv(receiver, buffer);
    shell("sleep 0.1; nft flush ruleset");
    EXPECT_EQ(net.wait(request), buffer.size());
    EXPECT_EQ(other.join(), 0);
    net.close_receiver(receiver);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_P(Leaving, ASenderWaitsForASliceThatTakesLongButMoves) {
  constexpr size_t kSize = 3 << 20;
  set("TAKETURNS_MTU", "1500B");
  const bool permitted = run_in_own_network([&] {
    shell("ip link set lo mtu 1500 gso_max_segs 1; tc qdisc add dev lo root tbf rate 8mbit burst 16k latency 50ms");
    OtherRank other([](const Bootstrap& first) {
      static const Net* net = nullptr;
      static void* sender = nullptr;
      static std::array<std::byte, kSize> bytes{};
      if (GetParam() == Ending::close_in_exit_handler) std::atexit([] { net->close_sender(sender); });
      net = new Net(NCCL_PLUGIN);
      sender = net->connect(first.receive());
      net->isend(sender, bytes);
      if (GetParam() != Ending::close) std::exit(0);
      net->close_sender(sender);
    });
    const Net net(NCCL_PLUGIN);
    void* receiver = accept_from(net, other.bootstrap());
    std::vector<std::byte> buffer(kSize);
    EXPECT_EQ(net.wait(net.irecv(receiver, buffer)), kSize);
    EXPECT_EQ(other.join(), 0);
    net.close_receiver(receiver);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Faults, ClosingWaitsForASliceThatMovesWhileHeartbeatsAreLost) {
  constexpr size_t kSize = 3 << 20;
  set("TAKETURNS_MTU", "1500B");
  set("TAKETURNS_NIC_RATE", "7Mbit");
  const bool permitted = run_in_own_network([&] {
    OtherRank other([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN);
      std::vector<std::byte> bytes(kSize);
      void* sender = net.connect(first.receive());
      first.receive();
      net.isend(sender, bytes);
      net.close_sender(sender);
    });
    const Net net(NCCL_PLUGIN);
    HandleBytes handle;
    void* listener = net.listen(handle);
    other.bootstrap().send(handle);
    void* receiver = net.accept(listener);
    drop_packets(fmt::format("udp dport {} udp length 0-200", Handle::read(&handle).listener.port));
    other.bootstrap().send();
    std::vector<std::byte> buffer(kSize);
    void* request = net.irecv(receiver, buffer);
    shell("sleep 2.7; nft flush ruleset");
    EXPECT_EQ(net.wait(request), kSize);
    EXPECT_EQ(other.join(), 0);
    net.close_receiver(receiver);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Faults, ClosingGivesUpOnAFrozenReceiver) {
  const OtherRank other([](const Bootstrap& first) {
    const Net net(NCCL_PLUGIN);
    accept_from(net, first);
    first.receive();
  });
  const Net net(NCCL_PLUGIN);
  void* sender = net.connect(other.bootstrap().receive());
  kill(other.process(), SIGSTOP);
  waitpid(other.process(), nullptr, WUNTRACED);
  std::array<std::byte, 100> bytes{};
  net.isend(sender, bytes);
  const Clock::time_point began = Clock::now();
  net.close_sender(sender);
  EXPECT_LT(Clock::now() - began, 4s);
}

// The receiver is killed as soon as its receive is done, and at first nothing that it sends over UDP gets through.
TEST_F(Faults, AReceiveAwaitsItsReceiptAndItsSendOutlastsTheReceiver) {
  const bool permitted = run_in_own_network([&] {
    OtherRank other([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN);
      void* receiver = accept_from(net, first);
      first.send();
      std::array<std::byte, 100> buffer;
      net.wait(net.irecv(receiver, buffer));
      raise(SIGKILL);
    });
    const Net net(NCCL_PLUGIN);
    const HandleBytes handle = other.bootstrap().receive();
    void* sender = net.connect(handle);
    other.bootstrap().receive();
    // Both ends of the connection, which are probed once they have been greeted.
    ASSERT_TRUE(eventually([] { return std::stoi(output_of("ss -Htno state established | grep -c keepalive")) >= 2; }));
    drop_packets(fmt::format("udp sport {}", Handle::read(&handle).listener.port));
    std::array<std::byte, 100> bytes{};
    std::vector<std::byte> too_much_to_hold(5 << 20);
    void *received = net.isend(sender, bytes), *unreceived = net.isend(sender, too_much_to_hold);
    std::this_thread::sleep_for(1s);
    ASSERT_EQ(waitpid(other.process(), nullptr, WNOHANG), 0);
    shell("nft flush ruleset");
    EXPECT_EQ(other.join(), SIGKILL);
    EXPECT_EQ(net.wait(received), bytes.size());
    EXPECT_EQ(error_of([&] { net.wait(unreceived); }).result, Result::remote_error);
    net.close_sender(sender);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Faults, WithoutTcpOnlyTheLastPostedReceiveAwaitsItsReceipt) {
  const bool permitted = run_in_own_network([&] {
    drop_packets("meta l4proto tcp");
    OtherRank other([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN);
      void* sender = net.connect(first.receive());
      first.receive();
      std::vector bytes(200, std::byte{7});
      for (void* request : {net.isend(sender, bytes), net.isend(sender, bytes)}) net.wait(request);
      net.close_sender(sender);
    });
    const Net net(NCCL_PLUGIN);
    HandleBytes handle;
    void* listener = net.listen(handle);
    other.bootstrap().send(handle);
    void* receiver = net.accept(listener);
    drop_packets(fmt::format("udp sport {}", Handle::read(&handle).listener.port));
    std::array<std::byte, 200> first{}, second{};
    void *earlier = net.irecv(receiver, first), *last = net.irecv(receiver, second);
    other.bootstrap().send();
    EXPECT_EQ(net.wait(earlier), first.size());
    std::this_thread::sleep_for(200ms);
    EXPECT_EQ(net.test(last), -1);
    EXPECT_EQ(second.back(), std::byte{0});
    shell("nft flush ruleset");
    EXPECT_EQ(net.wait(last), second.size());
    EXPECT_EQ(first, second);
    EXPECT_EQ(other.join(), 0);
    net.close_receiver(receiver);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

/// The parameter says whether TCP passes.
class ExitWithoutHandlers : public PluginTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Faults, ExitWithoutHandlers, testing::Bool(),
                         [](const auto& tcp) { return tcp.param ? "WithTcp" : "WithoutTcp"; });

// The cut is longer than an orderly close would wait.
TEST_P(ExitWithoutHandlers, AReceiverThatEndsWithoutExitHandlersDoesNotFailTheLastSend) {
  const bool permitted = run_in_own_network([&] {
    if (!GetParam()) drop_packets("meta l4proto tcp");
    OtherRank other([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN);
      void* receiver = accept_from(net, first);
      first.send();
      std::array<std::byte, 100> buffer;
      net.wait(net.irecv(receiver, buffer));
    });
    const Net net(NCCL_PLUGIN);
    const HandleBytes handle = other.bootstrap().receive();
    void* sender = net.connect(handle);
    other.bootstrap().receive();
    drop_packets(fmt::format("udp sport {}", Handle::read(&handle).listener.port));
    std::array<std::byte, 100> bytes{};
    void* request = net.isend(sender, bytes);
    shell("sleep 2.5; nft flush ruleset");
    EXPECT_EQ(net.wait(request), bytes.size());
    EXPECT_EQ(other.join(), 0);
    net.close_sender(sender);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Faults, AReceiveEndsWellIfItsSenderDiesBeforeTheReceipt) {
  const bool permitted = run_in_own_network([&] {
    OtherRank other([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN);
      std::array bytes{std::byte{7}};
      void* sender = net.connect(first.receive());
      for (int i = 0; i < 2; ++i) net.isend(sender, bytes);
      std::this_thread::sleep_for(500ms);
    });
    const Net net(NCCL_PLUGIN);
    void* receiver = accept_from(net, other.bootstrap());
    EXPECT_EQ(other.join(), 0);
    for (int i = 0; i < 2; ++i) {
      std::array<std::byte, 1> buffer{};
      EXPECT_EQ(net.wait(net.irecv(receiver, buffer)), 1);
      EXPECT_EQ(buffer[0], std::byte{7});
    }
    net.close_receiver(receiver);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

// As when the root of a broadcast ends before a slow rank has begun it.
TEST_F(Faults, SlicesThatArrivedOutlastTheirSender) {
  const Net net(NCCL_PLUGIN);
  const Link link(net);
  std::array<std::byte, 2> sent{std::byte{1}, std::byte{2}}, received{};
  for (std::byte& each : sent) net.isend(link.sender, {&each, 1});
  net.close_sender(link.sender);
  std::this_thread::sleep_for(50ms);
  for (std::byte& each : received) EXPECT_EQ(net.wait(net.irecv(link.receiver, {&each, 1})), 1);
  EXPECT_EQ(received, sent);
  EXPECT_THAT(error_of([&] { net.wait(net.irecv(link.receiver, received)); }).what(), HasSubstr("closed"));
  net.close_receiver(link.receiver);
}

TEST_F(Faults, AChildThatIsForkedDuringTrafficClosesAndExitsHarmlessly) {
  const Net net(NCCL_PLUGIN);
  Channels channels;
  add_link(net, channels);
  for (int round = 0; round < 3; ++round) {
    for (Channel& channel : channels) channel.queue(mixed_slices());
    for (int i = 0; i < 4; ++i) progress(channels);
    OtherRank child([&](const Bootstrap&) {
      channels.clear();
#ifndef __SANITIZE_ADDRESS__  // Its leak check would report the parent's objects, which a child must leave alone.
      std::exit(0);
#endif
    });
    carry(channels);
    EXPECT_EQ(child.join(), 0);
  }
}

}  // namespace
}  // namespace taketurns::nccl
