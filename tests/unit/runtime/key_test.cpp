#include "taketurns/key.h"

#include <fstream>

#include "support/temporary_folder.h"
#include "support/throws_error.h"

namespace taketurns {
namespace {

TEST(Key, IsFreshEachTimeAndSurvivesText) {
  const Key key = Key::generate();
  EXPECT_NE(key.bytes, Key::generate().bytes);
  EXPECT_EQ(Key::from_text(key.to_text()).bytes, key.bytes);
}

// Processes of different releases must derive the same keys, or they could not tell each other their versions.
TEST(Key, DerivesAsPythonsHmacDoes) {
  EXPECT_EQ(Key().derive("job").to_text(), "9600a250bc7cc8b81281fde929afb202b994b43a5915de74d9d92ce6c2b5cdb3");
}

TEST(KeyFileName, IsNotShownIfItIsAKey) {
  const std::string text = Key::generate().to_text();
  EXPECT_THAT([&] { Key::from_file(text); },
              testing::ThrowsMessage<Error>(testing::StrEq("a key was given in place of a key file's name")));
}

TEST(Key, ReadsAFileAsAWindowsEditorSavesIt) {
  const TemporaryFolder folder;
  std::ofstream(folder / "key") << "\xef\xbb\xbf" << std::string(32, 'A') << std::string(32, 'f') << "\r\n\r\n";
  EXPECT_EQ(Key::from_file(folder / "key").to_text(), std::string(32, 'a') + std::string(32, 'f'));
}

TEST(Key, NamesWhatIsWrong) {
  const auto refusal = [](const std::string& text) { return throws_error(ErrorCode::invalid_argument, text); };
  const std::string digits(63, '1');
  EXPECT_THAT([&] { Key::from_text(digits); }, refusal("has 63 characters"));
  EXPECT_THAT([&] { Key::from_text(digits + "g"); }, refusal("character 64 "));
  EXPECT_THAT([&] { Key::from_text("-" + digits); }, refusal("character 1 "));

  const TemporaryFolder folder;
  EXPECT_THAT([&] { Key::from_file(folder / "key"); }, refusal("key: No such file"));
  EXPECT_THAT([&] { Key::from_file(folder.path()); }, refusal("Is a directory"));
  std::ofstream(folder / "key") << "";
  EXPECT_THAT([&] { Key::from_file(folder / "key"); }, refusal(folder / "key"));
  EXPECT_THAT([&] { Key::from_file("/dev/zero"); }, refusal("too long"));
}

}  // namespace
}  // namespace taketurns
