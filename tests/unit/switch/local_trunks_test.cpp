#include "switch/local_trunks.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "support/scenarios.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

/// Its number, over and over, at a length that the number decides.
std::vector<uint64_t> numbered_bundle(uint64_t number) {
  std::vector<uint64_t> words(1 + Random(number).below(kMaxBatchBytes / sizeof number), number);
  return words;
}

bool push(BundleRing& ring, uint64_t number) {
  const std::vector<uint64_t> words = numbered_bundle(number);
  return ring.push(std::as_bytes(std::span(words)));
}

[[noreturn]] void write_for_ever(BundleRing& ring, uint64_t number) {
  while (true) number += push(ring, number) ? 1 : 0;
}

/// Nothing unless the bundle is whole.
std::optional<uint64_t> number_of(ByteSpan bundle) {
  uint64_t number = 0;
  std::memcpy(&number, bundle.data(), sizeof number);
  const std::vector<uint64_t> words = numbered_bundle(number);
  const bool is_whole =
      bundle.size() == words.size() * sizeof number && std::memcmp(bundle.data(), words.data(), bundle.size()) == 0;
  return is_whole ? std::optional(number) : std::nullopt;
}

TEST(BundleRing, RefusesOnlyWhenFullAndLosesNothingThatItTook) {
  const auto ring = std::make_unique<BundleRing>();
  uint64_t pushed = 0;
  uint64_t taken = 0;
  for (int fill = 0; fill < 5; ++fill) {
    while (push(*ring, pushed)) ++pushed;
    size_t bytes = 0;
    ring->drain([&](ByteSpan bundle) {
      EXPECT_EQ(number_of(bundle), taken++);
      bytes += bundle.size();
    });
    EXPECT_GT(bytes, BundleRing::kCapacity - 2 * kMaxBatchBytes);
    EXPECT_TRUE(ring->empty());
  }
  EXPECT_EQ(taken, pushed);
}

TEST(BundleRing, WrapsRoundWhenItIsNeverEmpty) {
  const auto ring = std::make_unique<BundleRing>();
  uint64_t pushed = 0;
  ASSERT_TRUE(push(*ring, pushed++));
  for (uint64_t taken = 0; taken < 1000;) {
    ASSERT_EQ(1, ring->drain([&](ByteSpan bundle) {
      EXPECT_TRUE(push(*ring, pushed++));
      EXPECT_EQ(number_of(bundle), taken++);
    }));
  }
}

TEST(BundleRing, AWriterThatIsKilledLeavesOnlyWholeBundlesInOrder) {
  constexpr uint64_t kNumbersPerWriter = 1'000'000'000;
  const SharedArray<BundleRing> rings(1);
  BundleRing& ring = rings.front();
  Random random(1);
  for (uint64_t life = 0; life < 30; ++life) {
    uint64_t next = life * kNumbersPerWriter;
    const pid_t writer = checked(::fork(), "cannot fork");
    if (writer == 0) write_for_ever(ring, next);
    const auto check = [&](ByteSpan bundle) { EXPECT_EQ(number_of(bundle), next++); };
    for (const uint64_t enough = next + 1 + random.below(300); next < enough;) {
      if (ring.drain(check) == 0) std::this_thread::sleep_for(10us);
    }
    ::kill(writer, SIGKILL);
    ::waitpid(writer, nullptr, 0);
    ring.drain(check);
  }
}

TEST(LocalTrunks, WakeOnlyAPartThatListensAndCountItsOverflows) {
  const Scenario scenario = two_switches("10s", pair_jobs(1));
  std::vector<PartId> owners;
  owners.reserve(scenario.links.size());
  for (const Link& link : scenario.links) owners.push_back(link.from.id);  // Worker n hangs off switch n.
  const LocalTrunks trunks(scenario, owners, std::array<PartId, 2>{0, 1});
  LocalTrunks::End writer = trunks.end_of(0);
  LocalTrunks::End reader = trunks.end_of(1);
  const auto has_rung = [&] {
    pollfd wakeup_fd{reader.wakeup_fd(), POLLIN};
    return ::poll(&wakeup_fd, 1, 0) == 1;
  };
  const std::vector<std::byte> bundle(kMaxBatchBytes);
  ASSERT_TRUE(writer.reaches(1));
  EXPECT_FALSE(writer.reaches(2));

  writer.send(1, bundle);
  EXPECT_FALSE(has_rung());
  EXPECT_FALSE(reader.listen());
  EXPECT_EQ(reader.receive([](ByteSpan /*bundle*/) {}), 1);
  EXPECT_TRUE(reader.listen());
  writer.send(1, bundle);
  EXPECT_TRUE(has_rung());
  reader.stop_listening(true);

  constexpr size_t kFlood = 200;
  for (size_t sent = 1; sent < kFlood; ++sent) writer.send(1, bundle);
  EXPECT_FALSE(has_rung());
  EXPECT_GT(reader.overflows(), 0);
  EXPECT_EQ(reader.receive([](ByteSpan /*bundle*/) {}) + reader.overflows(), kFlood);
}

}  // namespace
}  // namespace taketurns
