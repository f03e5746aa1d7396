// A program of its own, since it replaces operator new.
#include <atomic>
#include <cstdlib>

#include "os/cpu_quota.h"
#include "runtime/endpoint_pair.h"

namespace {
std::atomic<size_t> allocations = 0;
std::atomic<size_t> releases = 0;

void release(void* memory) {
  releases += memory != nullptr ? 1 : 0;
  std::free(memory);
}
}  // namespace

[[gnu::noinline]] void* operator new(size_t size) {
  ++allocations;
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void* operator new(size_t size, const std::nothrow_t&) noexcept {
  ++allocations;
  return std::malloc(size);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { release(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t) noexcept { release(memory); }

namespace taketurns {
namespace {

using DataPath = testing::TestWithParam<int>;

TEST_P(DataPath, AllocatesNothingForAPacketOrABatch) {
  const int lanes = GetParam();
  const EndpointOptions options{.listen = loopback(),
                                .key = Key::generate(),
                                .settings = {.mtu = Bytes(1500), .shared_memory = false},
                                .lanes = lanes};
  const ByteVector message = random_bytes(150'000'000);  // Over 100,000 packets, in over 2,000 batches.
  ByteVector buffer(message.size());
  Endpoint left(options);
  Endpoint right(options);
  Sender sender = left.open_sender(right.address(), "stream");
  Receiver receiver = right.open_receiver("stream");
  const auto carry = [&] {
    std::ranges::fill(buffer, std::byte{0});
    const size_t before = allocations;
    receiver.post(buffer);
    sender.send(Payload{message}, kPatient);
    receiver.commit(receiver.receive(kPatient).end, kPatient);
    sender.flush(kPatient);
    EXPECT_TRUE(buffer == message);
    return allocations - before;
  };
  EXPECT_GT(carry(), 0);  // The handshake, and queues that grow to their size.
  if (lanes == 1) {
    EXPECT_LT(carry(), 50);
  } else {
    // The pools of threads and tasks grow when the load calls for it, which may be in any message. They free nothing,
    // so each message is held to the same limit by what it frees. The total shows a leak: these messages hold over
    // 10,000 batches, and a lane that is off its core can leave some hundreds of tasks waiting.
    size_t total = 0;
    for (int round = 0; round < 5; ++round) {
      const size_t before = releases;
      total += carry();
      EXPECT_LT(releases - before, 50) << round;
    }
    EXPECT_LT(total, 2000);
  }
}

INSTANTIATE_TEST_SUITE_P(Lanes, DataPath, testing::Values(1, 3));

// A thread that polls does this every few seconds, and ten times a second under a quota.
TEST(CpuQuota, IsReadWithoutAllocating) {
  const size_t before = allocations;
  cpu_quota();
  times_throttled();
  EXPECT_EQ(allocations, before);
}

}  // namespace
}  // namespace taketurns
