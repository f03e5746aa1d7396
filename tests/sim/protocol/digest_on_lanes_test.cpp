// Lanes digest what they seal and open. Cursors must not depend on who digested which bytes.
#include <gtest/gtest.h>

#include "crypto/fingerprint.h"
#include "stream/send_queue.h"
#include "two_machines.h"

namespace taketurns {
namespace {

TEST(DigestOnLanes, GivesTheCursorsOfOnePassDespiteLossAndLateLanes) {
  const std::vector<std::byte> bytes = random_bytes(3'000'000, 1);
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Testbed bed;
    bed.filter = [&](const sim::Datagram&) { return !random.chance(seed < 3 ? 0 : 0.01); };
    Machine& from = bed.add_machine({}, seed % 3 == 0 ? 1 : 4);
    Machine& to = bed.add_machine({}, seed % 3 == 1 ? 1 : 4);
    ReceiveStream& receiver = to.open_receiver({kDurable});
    SendStream& sender = from.open_sender(to, kDurable);
    for (ByteSpan rest = bytes; !rest.empty();) {
      const size_t size = std::min(rest.size(), random.below(uint64_t{1} << random.below(21)));
      sender.send({rest.first(size)});
      rest = rest.subspan(size);
    }
    uint64_t digest = 0;
    const auto is_acknowledged = [&] {
      while (const std::optional<Message> message = receiver.receive()) {
        digest = extend_fingerprint(digest, message->payload.bytes);
        EXPECT_EQ(message->end.digest, digest);
        receiver.commit(message->end);
      }
      return sender.acknowledged().bytes == bytes.size();
    };
    ASSERT_NE(bed.run_until(is_acknowledged, 60s), kForever);
    EXPECT_EQ(sender.acknowledged().digest, extend_fingerprint(0, bytes));
  }
}

// Bytes are spoiled once a task has given their part, so reading them again would change the digest.
TEST(DigestOnLanes, ASenderReadsOnlyTheBytesOfTasksThatGaveNoPart) {
  constexpr Credit kPlenty{.messages_below = 1000, .starting_below = UINT64_MAX};
  const auto crypto = sim::make_seeded_crypto(Random(1));
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    std::vector<std::byte> bytes = random_bytes(1'000'000, seed);
    const uint64_t expected = extend_fingerprint(0, bytes);
    SendQueue queue({}, {crypto.get()});
    queue.push({bytes}, false);
    int parts = 0;
    while (const std::optional<Fragment> fragment = queue.peek(1 + random.below(200), kPlenty)) {
      if (!queue.take(*fragment, random.chance(0.999)) || random.chance(0.001)) continue;
      const auto taken = std::span(bytes).subspan(fragment->offset, fragment->length);
      PartDigester task;
      task.begin(queue.digest_parts());
      task.add({0, fragment->offset}, taken);
      task.finish();
      std::ranges::fill(taken, std::byte{});
      ++parts;
    }
    queue.settle_digest();
    EXPECT_GT(parts, 0);
    EXPECT_EQ(queue.end().digest, expected) << seed;
  }
}

}  // namespace
}  // namespace taketurns
