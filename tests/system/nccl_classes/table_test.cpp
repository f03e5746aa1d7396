// The wrapper's settings, its limits, and the calls that it only passes on.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "mock_plugin.h"

namespace taketurns::nccl::classes {
namespace {

auto is_refused(const std::string& cause) {
  return testing::Throws<NetError>(testing::AllOf(testing::Field(&NetError::result, Result::invalid_usage),
                                                  testing::Property(&NetError::what, testing::HasSubstr(cause))));
}

TEST(ClassSettings, EachMistakeIsNamed) {
  const std::string shipped = plugin_file("taketurns-classes");
  const std::array<std::string, 3> mistakes[] = {
      {"TAKETURNS_INNER_PLUGIN", "", "set TAKETURNS_INNER_PLUGIN"},
      {"TAKETURNS_INNER_PLUGIN", "absent", "libnccl-net-absent.so: cannot open"},
      {"TAKETURNS_INNER_PLUGIN", plugin_file("empty8"), "lacks version 11"},
      {"TAKETURNS_INNER_PLUGIN", shipped, "cannot wrap itself"},
      {"TAKETURNS_LOW_CLASS", "", "set TAKETURNS_LOW_CLASS"},
      {"TAKETURNS_LOW_CLASS", "104", "must differ"},
      {"TAKETURNS_HIGH_CLASS", "256", "TAKETURNS_HIGH_CLASS: a traffic class is at most 255"},
      {"TAKETURNS_HIGH_CLASS", "gold", "TAKETURNS_HIGH_CLASS: \"gold\" is not a whole number"},
      {"NCCL_IB_TC", "106", "NCCL_IB_TC=\"106\" would override"},
      {"NCCL_IB_SL", "0", "NCCL_IB_SL=\"0\" would override"},
      {"NCCL_PLUGIN_P2P", "ucx", "NCCL_PLUGIN_P2P=\"ucx\" would override"}};
  for (const auto& [name, value, cause] : mistakes) {
    set_variables("tcp");
    setenv(name.c_str(), value.c_str(), 1);
    EXPECT_THAT([&] { const Net net(shipped.c_str()); }, is_refused(cause));
    unsetenv(name.c_str());
  }
  EXPECT_THAT([&] { const Net net(shipped.c_str(), 11, {96}); }, is_refused("trafficClass"));
  setenv("NCCL_IB_TC", "-1", 1);
  EXPECT_EQ(Net(shipped.c_str()).devices().at(0).name, "tcp");
}

/// A connection over the mock.
struct Pair {
  Pair() {
    HandleBytes handle;
    void* const listener = communicator.listen(handle);
    while (sender == nullptr) sender = communicator.try_connect(handle);
    receiver = communicator.try_accept(listener);
  }
  Pair(const Pair&) = delete;
  ~Pair() {
    net.close_sender(sender);
    net.close_receiver(receiver);
  }

