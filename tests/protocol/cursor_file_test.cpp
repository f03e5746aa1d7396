#include "protocol/cursor_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "protocol/state_copy.h"
#include "sim/disk.h"
#include "support/throws_error.h"

namespace taketurns {
namespace {

const std::string kName = CursorFile::name_for("golden", "receiver");
constexpr SavedState kOlder{{7, 5'000'000'000, 0x0123456789abcdef}, 3, 200};
constexpr SavedState kNewer{{8, 5'000'000'000, 0x0123456789abcdef, true}, 3, 201, true};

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
  static std::vector<std::byte> golden() {
    std::ifstream file(TAKETURNS_SOURCE_DIR "/tests/protocol/state-version-1.bin", std::ios::binary);
    std::vector<std::byte> bytes;
    for (char byte = 0; file.get(byte);) bytes.push_back(static_cast<std::byte>(byte));
    return bytes;
  }

  sim::EventQueue queue;
  sim::SimulatedDisk disk{queue, {}, Random(1), [](const std::function<void()>& report) { report(); }};
};

TEST_F(CursorFileTest, ReadsVersion1) { EXPECT_EQ(load(golden()), kNewer); }

TEST_F(CursorFileTest, WritesVersion1) {
  save(kOlder);
  save(kNewer);
  EXPECT_EQ(disk.files().at(kName), golden());
}

TEST_F(CursorFileTest, DamageToAnyByteLeavesTheOtherCopy) {
  const std::vector<std::byte> sound = golden();
  for (size_t i = 0; i < sound.size(); ++i) {
    std::vector<std::byte> contents = sound;
    contents[i] ^= std::byte{1};
    EXPECT_EQ(load(contents), i < CursorFile::kCopyStride ? kNewer : kOlder) << i;
    contents = sound;
    contents.resize(i);
    EXPECT_EQ(load(contents), i < kStateCopySize ? SavedState{} : kOlder) << i;
  }
}

TEST_F(CursorFileTest, AnotherStreamsFileCountsAsEmpty) {
  EXPECT_EQ(load(golden(), CursorFile::name_for("golden", "sender")), SavedState{});
}

TEST_F(CursorFileTest, LaterVersionIsRefused) {
  std::vector<std::byte> contents = golden();
  contents.at(sizeof(uint64_t)) = std::byte{2};
  fix_checksum(kName, contents);
  EXPECT_THAT([&] { load(contents); }, throws_error(ErrorCode::storage, "format 2"));
}

TEST_F(CursorFileTest, AnyStreamNameMakesAPlainFileName) {
  EXPECT_EQ(CursorFile::name_for("../\xff", "sender"), "2e2e2fff.sender");
}

}  // namespace
}  // namespace taketurns
