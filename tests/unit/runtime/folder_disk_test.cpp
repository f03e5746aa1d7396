#include "disk/folder_disk.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>
#include <future>
#include <thread>

#include "disk/uncached_files.h"
#include "durable/attempt_files.h"
#include "durable/cursor_file.h"
#include "engine/application_transport.h"
#include "os/descriptor.h"
#include "support/temporary_folder.h"
#include "support/throws_error.h"
#include "test_bytes.h"

namespace taketurns {
namespace {

void wake_nobody() {}
void expect_success(const std::optional<Error>& failure) { EXPECT_FALSE(failure) << failure->what(); }

/// The error's text, or nothing.
std::string outcome_of_write(FolderDisk& disk, const std::string& file) {
  std::optional<std::string> outcome;
  disk.write(file, 0, random_bytes(10), [&](const std::optional<Error>& failure) {
    EXPECT_TRUE(!failure || failure->code() == ErrorCode::storage);
    outcome = failure ? failure->what() : "";
  });
  for (; !outcome; std::this_thread::yield()) disk.report_finished();
  return *outcome;
}

TEST(FolderDisk, LockKeepsItsNameOnlyInTheSameFolder) {
  const TemporaryFolder folder;
  const uint64_t first = FolderDisk(folder / "state", wake_nobody).lock();
  const FolderDisk again(folder / "state/.", wake_nobody);
  EXPECT_EQ(again.lock(), first);
  std::filesystem::remove_all(folder / "state");
  EXPECT_NE(FolderDisk(folder / "state", wake_nobody).lock(), first);
}

TEST(FolderDisk, FolderKeepsItsNameWhenItIsMovedAndNotWhenItIsCopied) {
  const TemporaryFolder folder;
  const uint64_t first = FolderDisk(folder / "state", wake_nobody).folder();
  std::filesystem::rename(folder / "state", folder / "moved");
  std::filesystem::copy(folder / "moved", folder / "state");
  EXPECT_EQ(FolderDisk(folder / "moved", wake_nobody).folder(), first);
  EXPECT_NE(FolderDisk(folder / "state", wake_nobody).folder(), first);
}

// The lock file has the inode's number, the times of birth of the folder and the file, and the name.
TEST(FolderDisk, FolderKeepsItsNameWhenItsInodeIsRenumberedOrItsBirthWasHidden) {
  const TemporaryFolder folder;
  std::array<uint64_t, 4> record{};
  const auto name_after = [&](const auto& change) {
    FolderDisk(folder.path(), wake_nobody).close();
    std::fstream lock(folder / ".lock");
    lock.read(reinterpret_cast<char*>(record.data()), sizeof record);
    record[3] = 7;
    change();
    lock.seekp(0).write(reinterpret_cast<const char*>(record.data()), sizeof record).flush();
    return FolderDisk(folder.path(), wake_nobody).folder();
  };
  EXPECT_EQ(name_after([&] { record[1] = 0; }), 7);
  EXPECT_NE(name_after([&] { ++record[0], ++record[1]; }), 7);
  EXPECT_NE(name_after([&] { ++record[0], ++record[2]; }), 7);
  const bool has_birth = record[1] != 0;
  EXPECT_EQ(name_after([&] { ++record[0]; }) == 7, has_birth);
}

TEST(AttemptFiles, GiveNoNumberTwiceAndEndAllButTheLast) {
  const TemporaryFolder folder;
  UncachedFiles files;
  AttemptFiles attempts(files, folder / "own");
  const std::atomic<bool> never = false;
  std::array<Attempt, 100> taken{};
  {
    std::array<std::jthread, 4> threads;
    for (size_t first = 0; first < threads.size(); ++first) {
      threads[first] = std::jthread([&, first] {
        for (uint64_t token = first; token < taken.size(); token += 4)
          taken[token] = {attempts.take(token, never).number, token};
      });
    }
  }
  std::ranges::sort(taken, {}, &Attempt::number);
  EXPECT_EQ(std::ranges::adjacent_find(taken, {}, &Attempt::number), taken.end());
  for (const Attempt& attempt : taken)
    EXPECT_EQ(attempts.standing_of(attempt), attempt == taken.back() ? Standing::latest : Standing::replaced);
}

// That release left each file empty.
TEST(AttemptFiles, GoOnFromThoseOfRelease06) {
  const TemporaryFolder folder;
  std::filesystem::create_directory(folder / "own");
  for (const char* name : {"own/0", "own/1", "own/2"}) std::ofstream(folder / name).close();
  UncachedFiles files;
  AttemptFiles attempts(files, folder / "own");
  EXPECT_EQ(attempts.standing_of({1, 7}), Standing::replaced);
  EXPECT_EQ(attempts.standing_of({2, 7}), Standing::latest);
  EXPECT_EQ(attempts.take(8, false).number, 3);
  EXPECT_EQ(attempts.standing_of({2, 7}), Standing::replaced);
  EXPECT_EQ(attempts.standing_of({3, 8}), Standing::latest);
  std::ofstream(folder / "own/4").close();
  EXPECT_EQ(attempts.standing_of({3, 8}), Standing::replaced);
}

TEST(AttemptFiles, CanBeReadByWhoeverCanReadTheFolderAbove) {
  const TemporaryFolder folder;
  std::filesystem::permissions(folder.path(), std::filesystem::perms::all);
  UncachedFiles files;
  const mode_t before = umask(077);
  AttemptFiles(files, folder / "own").take(1, false);
  umask(before);
  EXPECT_EQ(std::filesystem::status(folder / "own").permissions(), std::filesystem::perms(0755));
  EXPECT_EQ(std::filesystem::status(folder / "own/0").permissions(), std::filesystem::perms(0644));
}

TEST(SharedFolderThreads, ServeAnOpeningWhileRoutineWorkHangs) {
  using Urgency = SharedFolders::Urgency;
  std::promise<void> end_of_hang;
  std::promise<void> opened;
  SharedFolderThreads threads(wake_nobody);
  const auto hang = [end = end_of_hang.get_future().share()](SharedFiles&) { end.wait(); };
  for (int count = 0; count < 100; ++count) threads.run(Urgency::routine, hang, expect_success);
  threads.run(
      Urgency::opening, [&](SharedFiles&) { opened.set_value(); }, expect_success);
  EXPECT_EQ(opened.get_future().wait_for(std::chrono::seconds(60)), std::future_status::ready);
  end_of_hang.set_value();
}

TEST(FolderDisk, ReadsSeeEarlierWritesInOrder) {
  const TemporaryFolder folder;
  FolderDisk disk(folder / "new/nested/", wake_nobody);
  EXPECT_TRUE(disk.read("cursor", kForever).empty());
  disk.write("cursor", 0, to_vector("aaaa"), expect_success);
  disk.write("other", 0, to_vector("x"), expect_success);
  disk.write("cursor", 2, to_vector("bbbb"), expect_success);
  disk.write("cursor", 3, to_vector("c"), expect_success);
  EXPECT_EQ(disk.read("cursor", kForever), to_vector("aabcbb"));
}

TEST(FolderDisk, ReadsEveryPageOfAStateFile) {
  const TemporaryFolder folder;
  FolderDisk disk(folder.path(), wake_nobody);
  Cursor saved;
  for (int save = 0; save < 8; ++save) {
    CursorFile file(&disk, "cursor", expect_success);
    ASSERT_EQ(file.saved().cursor, saved) << save;
    for (int place = 0; place < 3000; ++place) file.remember({saved = {saved.messages + 1, saved.bytes + 1}});
    file.save({.cursor = saved});
  }
}

TEST(FolderDisk, FinishesItsWritesBeforeItGoes) {
  const TemporaryFolder folder;
  {
    FolderDisk disk(folder.path(), wake_nobody);
    for (size_t i = 0; i < 20; ++i) disk.write("cursor", i, to_vector("x"), expect_success);
  }
  EXPECT_EQ(FolderDisk(folder.path(), wake_nobody).read("cursor", kForever), to_vector(std::string(20, 'x')));
}

// Opening a FIFO blocks until its other end is opened, as any call does on a disk that hangs.
TEST(FolderDisk, GivesUpOnAFileThatHangsAndServesTheOthers) {
  const TemporaryFolder folder;
  ASSERT_EQ(mkfifo((folder / "hung").c_str(), 0600), 0);
  {
    FolderDisk disk(folder.path(), wake_nobody);
    EXPECT_THAT([&] { disk.read("hung", std::chrono::milliseconds(50)); },
                throws_error(ErrorCode::storage, "has not answered"));
    EXPECT_EQ(outcome_of_write(disk, "other"), "");
  }
  // A write that is still under way could spoil a successor's state.
  EXPECT_THAT([&] { FolderDisk(folder.path(), wake_nobody); }, throws_error(ErrorCode::storage, "is in use"));
  std::ofstream(folder / "hung").close();
  EXPECT_NO_THROW(FolderDisk(folder.path(), wake_nobody));
}

TEST(FolderDisk, WaitsBeyondTheTimeoutForAQueueThatMoves) {
  using namespace std::chrono_literals;
  constexpr int kSlowFiles = 66;
  const TemporaryFolder folder;
  FolderDisk disk(folder.path(), wake_nobody);
  for (int index = 0; index < kSlowFiles; ++index) {
    ASSERT_EQ(mkfifo((folder / std::to_string(index)).c_str(), 0600), 0);
    EXPECT_THROW(disk.read(std::to_string(index), 1ms), Error);
  }
  const std::jthread slow_disk([&] {
    for (int index = 0; index < kSlowFiles; ++index) {
      std::this_thread::sleep_for(30ms);
      std::ofstream(folder / std::to_string(index)).close();
    }
  });
  EXPECT_NO_THROW(disk.read("cursor", 1s));
}

// Each read syncs, so one after the other would double the time that a restart takes on a slow disk.
TEST(FolderDisk, ReadsBothOfAReceiversFilesAtOnce) {
  const TemporaryFolder folder;
  for (const char* file : {"73.receiver", "73.ends"}) ASSERT_EQ(mkfifo((folder / file).c_str(), 0600), 0);
  FolderDisk disk(folder.path(), wake_nobody);
  const auto release = [&](const char* file) {
    return static_cast<bool>(Descriptor(open((folder / file).c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC)));
  };
  bool has_read_second = false;
  const auto meanwhile = [&] {
    has_read_second |= release("73.ends");
    if (has_read_second) release("73.receiver");
    return Duration(std::chrono::milliseconds(1));
  };
  EXPECT_THROW(read_state_ahead(&disk, "s", "receiver", {.durable = true}, meanwhile), Error);
  EXPECT_TRUE(has_read_second);
  // The second read's failure is not kept for the next opening.
  for (const char* file : {"73.receiver", "73.ends"}) std::filesystem::remove(folder / file);
  EXPECT_NO_THROW(read_state_ahead(&disk, "s", "receiver", {.durable = true}));
}

TEST(FolderDisk, ReadsAheadButMissesNoLaterWrite) {
  const TemporaryFolder folder;
  FolderDisk disk(folder.path(), wake_nobody);
  disk.read_ahead("cursor", kForever);
  disk.write("cursor", 0, to_vector("x"), expect_success);
  EXPECT_EQ(disk.read("cursor", kForever), to_vector("x"));
}

TEST(FolderDisk, CannotBeShared) {
  const TemporaryFolder folder;
  const FolderDisk first(folder.path(), wake_nobody);
  EXPECT_THAT([&] { FolderDisk(folder / ".", wake_nobody); }, throws_error(ErrorCode::storage, "is in use"));
}

TEST(FolderDisk, StaysLockedWithoutItsLockFile) {
  const TemporaryFolder folder;
  const FolderDisk disk(folder.path(), wake_nobody);
  ASSERT_TRUE(std::filesystem::remove(folder / ".lock"));
  EXPECT_THAT([&] { FolderDisk(folder.path(), wake_nobody); }, throws_error(ErrorCode::storage, "in use"));
}

TEST(FolderDisk, IsPrivateWhateverTheUmask) {
  const TemporaryFolder folder;
  const mode_t earlier = umask(0);
  FolderDisk disk(folder / "state/", wake_nobody);
  EXPECT_EQ(outcome_of_write(disk, "cursor"), "");
  const FolderDisk dotted(folder / "dotted/././", wake_nobody);
  umask(earlier);
  using std::filesystem::perms;
  for (const char* name : {"dotted", "state", "state/cursor", "state/.lock"}) {
    EXPECT_EQ(std::filesystem::status(folder / name).permissions() & ~perms::owner_all, perms::none) << name;
  }
}

TEST(FolderDisk, ReportsAFullDiskAndGoesOn) {
  const TemporaryFolder folder;
  std::filesystem::create_symlink("/dev/full", folder / "cursor");
  FolderDisk disk(folder.path(), wake_nobody);
  EXPECT_THAT(outcome_of_write(disk, "cursor"), testing::HasSubstr("cursor: No space left"));
  EXPECT_EQ(outcome_of_write(disk, "other"), "");
}

// Or a paused process could wake and write into the folder of the one that replaced it.
TEST(FolderDisk, StaysOutOfANewFolderOfTheSameName) {
  const TemporaryFolder folder;
  FolderDisk old_disk(folder / "state", wake_nobody);
  std::filesystem::remove_all(folder / "state");
  FolderDisk new_disk(folder / "state", wake_nobody);
  EXPECT_THAT(outcome_of_write(old_disk, "cursor"), testing::HasSubstr("cannot open"));
  EXPECT_TRUE(new_disk.read("cursor", kForever).empty());
}

TEST(FolderDisk, NamesWhatItCannotUse) {
  const TemporaryFolder folder;
  std::ofstream(folder / "file") << std::string(2 << 20, 'x');
  std::filesystem::create_directory(folder / "folder");
  EXPECT_THAT([&] { FolderDisk(folder / "file", wake_nobody); }, throws_error(ErrorCode::storage, folder / "file"));
  FolderDisk disk(folder.path(), wake_nobody);
  EXPECT_EQ(disk.read("file", kForever).size(), CursorFile::kMaxSize);  // No record lies beyond.
  EXPECT_THAT([&] { disk.read("folder", kForever); }, throws_error(ErrorCode::storage, "Is a directory"));
}

}  // namespace
}  // namespace taketurns