  Communicator communicator;
  const NetV11& net = communicator.net;
  void* sender = nullptr;
  void* receiver = nullptr;
};

TEST(ClassTable, PassesOnTheOptionalCalls) {
  install({.max_group = 64});
  const Pair pair;
  void* region = nullptr;
  Net::check(pair.net.register_dma_buffer(pair.sender, &region, 1, 2, 5, 7, &region));
  Net::check(pair.net.deregister_memory(pair.sender, region));
  EXPECT_EQ(mock.dma_buffers, 2);
  Net::check(pair.net.set_attributes(pair.communicator.context(), nullptr));
  EXPECT_EQ(mock.attributes_set, 2);
  int device = 0;
  Net::check(pair.net.make_virtual_device(&device, nullptr));
  EXPECT_EQ(device, 3);
  PropertiesV11 properties{};
  Net::check(pair.net.get_properties(device, &properties));
  EXPECT_EQ(properties.max_connections, 50);
  EXPECT_EQ(properties.max_grouped_receives, 8);
}

TEST(ClassTable, RefusesWhatItCannotNumber) {
  install({.is_rendezvous = true});
  const Pair pair;
  std::array<void*, 9> data{};
  std::array<size_t, 9> sizes{};
  std::array<int, 9> tags{};
  void* request = nullptr;
  const auto receive = [&](int count) {
    Net::check(
        pair.net.irecv(pair.receiver, count, data.data(), sizes.data(), tags.data(), nullptr, nullptr, &request));
  };
  EXPECT_THAT([&] { receive(2); }, is_refused("different tags"));
  EXPECT_THAT([&] { receive(9); }, is_refused("1 to 8 buffers"));
}

// NCCL's bootstrap has a tag for each rank. Each tag here has enough slices to need an announcement.
TEST(ClassTable, CarriesAnyNumberOfTags) {
  install({});
  const Pair pair;
  int sent = 0, received = 0;
  void *data = &received, *send_region = nullptr, *receive_region = nullptr;
  size_t size = sizeof sent;
  Net::check(pair.net.register_memory(pair.sender, &sent, size, kHostMemory, &send_region));
  Net::check(pair.net.register_memory(pair.receiver, data, size, kHostMemory, &receive_region));
  for (int tag = 0; tag < 1000; tag = ++sent / 70) {
    std::array<void*, 2> requests{};
    Net::check(pair.net.isend(pair.sender, &sent, size, tag, send_region, nullptr, requests.data()));
    Net::check(pair.net.irecv(pair.receiver, 1, &data, &size, &tag, &receive_region, nullptr, &requests[1]));
    for (void* const request : requests) {
      ASSERT_NE(request, nullptr);
      for (int done = 0; done == 0;) Net::check(pair.net.test(request, &done, nullptr));
    }
    ASSERT_EQ(received, sent);
  }
  Net::check(pair.net.deregister_memory(pair.sender, send_region));
  Net::check(pair.net.deregister_memory(pair.receiver, receive_region));
}

TEST(ClassTable, RefusesInnerPluginsAndPeersThatDoNotFit) {
  install({.handle_size = kHandleSize, .offload_type = 1});
  {
    const Communicator communicator;
    HandleBytes handle{};
    PropertiesV11 properties{};
    EXPECT_THAT([&] { communicator.listen(handle); }, is_refused("handles are too large"));
    EXPECT_THAT([&] { communicator.try_connect(handle); }, is_refused("the peer does not use"));
    EXPECT_THAT([&] { Net::check(communicator.net.get_properties(0, &properties)); }, is_refused("code on the GPU"));
  }
  EXPECT_EQ(mock.open_objects, 0);
}

TEST(ClassTable, RegistersOnlyMappingsOfItsOwn) {
  install({});
  { const Pair pair; }
  EXPECT_EQ(mock.registered.size(), 2);
  for (void* const start : mock.registered) {
    EXPECT_EQ(reinterpret_cast<uintptr_t>(start) % getpagesize(), 0);
    EXPECT_TRUE(msync(start, 1, MS_ASYNC) != 0 && errno == ENOMEM);
  }
}

TEST(ClassTable, ServesAChildThatPassesItsParentsFinalizedContext) {
  install({});
  const Communicator parent;
  HandleBytes handle{};
  {
    const Communicator child;
    void* const closed = parent.listen(handle);
    Net::check(parent.net.finalize(parent.context()));
    EXPECT_THAT([&] { parent.try_accept(closed); }, is_refused("has been destroyed"));
    Net::check(parent.net.close_listener(closed));

    void* const listener = parent.listen(handle);
    Net::check(parent.net.set_attributes(parent.context(), nullptr));
    void *sender = nullptr, *receiver = nullptr;
    while (sender == nullptr || receiver == nullptr) {
      if (sender == nullptr) sender = parent.try_connect(handle);
      if (receiver == nullptr) receiver = parent.try_accept(listener);
    }
    Net::check(parent.net.close_sender(sender));
    Net::check(parent.net.close_receiver(receiver));
  }
  EXPECT_EQ(mock.open_objects, 0);
  EXPECT_THAT([&] { parent.listen(handle); }, is_refused("has been destroyed"));
}

}  // namespace
}  // namespace taketurns::nccl::classes
