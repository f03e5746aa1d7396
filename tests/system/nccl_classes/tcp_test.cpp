// Two processes over the TCP plugin, on a link that the kernel serves in two classes.
#include <gmock/gmock.h>

#include "mock_plugin.h"
#include "nccl/rank.h"
#include "nccl_classes/inner.h"
#include "promises/seeds.h"

namespace taketurns::nccl::classes {
namespace {

using namespace std::chrono_literals;

class ClassesOverTcp : public testing::Test {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "needs root";
    shell(TAKETURNS_SOURCE_DIR "/tests/system/nccl_classes/two_classes.sh 2000");
    empty_table() = load_plugin(plugin_file("tcp"));
    set_variables("empty11");
  }

  static double bytes_in(const std::string& queue) {
    const std::string command = "PATH=$PATH:/usr/sbin:/sbin; tc -s class show dev lo classid " + queue + " | grep Sent";
    const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(command.c_str(), "r"), pclose);
    double bytes = 0;
    EXPECT_EQ(std::fscanf(output.get(), " Sent %lf", &bytes), 1);
    return bytes;
  }
  static double low_part() { return bytes_in("1:10") / bytes_in("1:1"); }
};

/// One rank's part. It calls `stop` once it has done the part `until` of its sends.
void exchange(
    const Bootstrap& other, uint64_t seed, double until = 2, const std::function<void()>& stop = [] {}) {
  const Traffic traffic(seed, 400, 1 + static_cast<int>(seed % 8), 20'000);
  const Communicator communicator;
  HandleBytes handle;
  void* const listener = communicator.listen(handle);
  other.send(handle);
  handle = other.receive();
  End sender(communicator.net, communicator.try_connect(handle), true, traffic);
  void* accepted = nullptr;
  while (accepted == nullptr) accepted = communicator.try_accept(listener);
  End receiver(communicator.net, accepted, false, traffic);
  const double left_at_stop = (1 - until) * static_cast<double>(sender.left());
  for (; sender.left() + receiver.left() > 0; std::this_thread::yield()) {
    if (static_cast<double>(sender.left()) < left_at_stop) return stop();
    sender.step();
    receiver.step();
  }
}

TEST_F(ClassesOverTcp, EveryByteArrivesThroughRandomChanges) {
  for (const uint64_t seed : seeds(8)) {
    OtherRank other([&](const Bootstrap& bootstrap) { exchange(bootstrap, seed); });
    exchange(other.bootstrap(), seed);
    EXPECT_EQ(other.join(), 0) << seed;
  }
  EXPECT_NEAR(low_part(), 0.4, 0.15);
}

TEST_F(ClassesOverTcp, APeerThatAbortsOrDiesIsARemoteError) {
  for (const uint64_t seed : seeds(16)) {
    draws.seed(seed);
    const double until = static_cast<double>(below(50)) / 100;
    const bool dies = below(2) == 0;
    OtherRank other([&](const Bootstrap& bootstrap) {
      exchange(bootstrap, seed, until, [&] {
        if (dies) raise(SIGKILL);
      });
    });
    Result result = Result::success;
    try {
      exchange(other.bootstrap(), seed);
    } catch (const NetError& error) {
      result = error.result;
    }
    EXPECT_EQ(result, Result::remote_error) << seed;
    EXPECT_EQ(other.join(), dies ? SIGKILL : 0) << seed;
  }
}

TEST_F(ClassesOverTcp, TheShippedPluginSendsTheHeadOfEachBurstInTheLowClass) {
  set_variables("tcp");
  const auto train = [](const Bootstrap& other) {
    const Net net(plugin_file("taketurns-classes").c_str());
    Channels channels;
    connect_both_ways(net, other, channels, {.slot_size = 8192});
    for (int iteration = 0; iteration < 30; ++iteration) {
      std::this_thread::sleep_for(100ms);
      carry(channels, std::vector<Channel::Slice>(96, {8192}));
    }
  };
  OtherRank other(train);
  train(other.bootstrap());
  EXPECT_EQ(other.join(), 0);
  EXPECT_GT(low_part(), 0.005);
  EXPECT_LT(low_part(), 1.0 / 24);
  EXPECT_THAT(Net::log(), testing::HasSubstr("a connection sent 2880 slices"));
}

}  // namespace
}  // namespace taketurns::nccl::classes
