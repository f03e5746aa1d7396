// What NCCL expects of the table.

#include <barrier>
#include <filesystem>
#include <fstream>

#include "fixture.h"

namespace taketurns::nccl {
namespace {

class Table : public PluginTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Versions, Table, testing::Values(8, 11), testing::PrintToStringParamName());

long entries_in(const char* folder) { return std::distance(std::filesystem::directory_iterator(folder), {}); }

TEST_P(Table, DescribesADeviceForHostMemory) {
  set("TAKETURNS_NIC_RATE", "25Gbit");
  const Net net(NCCL_PLUGIN, GetParam());
  const std::vector<Net::Device> devices = net.devices();
  ASSERT_EQ(devices.size(), 1);
  EXPECT_EQ(devices[0].name, "lo");
  EXPECT_EQ(devices[0].memory_kinds, kHostMemory);
  EXPECT_EQ(devices[0].megabits_per_second, 25'000);
  EXPECT_EQ(devices[0].max_grouped_receives, 1);
  EXPECT_GT(devices[0].latency_us, 0);
  HandleBytes handle;
  EXPECT_THAT(error_of([&] { net.listen(handle, 1); }).what(), HasSubstr("no device 1"));
}

TEST_P(Table, CarriesSlicesBothWaysToARankWithTheOtherVersion) {
  const auto rank = [](int version, const Bootstrap& other) {
    const Net net(NCCL_PLUGIN, version);
    Channels channels;
    for (int i = 0; i < 2; ++i) connect_both_ways(net, other, channels);
    carry(channels, mixed_slices(4));
  };
  OtherRank other(std::bind_front(rank, GetParam() == 8 ? 11 : 8));
  rank(GetParam(), other.bootstrap());
  EXPECT_EQ(other.join(), 0);
}

TEST_P(Table, HoldsAllRequestsSentBeforeTheirReceivesAndTestedInAnyOrder) {
  const Net net(NCCL_PLUGIN, GetParam());
  const Link link(net);
  std::array<std::byte, kMaxRequests> sent, received{};
  std::vector<void*> requests;
  for (size_t i = 0; i < kMaxRequests; ++i) {
    sent[i] = static_cast<std::byte>(i + 1);
    requests.push_back(net.isend(link.sender, {&sent[i], 1}));
  }
  EXPECT_EQ(net.isend(link.sender, sent), nullptr);
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(net.isend(link.sender, sent), nullptr);  // A request that is done stays in use until it is tested.
  for (std::byte& each : received) requests.push_back(net.irecv(link.receiver, {&each, 1}));
  for (; !requests.empty(); requests.pop_back()) EXPECT_EQ(net.wait(requests.back()), 1);
  EXPECT_EQ(received, sent);
  net.close_sender(link.sender);
  net.close_receiver(link.receiver);
}

TEST_P(Table, ASendLargerThanItsReceiveFailsBothEndsWhicheverComesFirst) {
  const Net net(NCCL_PLUGIN, GetParam());
  for (const bool receive_is_first : {true, false}) {
    const Link link(net);
    std::vector<std::byte> large(5000), small(4999), beyond_what_is_held(5 << 20);
    void* receive = receive_is_first ? net.irecv(link.receiver, small) : nullptr;
    void* send = net.isend(link.sender, large);
    std::this_thread::sleep_for(20ms);
    if (!receive_is_first) receive = net.irecv(link.receiver, small);
    EXPECT_EQ(error_of([&] { net.wait(receive); }).result, Result::invalid_usage);
    const NetError error = error_of([&] {
      net.wait(send);
      if (receive_is_first) return;
      // It was done once its receiver held it. This one is too large to be held, so only the error can end it.
      net.wait(net.isend(link.sender, beyond_what_is_held));
    });
    EXPECT_THAT(error.what(), HasSubstr("5000"));
    EXPECT_EQ(error_of([&] { net.register_memory(link.sender, large, 2); }).result, Result::invalid_usage);
    net.close_sender(link.sender);
    net.close_receiver(link.receiver);
  }
}

/// Plays the GPU under NCCL's LL protocol. It takes each 4 bytes of data as soon as the flag behind them shows, and
/// counts those that are wrong. It looks at all words by turns, as the GPU's threads do at once.
size_t count_wrong_words(std::span<uint64_t> received, std::span<const uint64_t> sent) {
  size_t wrong = 0;
  for (size_t shown = 0; shown < received.size(); std::this_thread::yield()) {
    shown = 0;
    for (size_t i = 0; i < received.size(); ++i) {
      const uint64_t word = std::atomic_ref(received[i]).load(std::memory_order_acquire);
      if (word >> 32 != sent[i] >> 32) continue;
      ++shown;
      wrong += word != sent[i];
    }
  }
  return wrong;
}

TEST_P(Table, AGpuThatPollsForFlagsNeverSeesOneBeforeItsData) {
  set("TAKETURNS_MTU", "1501B");  // So that packets begin between data and its flag.
  set("TAKETURNS_GSO", "0");
  const bool permitted = run_in_own_network([&] {
    drop_packets("numgen random mod 100 < 10");
    const Net net(NCCL_PLUGIN, GetParam());
    const Link link(net);
    std::vector<uint64_t> sent(8192), received(sent.size()), simple(1);
    const std::span<std::byte> buffer = std::as_writable_bytes(std::span(received));
    void* region = net.register_memory(link.receiver, buffer);
    for (uint64_t flag = 1; flag <= 20; ++flag) {
      for (size_t i = 0; i < sent.size(); ++i) sent[i] = flag << 32 | static_cast<uint32_t>(0x01010101 * flag + i);
      // Neither the order of the regions nor a missing hint shows that a receive is not one of LL.
      if (flag == 11) net.register_memory(link.receiver, std::as_writable_bytes(std::span(simple)));
      const std::jthread gpu([&] { EXPECT_EQ(count_wrong_words(received, sent), 0); });
      void* receive = net.irecv(link.receiver, buffer, region, GetParam() == 11 && flag % 2 == 1);
      net.wait(net.isend(link.sender, std::as_writable_bytes(std::span(sent))));
      net.wait(receive);
    }
    net.close_sender(link.sender);
    net.close_receiver(link.receiver);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

/// Plays the GPU under LL128, where the last of each 16 words is a flag.
size_t count_wrong_lines(std::span<uint64_t> received, std::span<const uint64_t> sent) {
  constexpr size_t kWords = 16;
  const auto is_right = [&](size_t i) {
    return std::atomic_ref(received[i]).load(std::memory_order_acquire) == sent[i];
  };
  size_t wrong = 0;
  for (size_t shown = 0; shown < received.size(); std::this_thread::yield()) {
    shown = 0;
    for (size_t line = 0; line < received.size(); line += kWords) {
      if (!is_right(line + kWords - 1)) continue;
      shown += kWords;
      for (size_t i = line; i < line + kWords; ++i) wrong += !is_right(i);
    }
  }
  return wrong;
}

TEST_P(Table, AGpuNeverSeesAWrongLineThoughPacketsAreLostAlteredAndRepeated) {
  set("TAKETURNS_MTU", "1501B");
  set("TAKETURNS_GSO", "0");
  const bool permitted = run_in_own_network([&] {
    drop_packets("numgen random mod 100 < 10");  // A lost acknowledgement has data sent twice.
    shell(
        "nft 'add rule ip faults in udp length > 1000 numgen random mod 100 < 10 @th,800,32 set 0 udp checksum set 0'");
    const Net net(NCCL_PLUGIN, GetParam());
    const Link link(net);
    std::vector<uint64_t> sent(8192), received(sent.size());
    for (uint64_t flag = 1; flag <= 20; ++flag) {
      for (size_t i = 0; i < sent.size(); ++i) sent[i] = i % 16 == 15 ? flag : (flag + i) * 0x9e3779b97f4a7c15;
      const std::jthread gpu([&] { EXPECT_EQ(count_wrong_lines(received, sent), 0); });
      void* receive = net.irecv(link.receiver, std::as_writable_bytes(std::span(received)));
      net.wait(net.isend(link.sender, std::as_writable_bytes(std::span(sent))));
      EXPECT_EQ(std::atomic_ref(received.back()).load(), flag - 1) << "the GPU could finish before the request";
      net.wait(receive);
    }
    net.close_sender(link.sender);
    net.close_receiver(link.receiver);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_P(Table, LeavesNothingBehindWhenLoadedAndUnloadedAgainAndAgain) {
  const auto use = [&] {
    const Net net(NCCL_PLUGIN, GetParam());
    Channels channels;
    add_link(net, channels, {.slot_size = 100});
    carry(channels, std::vector<Channel::Slice>{{100}});
    HandleBytes handle;
    net.close_listener(net.listen(handle));
  };
  use();
  const long descriptors = entries_in("/proc/self/fd");
  for (int i = 0; i < 50; ++i) use();
  EXPECT_EQ(entries_in("/proc/self/fd"), descriptors);
}

using Plugin = PluginTest;

TEST_F(Plugin, ExportsOnlyItsTablesAndTheCallForHints) {
  EXPECT_EQ(output_of("nm -Dj --defined-only '" NCCL_PLUGIN "'"),
            "ncclNetPlugin_v11\nncclNetPlugin_v8\ntaketurns_nccl_set_computing\n");
}

TEST_F(Plugin, FinalizingDropsAConnectionThatWasStillConnecting) {
  const long descriptors = entries_in("/proc/self/fd");
  {
    const Net net(NCCL_PLUGIN);
    HandleBytes handle;
    net.close_listener(net.listen(handle));
    EXPECT_EQ(net.try_connect(handle), nullptr);
  }
  EXPECT_EQ(entries_in("/proc/self/fd"), descriptors);
}

TEST_F(Plugin, FinalizingDropsAListenerThatAnAbortLeftOpen) {
  set("TAKETURNS_SILENCE", "1s");
  const long descriptors = entries_in("/proc/self/fd");
  HandleBytes aborted, kept;
  Net(NCCL_PLUGIN).listen(aborted);
  EXPECT_EQ(entries_in("/proc/self/fd"), descriptors);

  const Net net(NCCL_PLUGIN);
  void* listener = net.listen(kept);
  Net(NCCL_PLUGIN).listen(aborted);
  EXPECT_EQ(error_of([&] { net.connect(aborted); }).result, Result::remote_error);
  const auto [sender, receiver] = connect_and_accept(net, kept, listener);
  net.close_sender(sender);
  net.close_receiver(receiver);
}

TEST_F(Plugin, LoadsUnderRcclsNameToo) {
  const auto path = std::filesystem::path(NCCL_PLUGIN).replace_filename("librccl-net-taketurns.so");
  EXPECT_EQ(Net(path.c_str()).devices().size(), 1);
}

TEST_F(Plugin, ServesEightRanksFromEightThreads) {
  constexpr int kRanks = 8;
  std::array<HandleBytes, kRanks> handles;
  std::barrier all_listen(kRanks);
  std::vector<std::jthread> threads;
  threads.reserve(kRanks);
  for (int rank = 0; rank < kRanks; ++rank) {
    threads.emplace_back([&, rank] {
      const Net net(NCCL_PLUGIN);
      void* listener = net.listen(handles[rank]);
      all_listen.arrive_and_wait();
      const int next = (rank + 1) % kRanks;
      Channels ring;
      ring.emplace_back(net, Channel::End::sender, net.connect(handles[next]), next, Channel::Options{});
      ring.emplace_back(net, Channel::End::receiver, net.accept(listener), rank, Channel::Options{});
      EXPECT_NO_THROW(carry(ring, mixed_slices()));
    });
  }
}

TEST_F(Plugin, ThousandsOfConnectionsShareTheirSockets) {
#ifdef __SANITIZE_THREAD__
  constexpr int kConnections = 1000;  // 4,000 would take it 20 s.
#else
  constexpr int kConnections = 4000;
#endif
  const Net net(NCCL_PLUGIN);
  const long descriptors = entries_in("/proc/self/fd");
  std::vector<HandleBytes> handles(kConnections);
  std::vector<void*> listeners, senders;
  for (HandleBytes& handle : handles) {
    listeners.push_back(net.listen(handle));
    senders.push_back(net.try_connect(handle));
  }
  Channels channels;
  for (int i = 0; i < kConnections; ++i) {
    const Channel::Options small{.slot_size = 64};
    channels.emplace_back(net, Channel::End::sender, senders[i] != nullptr ? senders[i] : net.connect(handles[i]), i,
                          small);
    channels.emplace_back(net, Channel::End::receiver, net.accept(listeners[i]), i, small);
  }
  carry(channels, std::vector<Channel::Slice>{{64}});
  EXPECT_LT(entries_in("/proc/self/fd"), descriptors + 48);
}

TEST_F(Plugin, AllChannelsAndCommunicatorsAreOneBurst) {
  constexpr size_t kSlice = 100'000;
  {
    const Net first(NCCL_PLUGIN), second(NCCL_PLUGIN);
    Channels channels;
    for (const Net* net : {&first, &first, &second}) add_link(*net, channels, {.checked_bytes = 64});
    for (int iteration = 0; iteration < 8; ++iteration) {
      carry(channels, std::vector<Channel::Slice>(3, {kSlice}));
      std::this_thread::sleep_for(150ms);
    }
  }
  EXPECT_THAT(Net::log(), HasSubstr("expected 900KB in each"));
}

// By its pauses alone, each bucket would be a burst.
TEST_F(Plugin, HintsSayWhereABurstBegins) {
  const std::unique_ptr<void, int (*)(void*)> library(dlopen(NCCL_PLUGIN, RTLD_NOW), dlclose);
  const auto say = reinterpret_cast<void (*)(void*)>(dlsym(library.get(), "taketurns_nccl_set_computing"));
  void* const computing = library.get();
  say(computing);  // There is no endpoint yet.
  {
    const Net net(NCCL_PLUGIN);
    Channels channels;
    add_link(net, channels, {.checked_bytes = 64});
    for (int iteration = 0; iteration < 4; ++iteration) {
      for (int bucket = 0; bucket < 3; ++bucket) {
        say(computing);
        carry(channels, std::vector<Channel::Slice>(1, {100'000}));
        std::this_thread::sleep_for(30ms);
      }
      say(nullptr);
    }
  }
  EXPECT_THAT(Net::log(), HasSubstr("expected 300KB in each"));
}

TEST_F(Plugin, StaysOnItsOneCoreAndMovesBesideASpinningCaller) {
  OtherRank confined([](const Bootstrap&) {
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
    const Net net(NCCL_PLUGIN);
    Channels channels;
    add_link(net, channels);
    for (Channel& channel : channels) channel.queue(mixed_slices());
    while (progress(channels)) {
    }
    int threads = 0;
    for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      if (!name.starts_with("taketurns")) continue;
      cpu_set_t allowed{};
      sched_getaffinity(std::stoi(task.path().filename()), sizeof allowed, &allowed);
      if (!CPU_EQUAL(&allowed, &one)) throw std::logic_error("a thread of the plugin has left its core");
      if (name != "taketurns-watch") ++threads;  // The witness's thread sleeps until a peer comes or goes.
    }
    if (threads != 1) throw std::logic_error("the plugin should have one thread on one core");
  });
  EXPECT_EQ(confined.join(), 0);
}

}  // namespace
}  // namespace taketurns::nccl
