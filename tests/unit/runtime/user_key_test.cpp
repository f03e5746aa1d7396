#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <barrier>
#include <fstream>
#include <future>
#include <set>
#include <thread>

#include "support/temporary_folder.h"
#include "support/throws_error.h"
#include "taketurns/key.h"

namespace taketurns {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr uid_t kOtherUser = 4321;

class UserKeyTest : public testing::Test {
 protected:
  UserKeyTest() {
    for (const char* name : {"HOME", "XDG_CONFIG_HOME", "TMPDIR", "TAKETURNS_KEY", "TAKETURNS_KEY_FILE"}) {
      const char* value = std::getenv(name);
      saved_.emplace_back(name, value != nullptr ? std::optional<std::string>(value) : std::nullopt);
      unsetenv(name);
    }
    setenv("HOME", home_.path().c_str(), 1);
  }
  ~UserKeyTest() override {
    for (const auto& [name, value] : saved_) value ? setenv(name, value->c_str(), 1) : unsetenv(name);
  }

  static Key write_key(const fs::path& path) {
    const Key key = Key::generate();
    fs::create_directories(path.parent_path());
    std::ofstream(path) << key.to_text() << '\n';
    chmod(path.c_str(), 0600);
    return key;
  }

  static std::set<std::string> keys_of_a_race() {
    std::vector<std::future<std::string>> ranks(16);
    std::barrier start(std::ssize(ranks));
    for (auto& rank : ranks) {
      rank = std::async(std::launch::async, [&] { return start.arrive_and_wait(), find_user_key().key.to_text(); });
    }
    std::set<std::string> keys;
    for (auto& rank : ranks) keys.insert(rank.get());
    return keys;
  }

  const TemporaryFolder home_;
  const fs::path file_ = home_ / ".config/taketurns/key";
  std::vector<std::pair<const char*, std::optional<std::string>>> saved_;
};

TEST_F(UserKeyTest, IsMadeOnceAndPrivateThoughManyRace) {
  for (int round = 0; round < 10; ++round) {
    fs::remove_all(home_ / ".config");
    const std::set<std::string> keys = keys_of_a_race();
    EXPECT_THAT(keys, testing::ElementsAre(Key::from_file(file_).to_text()));
  }
  EXPECT_EQ(fs::status(file_).permissions(), fs::perms(0600));
  EXPECT_EQ(fs::status(file_.parent_path()).permissions(), fs::perms(0700));
  EXPECT_EQ(std::distance(fs::directory_iterator(file_.parent_path()), {}), 1);
}

TEST_F(UserKeyTest, ComesFromTheFirstSourceThatIsGiven) {
  const auto expect_file = [](const fs::path& path, const fs::path& named = {}) {
    const Key key = write_key(path);
    const UserKey found = find_user_key(named);
    EXPECT_EQ(found.key.bytes, key.bytes);
    EXPECT_THAT(found.advice(), HasSubstr(path));
    EXPECT_EQ(found.warning, "");
  };
  setenv("TAKETURNS_KEY", " ", 1);
  expect_file(file_);
  setenv("XDG_CONFIG_HOME", (home_ / "other/").c_str(), 1);
  expect_file(home_ / "other/taketurns/key");
  const std::string text = Key::generate().to_text();
  setenv("TAKETURNS_KEY", (text + "\r\n").c_str(), 1);
  EXPECT_EQ(find_user_key().key.to_text(), text);
  EXPECT_THAT(find_user_key().advice(), Not(HasSubstr(text)));
  setenv("TAKETURNS_KEY_FILE", (home_ / "stated").c_str(), 1);
  expect_file(home_ / "stated");
  expect_file(home_ / "named", home_ / "named");
}

TEST_F(UserKeyTest, ABadSourceIsAnErrorAndIsLeftAlone) {
  const auto refusal = [](const std::string& text) { return throws_error(ErrorCode::invalid_argument, text); };
  write_key(file_);
  fs::resize_file(file_, 10);
  EXPECT_THAT([] { find_user_key(); }, refusal(file_));
  EXPECT_EQ(fs::file_size(file_), 10);
  fs::remove(file_);
  fs::create_symlink("unmounted", file_);
  EXPECT_THAT([] { find_user_key(); }, refusal("cannot read the key file"));
  setenv("TAKETURNS_KEY", "password", 1);
  EXPECT_THAT([] { find_user_key(); }, refusal("TAKETURNS_KEY: a key is 64"));
  setenv("TAKETURNS_KEY_FILE", (home_ / "absent").c_str(), 1);
  EXPECT_THAT([] { find_user_key(); }, refusal("TAKETURNS_KEY_FILE: cannot read"));
}

TEST_F(UserKeyTest, WarnsOfAFileThatOthersCanRead) {
  write_key(file_);
  chmod(file_.c_str(), 0644);
  EXPECT_THAT(find_user_key().warning, HasSubstr("open to other users"));
}

/// Runs each test's body on a thread with its own empty temporary folders, where the home does not exist.
class HostKeyTest : public UserKeyTest {
 protected:
  static void on_a_bare_host(unsigned long flags, const std::function<void()>& body) {
    setenv("HOME", "/var/tmp/home", 1);
    std::jthread([&] {
      if (unshare(CLONE_NEWNS) != 0) GTEST_SKIP() << "it needs the right to mount";
      ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
      for (const char* folder : {"/tmp", "/var/tmp", "/dev/shm"}) ASSERT_EQ(mount("", folder, "tmpfs", flags, ""), 0);
      body();
    }).join();
  }
};

TEST_F(HostKeyTest, RanksAgreeWithAMissingOrReadOnlyHome) {
  on_a_bare_host(0, [] {
    const std::set<std::string> keys = keys_of_a_race();
    EXPECT_EQ(keys.size(), 1);
    ASSERT_TRUE(fs::create_directory("/var/tmp/home"));
    ASSERT_EQ(mount("", "/var/tmp/home", "tmpfs", MS_RDONLY, ""), 0);
    EXPECT_EQ(keys_of_a_race(), keys);
  });
}

TEST_F(HostKeyTest, WhatAnotherUserPutsInItsPlaceIsPassedOver) {
  on_a_bare_host(0, [] {
    setenv("HOME", "/tmp", 1);
    std::set<std::string> planted;
    for (const fs::path folder : {"/tmp/.config/taketurns", "/tmp/taketurns-key-0-0"}) {
      planted.insert(write_key(folder / "key").to_text());
      chmod(folder.c_str(), 0700);
      for (const fs::path& path : {folder, folder / "key"}) ASSERT_EQ(chown(path.c_str(), kOtherUser, kOtherUser), 0);
    }
    planted.insert(write_key("/tmp/known/key").to_text());
    chmod("/tmp/known", 0700);
    fs::create_symlink("known", "/tmp/taketurns-key-0-1");
    const UserKey found = find_user_key();
    EXPECT_FALSE(planted.contains(found.key.to_text()));
    EXPECT_EQ(found.file, "/tmp/taketurns-key-0-2/key");
  });
}

TEST_F(HostKeyTest, AHomeOfAnotherOwnerCountsOnlyIfRootMustHaveMadeIt) {
  on_a_bare_host(0, [] {
    const fs::path file = "/var/tmp/home/.config/taketurns/key";
    write_key(file);
    for (fs::path path = file; path != "/var/tmp"; path = path.parent_path()) {
      ASSERT_EQ(chown(path.c_str(), kOtherUser, kOtherUser), 0);
    }
    EXPECT_EQ(find_user_key().file, "/tmp/taketurns-key-0-0/key");
    chmod("/var/tmp", 0755);
    EXPECT_EQ(find_user_key().file, file);
  });
}

void take_as_another_user(const fs::path& folder) {
  ASSERT_TRUE(fs::create_directories(folder));
  ASSERT_EQ(chown(folder.c_str(), kOtherUser, kOtherUser), 0);
}

TEST_F(HostKeyTest, StaysWhenAnotherUserReleasesAName) {
  on_a_bare_host(0, [] {
    setenv("HOME", "/tmp", 1);
    take_as_another_user("/tmp/.config");
    take_as_another_user("/tmp/taketurns-key-0-0");
    const UserKey first = find_user_key();
    EXPECT_EQ(first.file, "/tmp/taketurns-key-0-1/key");
    for (const char* released : {"/tmp/taketurns-key-0-0", "/tmp/.config"}) {
      fs::remove_all(released);
      EXPECT_THAT(keys_of_a_race(), testing::ElementsAre(first.key.to_text())) << released;
    }
  });
}

TEST_F(HostKeyTest, RanksAgreeWhileANameComesAndGoes) {
  for (int round = 0; round < 30; ++round) {
    on_a_bare_host(0, [] {
      const std::jthread other([](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          if (symlink("elsewhere", "/tmp/taketurns-key-0-0") == 0) unlink("/tmp/taketurns-key-0-0");
        }
      });
      EXPECT_EQ(keys_of_a_race().size(), 1);
    });
  }
}

