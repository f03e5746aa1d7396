// One communicator neither inherits another's troubles nor disturbs it.
#include "fixture.h"
#include "nccl/handle.h"

namespace taketurns::nccl {
namespace {

using Communicators = PluginTest;

void exchange_slices(const Net& net, const Bootstrap& other) {
  Channels channels;
  connect_both_ways(net, other, channels);
  for (int i = 0; i < 5; ++i) {
    carry(channels, std::vector<Channel::Slice>{{100}});
    std::this_thread::sleep_for(100ms);
  }
}

TEST_F(Communicators, ANewOneWorksRightAfterAPauseThatFailedTheLastOne) {
  set("TAKETURNS_SILENCE", "2s");
  const auto rank = [](const Bootstrap& other, const std::function<void()>& meanwhile) {
    const Net net(NCCL_PLUGIN);
    HandleBytes handle;
    void* listener = net.listen(handle);  // It keeps the endpoint open.
    Channels old;
    connect_both_ways(net, other, old);
    meanwhile();
    exchange_slices(net, other);
    net.close_listener(listener);
  };
  OtherRank paused([&](const Bootstrap& first) { rank(first, [] { raise(SIGSTOP); }); });
  rank(paused.bootstrap(), [&] {
    waitpid(paused.process(), nullptr, WUNTRACED);
    std::this_thread::sleep_for(2500ms);
    kill(paused.process(), SIGCONT);
  });
  EXPECT_EQ(paused.join(), 0);
}

TEST_F(Communicators, ANewOneTakesOverThePortOfOneThatIsStillClosing) {
  const bool permitted = run_in_own_network([&] {
    const OtherRank sender([](const Bootstrap& first) {
      const Net net(NCCL_PLUGIN);
      std::array<std::byte, 1> bytes{};
      net.isend(net.connect(first.receive()), bytes);
      std::this_thread::sleep_for(300ms);
      raise(SIGSTOP);
    });
    set("TAKETURNS_PORTS", "20000-20000");
    set("LOCAL_WORLD_SIZE", "1");
    const Net net(NCCL_PLUGIN);
    void* receiver = accept_from(net, sender.bootstrap());
    waitpid(sender.process(), nullptr, WUNTRACED);
    std::array<std::byte, 1> buffer;
    net.irecv(receiver, buffer);
    const std::jthread closing([&] { net.close_receiver(receiver); });  // It lingers for the frozen sender.
    std::this_thread::sleep_for(300ms);
    HandleBytes handle;
    net.close_listener(net.listen(handle));
    EXPECT_EQ(Handle::read(&handle).listener.port, 20000);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Communicators, ANewOneLeavesTheDevicesOfTheOthersAlone) {
  set("NCCL_SOCKET_IFNAME", "nic");
  for (const int version : {11, 8}) {
    const bool permitted = run_in_own_network([&] {
      for (int nic = 0; nic < 2; ++nic) {
        shell(fmt::format("ip link add nic{0} type veth peer name far{0}; ip addr add 192.0.2.1{0}/24 dev nic{0};"
                          "ip link set nic{0} up; ip link set far{0} up;",
                          nic) +
              wait_for_link(fmt::format("nic{}", nic)));
      }
      const Net first(NCCL_PLUGIN, version);
      shell("ip link set nic0 down");
      const Net second(NCCL_PLUGIN, version);
      const std::vector<Net::Device> devices = first.devices();
      ASSERT_EQ(devices.size(), 2);
      EXPECT_EQ(devices[1].name, "nic1");
    });
    if (!permitted) GTEST_SKIP() << "no network namespaces";
  }
}

}  // namespace
}  // namespace taketurns::nccl
