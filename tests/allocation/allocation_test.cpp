// A program of its own, since it replaces operator new.
#include <atomic>
#include <cstdlib>

#include "runtime/endpoint_pair.h"

namespace {
std::atomic<size_t> allocations = 0;
}

[[gnu::noinline]] void* operator new(size_t size) {
  ++allocations;
  if (void* memory = std::malloc(size)) return memory;
  throw std::bad_alloc();
}
[[gnu::noinline]] void* operator new(size_t size, const std::nothrow_t&) noexcept {
  ++allocations;
  return std::malloc(size);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, size_t) noexcept { std::free(memory); }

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
    // Threads and tasks are made when the load first calls for them, which may be in any message. These hold over
    // 10,000 batches, and a lane that is off its core can leave some hundreds of tasks waiting.
    EXPECT_LT(carry() + carry() + carry() + carry() + carry(), 2000);
  }
}

INSTANTIATE_TEST_SUITE_P(Lanes, DataPath, testing::Values(1, 3));

}  // namespace
}  // namespace taketurns