TEST_F(HostKeyTest, StaysWhenAnEarlierFolderGetsRoom) {
  on_a_bare_host(0, [] {
    ASSERT_EQ(mount("", "/tmp", "tmpfs", MS_RDONLY, ""), 0);
    const Key first = find_user_key().key;
    ASSERT_EQ(umount("/tmp"), 0);
    EXPECT_EQ(find_user_key().key.bytes, first.bytes);
  });
}

TEST_F(HostKeyTest, MovesOnceIntoTheHomeThatItStoodInFor) {
  on_a_bare_host(0, [] {
    const Key first = find_user_key().key;
    setenv("HOME", "/dev/shm", 1);
    EXPECT_NE(find_user_key().key.bytes, first.bytes);
    setenv("HOME", "/var/tmp/home", 1);
    ASSERT_TRUE(fs::create_directory("/var/tmp/home"));
    EXPECT_THAT(keys_of_a_race(), testing::ElementsAre(first.to_text()));
    ASSERT_TRUE(fs::remove("/var/tmp/home/.config/taketurns/key"));
    EXPECT_NE(find_user_key().key.bytes, first.bytes);
  });
}

TEST_F(HostKeyTest, NeverReturnsOnceAnotherHostHasGivenTheHomeAKey) {
  on_a_bare_host(0, [] {
    const Key first = find_user_key().key;
    write_key("/var/tmp/home/.config/taketurns/key");
    ASSERT_TRUE(fs::remove(find_user_key().file));
    EXPECT_NE(find_user_key().key.bytes, first.bytes);
  });
}

TEST_F(HostKeyTest, SaysWhatToSetIfNothingCanBeWritten) {
  on_a_bare_host(MS_RDONLY, [] {
    EXPECT_THAT([] { find_user_key(); }, throws_error(ErrorCode::invalid_argument, "set TAKETURNS_KEY"));
  });
}

}  // namespace
}  // namespace taketurns
