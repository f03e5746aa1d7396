// Calls from threads that have small stacks, or are being cancelled.
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <thread>

#include "capi/owned.h"
#include "support/temporary_folder.h"
#include "taketurns/endpoint.h"
#include "taketurns/group.h"
#include "taketurns/selector.h"

namespace {

/// Returns whether the thread was cancelled.
bool on_a_thread(std::function<void()> body, const pthread_attr_t* attributes = nullptr) {
  const auto start = [](void* action) -> void* {
    (*static_cast<std::function<void()>*>(action))();
    return nullptr;
  };
  pthread_t thread{};
  void* result = nullptr;
  EXPECT_EQ(pthread_create(&thread, attributes, start, &body), 0);
  EXPECT_EQ(pthread_join(thread, &result), 0);
  return result == PTHREAD_CANCELED;
}

// Waits serve the network on this thread.
void use_streams(const std::string& folder) {
  constexpr taketurns_wait kWait{.timeout = 120};
  taketurns_key key;
  ASSERT_OK(taketurns_key_generate(&key));
  Owned<taketurns_endpoint, taketurns_endpoint_free> endpoint;
  const taketurns_endpoint_options options{.key = &key, .listen = "localhost:0", .state_folder = folder.c_str()};
  ASSERT_OK(taketurns_endpoint_open(&options, &endpoint));
  char address[TAKETURNS_ADDRESS_SIZE];
  ASSERT_OK(taketurns_endpoint_address(endpoint, address));
  Owned<taketurns_sender, taketurns_sender_free> sender;
  Owned<taketurns_receiver, taketurns_receiver_free> receiver;
  Owned<taketurns_selector, taketurns_selector_free> selector;
  ASSERT_OK(taketurns_sender_open(endpoint, address, "data", nullptr, &sender));
  ASSERT_OK(taketurns_receiver_open(endpoint, "data", nullptr, &receiver));
  ASSERT_OK(taketurns_selector_new(&selector));
  ASSERT_OK(taketurns_selector_watch_receive(selector, receiver, 1));
  const std::vector<std::byte> bytes(1 << 20);
  taketurns_message message{};
  for (const size_t size : {size_t{100}, bytes.size(), size_t{100}, bytes.size()}) {
    EXPECT_EQ(taketurns_receiver_receive(receiver, {.timeout = 0.01}, &message), TAKETURNS_DEADLINE);
    ASSERT_OK(taketurns_sender_send(sender, bytes.data(), size, kWait));
    ASSERT_OK(taketurns_receiver_receive(receiver, kWait, &message));
    ASSERT_OK(taketurns_receiver_commit(receiver, message.end, kWait));
    taketurns_message_release(&message);
    ASSERT_OK(taketurns_sender_flush(sender, kWait));
  }
  OwnedStatistics statistics;
  ASSERT_OK(taketurns_endpoint_statistics(endpoint, &statistics));
}

void use_groups() {
  taketurns_key key;
  ASSERT_OK(taketurns_key_generate(&key));
  const taketurns_endpoint_options options{.key = &key, .listen = "127.0.0.1:0", .shared_memory = -1};
  Owned<taketurns_group_endpoint, taketurns_group_endpoint_free> endpoints[2];
  Owned<taketurns_group, taketurns_group_free> groups[2], next;
  char addresses[2][TAKETURNS_ADDRESS_SIZE];
  const char* const members[] = {addresses[0], addresses[1]};
  for (const int rank : {0, 1}) {
    ASSERT_OK(taketurns_group_endpoint_open(&options, 1, &endpoints[rank]));
    ASSERT_OK(taketurns_group_endpoint_address(endpoints[rank], addresses[rank]));
  }
  std::vector<float> values[2];
  Owned<taketurns_operation, taketurns_operation_free> sums[2];
  for (const int rank : {0, 1}) {
    const taketurns_group_options place{.rank = rank, .size = 2, .members = members, .timeout = 120};
    ASSERT_OK(taketurns_group_open(endpoints[rank], &place, &groups[rank]));
    values[rank].assign(1 << 18, 1);
    ASSERT_OK(taketurns_all_reduce(groups[rank], values[rank].data(), 1 << 20, TAKETURNS_FLOAT32, TAKETURNS_SUM,
                                   &sums[rank]));
  }
  for (const auto& sum : sums) ASSERT_OK(taketurns_operation_wait(sum, INFINITY));
  groups[1].reset();
  ASSERT_OK(taketurns_group_shrink(groups[0], nullptr, 0, &next));
  ASSERT_OK(taketurns_barrier(next, nullptr));
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // Their frames are several times as large.
TEST(CThreads, NeedAtMost32KiBOfStack) {
  constexpr size_t kSize = 1 << 20;
  constexpr std::byte kPaint{0xA5};
  const taketurns::TemporaryFolder folder;
  void* const memory = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const std::span stack(static_cast<std::byte*>(memory), kSize);
  std::ranges::fill(stack, kPaint);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, memory, kSize);
  const std::byte* top = nullptr;
  on_a_thread(
      [&] {
        top = static_cast<const std::byte*>(__builtin_frame_address(0));
        use_streams(folder.path());
        use_groups();
      },
      &attributes);
  EXPECT_LT(top - &*std::ranges::find_if(stack, [&](std::byte byte) { return byte != kPaint; }), 32 << 10);
  pthread_attr_destroy(&attributes);
  munmap(memory, kSize);
}
#endif

TEST(CThreads, AreCancelledOnlyOutsideCalls) {
  const taketurns::TemporaryFolder folder;
  bool has_made_all_calls = false;
  EXPECT_TRUE(on_a_thread([&] {
    pthread_cancel(pthread_self());
    use_streams(folder.path());
    use_groups();
    has_made_all_calls = true;
    pthread_testcancel();
  }));
  EXPECT_TRUE(has_made_all_calls);
}

TEST(CppThreads, LeaveTheirEndpointWorkingIfTheyAreCancelled) {
  using namespace taketurns;
  Endpoint endpoint({.listen = Address::resolve("127.0.0.1:0"), .key = Key::generate()});
  Sender sender = endpoint.open_sender(endpoint.address(), "data");
  Receiver receiver = endpoint.open_receiver("data");
  const std::vector<std::byte> bytes(100);
  const auto cancelled = [](const std::function<void()>& call) {
    EXPECT_TRUE(on_a_thread([&] {
      pthread_cancel(pthread_self());
      try {
        call();
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): Some of the waits time out.
      }
      pthread_testcancel();
    }));
  };
  cancelled([&] { std::ignore = receiver.receive({std::chrono::milliseconds(20)}); });
  cancelled([&] {
    Selector selector;
    selector.watch_receive(receiver, 1);
    std::ignore = selector.wait({std::chrono::milliseconds(20)});
  });
  cancelled([&] { std::ignore = sender.send(bytes, kForever); });
  cancelled([&] {
    Selector selector;
    selector.watch_receive(receiver, 1);
    std::ignore = selector.descriptor();
    std::ignore = selector.wait(kForever);
  });
  EXPECT_EQ(receiver.receive(kForever).payload.bytes.size(), bytes.size());
  cancelled([key = Key::generate()] {
    const GroupEndpoint own({{.listen = Address::resolve("127.0.0.1:0"), .key = key}});
    Group(own, {.members = {own.address(), own.address().with_port(1)}}).barrier().wait(std::chrono::milliseconds(20));
  });
  cancelled([&] { endpoint.close(); });
}

}  // namespace
