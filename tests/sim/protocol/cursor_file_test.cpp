#include "durable/cursor_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "durable/digest.h"
#include "protocol/state_copy.h"
#include "sim/disk.h"
#include "support/throws_error.h"
#include "wire/packet.h"

namespace taketurns {
namespace {

const std::string kName = CursorFile::name_for("golden", "receiver");
constexpr SavedState kOlder{{7, 5'000'000'000, 0x0123456789abcdef}, 3, 200, false, 11, {12, 14}};
constexpr SavedState kNewer{{8, 5'000'000'000, 0x0123456789abcdef, true}, 3, 201, true, 11, {15, 17}, true};

SavedState as_version_1(const SavedState& state) {
  return {.cursor = state.cursor,
          .highest_epoch = state.highest_epoch,
          .peer_epoch = state.peer_epoch,
          .finished = state.finished,
          .crc_bytes = state.cursor.bytes};
}

SavedState state_at(uint64_t messages) { return {{messages, messages << 32, ~messages}}; }

class CursorFileTest : public testing::Test {
 protected:
  void save(const SavedState& state) {
    CursorFile file(&disk, kName, [](const std::optional<Error>&) {});
    file.save(state);
    queue.run_until(queue.now() + std::chrono::seconds(1));
  }
  SavedState load(std::vector<std::byte> contents, const std::string& name = kName) {
    disk.put(name, std::move(contents));
    return CursorFile(&disk, name, nullptr).saved();
  }
  static std::vector<std::byte> golden(int version = StateCopy::kVersion, const std::string& suffix = "") {
    std::ifstream file(
        TAKETURNS_SOURCE_DIR "/tests/sim/protocol/state-version-" + std::to_string(version) + suffix + ".bin",
        std::ios::binary);
    std::vector<std::byte> bytes;
    for (char byte = 0; file.get(byte);) bytes.push_back(static_cast<std::byte>(byte));
    return bytes;
  }

  sim::EventQueue queue;
  sim::SimulatedDisk disk{queue, 0, {}, Random(1), [](const std::function<void()>& report) { report(); }};
};

TEST_F(CursorFileTest, ReadsVersion1) { EXPECT_EQ(load(golden(1)), as_version_1(kNewer)); }

TEST_F(CursorFileTest, ReadsVersion2) {
  SavedState with_a_crc = kNewer;
  with_a_crc.crc_bytes = kNewer.cursor.bytes;
  EXPECT_EQ(load(golden(2)), with_a_crc);
}

TEST_F(CursorFileTest, RemembersNoEarlierCommitThatHasACrc) {
  for (const int version : {1, 2}) {
    load(golden(version));
    EXPECT_FALSE(CursorFile(&disk, kName, nullptr).history().has(kOlder.cursor)) << version;
  }
}

TEST_F(CursorFileTest, ReadsVersion3) {
  EXPECT_EQ(load(golden()), kNewer);
  EXPECT_EQ(load(golden(3, "-of-0210fb3d")), kNewer);
}

TEST_F(CursorFileTest, ReadsAStateWithFewerOrMoreFields) {
  for (const bool has_more : {false, true}) {
    std::array<std::byte, 1000> fields{};
    Encoder state(fields);
    has_more ? state(kNewer, std::string_view(std::string(800, 'x'))) : state(kNewer.cursor);
    std::vector<std::byte> block = golden();
    const std::span rest = std::span(block).subspan(kStateCopySize + sizeof(uint64_t));
    Encoder body(rest);
    body(ByteSpan(fields).first(state.size()), uint8_t{0});
    const uint64_t sum = extend_crc(read_header<uint64_t>(block), rest.first(body.size()));
    std::memcpy(&block[kStateCopySize], &sum, sizeof sum);
    block.resize(CursorFile::kCopyStride);
    EXPECT_EQ(load(block), has_more ? kNewer : SavedState{kNewer.cursor});
  }
}

TEST_F(CursorFileTest, WritesVersion3) {
  save(kOlder);
  save(kNewer);
  EXPECT_EQ(disk.files().at(kName), golden(3, "-with-all-fields"));
}

TEST_F(CursorFileTest, HasRoomForTheStateOfALongLife) {
  constexpr uint64_t kRandom = UINT64_MAX;
  constexpr uint64_t kBytes = (uint64_t{1} << 56) - 1;
  const SavedState state{.cursor = {uint64_t{1} << 48, kBytes, kRandom},
                         .highest_epoch = 1 << 27,
                         .peer_epoch = 1 << 27,
                         .identity = kRandom,
                         .peer = {kRandom, kRandom},
                         .holder = {{kRandom, kRandom, kRandom, UINT32_MAX}, true, kForever},
                         .former_bytes = kBytes,
                         .openings = kRandom,
                         .receiver_name = kRandom,
                         .safeguard = Safeguard::shared_folder};
  save(state);
  EXPECT_EQ(load(disk.files().at(kName)), state);
}

TEST_F(CursorFileTest, DamageToAnyByteLeavesTheOtherCopy) {
  save(kOlder);
  const size_t first_copy_size = disk.files().at(kName).size();
  const std::vector<std::byte> sound = golden(3, "-with-all-fields");
  for (size_t i = 0; i < sound.size(); ++i) {
    std::vector<std::byte> contents = sound;
    contents[i] ^= std::byte{1};
    EXPECT_EQ(load(contents), i < CursorFile::kCopyStride ? kNewer : kOlder) << i;
    contents = sound;
    contents.resize(i);
    EXPECT_EQ(load(contents), i < first_copy_size ? SavedState{} : kOlder) << i;
  }
}

TEST_F(CursorFileTest, MigrationThatIsCutShortAtAnyByteLosesNothing) {
  for (const int version : {1, 2}) {
    const std::vector<std::byte> old = golden(version);
    const SavedState before = load(old);
    save(state_at(9));
    const std::vector<std::byte> migrated = disk.files().at(kName);
    ASSERT_EQ(migrated.at(sizeof(uint64_t)), std::byte{3}) << "an earlier release must refuse the file";
    for (size_t written = 0; written < CursorFile::kCopyStride; ++written) {
      std::vector<std::byte> contents = old;
      std::copy_n(migrated.begin(), written, contents.begin());
      EXPECT_THAT(load(contents), testing::AnyOf(before, state_at(9))) << version << " " << written;
    }
  }
}

TEST_F(CursorFileTest, KeepsTheLatestCommitsInBoundedSpace) {
  // The worst batch leaves each page just over half full.
  for (const uint64_t batch : {1, 66, 73}) {
    disk.replace({});
    CursorFile file(&disk, kName, [](const std::optional<Error>&) {});
    constexpr uint64_t kCount = 73 * 330;
    for (uint64_t messages = 1; messages <= kCount; ++messages) {
      if (messages % batch != 0) {
        file.remember({state_at(messages).cursor});
      } else {
        file.save(state_at(messages));
        queue.run_until(queue.now() + std::chrono::seconds(1));
      }
    }
    const CursorFile reopened(&disk, kName, nullptr);
    EXPECT_EQ(reopened.saved(), state_at(kCount));
    for (uint64_t messages = kCount - CommitHistory::kMaxCommits; messages <= kCount; ++messages) {
      ASSERT_EQ(reopened.history().last_within(messages), state_at(messages).cursor) << batch;
    }
    EXPECT_LE(disk.files().at(kName).size(), 1 << 20);
  }
}

TEST_F(CursorFileTest, KeepsCommitsThatComeFasterThanItSaves) {
  CursorFile file(&disk, kName, [](const std::optional<Error>&) {});
  uint64_t count = 0;
  for (const int batch : {5000, 20'000, 145, 7000, 1, 7000, 7000}) {
    for (int i = 0; i < batch; ++i) file.save(state_at(++count));
    queue.run_until(queue.now() + std::chrono::seconds(1));
    const CursorFile reopened(&disk, kName, nullptr);
    EXPECT_EQ(reopened.saved(), state_at(count));
    for (uint64_t back = 0; back < std::min(count, CommitHistory::kMaxCommits); ++back) {
      ASSERT_EQ(reopened.history().last_within(count - back), state_at(count - back).cursor) << batch;
    }
  }
  EXPECT_LE(disk.files().at(kName).size(), 1 << 20);
}

TEST_F(CursorFileTest, PowerCutInASaveOfManyPagesLeavesOneOfTheTwoStates) {
  for (uint64_t round = 0, saved = 0; round < 40; ++round) {
    CursorFile file(&disk, kName, [](const std::optional<Error>&) {});
    ASSERT_THAT(file.saved().cursor.messages, testing::AnyOf(saved, saved + 3000));
    saved = file.saved().cursor.messages + 1;
    file.save(state_at(saved));
    queue.run_until(queue.now() + std::chrono::seconds(1));
    for (uint64_t messages = saved + 1; messages < saved + 3000; ++messages) file.remember({state_at(messages).cursor});
    file.save(state_at(saved + 3000));
    disk.lose_power();
  }
}

TEST_F(CursorFileTest, ForgetsTheCommitsThatAStreamHasGoneBackFrom) {
  for (const uint64_t messages : {1, 2, 3, 1, 4}) save(state_at(messages));
  EXPECT_EQ(CursorFile(&disk, kName, nullptr).history().last_within(3), state_at(1).cursor);
}

TEST_F(CursorFileTest, SavesAPlaceOnceThoughItWasRememberedToo) {
  constexpr uint64_t kCount = 2000;
  CursorFile file(&disk, kName, [](const std::optional<Error>&) {});
  for (uint64_t messages = 1; messages <= kCount; ++messages) {
    file.remember({state_at(messages).cursor});
    file.save(state_at(messages));
    queue.run_until(queue.now() + std::chrono::seconds(1));
  }
  EXPECT_LE(disk.files().at(kName).size(), (kCount / StateCopy::kMaxPlaces + 1) * 2 * CursorFile::kCopyStride);
}

// A long save writes only one copy of each page, so the other stays from the ring's last lap.
TEST_F(CursorFileTest, RecallsNoForgottenPlaceFromAnEarlierLap) {
  CursorFile file(&disk, kName, [](const std::optional<Error>&) {});
  const auto save_run = [&](uint64_t first, uint64_t last) {
    for (uint64_t messages = first; messages < last; ++messages) file.remember({state_at(messages).cursor});
    file.save(state_at(last));
    queue.run_until(queue.now() + std::chrono::seconds(1));
  };
  for (uint64_t messages = 1; messages <= 1000; ++messages) save_run(messages, messages);
  file.remember({});
  for (uint64_t round = 0; round < 6; ++round) {
    save_run(5000, 9000 + round);
    const CursorFile loaded(&disk, kName, nullptr);
    EXPECT_EQ(loaded.history().last_within(1000).value_or(Cursor{}), Cursor{}) << round;
  }
}

TEST_F(CursorFileTest, RecallsNoForgottenPlaceIfThePageThatForgotItIsLost) {
  CursorFile file(&disk, kName, [](const std::optional<Error>&) {});
  const auto save_run = [&](uint64_t first, uint64_t last) {
    for (uint64_t messages = first; messages < last; ++messages) file.remember({state_at(messages).cursor});
    file.save(state_at(last));
    queue.run_until(queue.now() + std::chrono::seconds(1));
    return disk.files().at(kName);
  };
  constexpr size_t kPageSize = 2 * CursorFile::kCopyStride;
  const size_t pages = (save_run(1, 1000).size() + kPageSize - 1) / kPageSize;
  file.remember({});
  std::vector<std::byte> torn = save_run(2000, 3000);
  std::ranges::fill(std::span(torn).subspan(pages * kPageSize, kPageSize), std::byte{});
  ASSERT_EQ(load(torn), state_at(3000));
  EXPECT_EQ(CursorFile(&disk, kName, nullptr).history().last_within(1000).value_or(Cursor{}), Cursor{});
}

// In format 2 the ring of a stream with a CRC was longer, so its last pages are never written again.
TEST_F(CursorFileTest, RecallsNoForgottenPlaceFromALongerRing) {
  for (const uint64_t pages : {150, 192 + 20}) {  // The last save lies in one of those pages, and before them.
    std::vector<std::byte> contents(CursorFile::kMaxSize);
    for (uint64_t page = 0; page < pages; ++page) {
      const SavedState state = state_at(page + 1);
      std::ranges::copy(write_copy(kName, {page + 1, state, {state.cursor}}),
                        &contents[(page % 192 * 2 + page % 2) * CursorFile::kCopyStride]);
    }
    ASSERT_EQ(load(contents), state_at(pages));
    CursorFile file(&disk, kName, [](const std::optional<Error>&) {});
    const auto save_run = [&](uint64_t first, uint64_t last) {
      for (uint64_t messages = first; messages < last; ++messages) file.remember(state_at(messages).cursor);
      file.save(state_at(last));
      queue.run_until(queue.now() + std::chrono::seconds(1));
    };
    file.forget_places();
    for (uint64_t messages = 1; messages <= 1000; ++messages) save_run(messages, messages);
    EXPECT_EQ(CursorFile(&disk, kName, nullptr).history().places().size(), 1001) << pages;
    file.remember({});
    for (uint64_t round = 0; round < 6; ++round) {
      save_run(5000, 9000 + round);
      const CursorFile loaded(&disk, kName, nullptr);
      EXPECT_EQ(loaded.history().last_within(1000).value_or(Cursor{}), Cursor{}) << pages << " " << round;
      EXPECT_TRUE(loaded.history().has(state_at(5000).cursor)) << pages << " " << round;
    }
  }
}

TEST_F(CursorFileTest, AnotherStreamsFileCountsAsEmpty) {
  EXPECT_EQ(load(golden(), CursorFile::name_for("golden", "sender")), SavedState{});
}

TEST_F(CursorFileTest, LaterVersionIsRefused) {
  std::vector<std::byte> contents = golden();
  contents.at(sizeof(uint64_t)) = std::byte{4};
  fix_checksum(kName, contents);
  EXPECT_THAT([&] { load(contents); }, throws_error(ErrorCode::storage, "format 4"));
}

TEST_F(CursorFileTest, AnyStreamNameMakesAPlainFileName) {
  EXPECT_EQ(CursorFile::name_for("../\xff", "sender"), "2e2e2fff.sender");
}

}  // namespace
}  // namespace taketurns
