#include "peers/last_words.h"

#include <gtest/gtest.h>

#include "peers/witness.h"
#include "support/eventually.h"

namespace taketurns {
namespace {

const Address kLoopback = Address::ipv4(0x7f000001, 0);
const Key kKey = Key::from_text(std::string(64, '7'));

std::unique_ptr<Witness> make(std::function<void()> on_change = [] {}) {
  return make_witness(kLoopback, {}, std::move(on_change), kKey);
}

bool opens_line(Witness& from, const Witness& to, const std::optional<Key>& key = {}) {
  from.open_line(to.card(), kLoopback, key);
  return eventually([&] { return from.leave_word(to.card(), {.is_urgent = true}); });
}

TEST(LastWords, OutliveAWriterThatHasUnreadWordsOfItsOwn) {
  std::unique_ptr<Witness> ending = make();
  const std::unique_ptr<Witness> staying = make();
  const Witness::Card card = ending->card();
  EXPECT_FALSE(ending->leave_word(staying->card(), {1, 1}));
  ASSERT_TRUE(opens_line(*ending, *staying) && opens_line(*staying, *ending));
  ending->stop();
  ASSERT_TRUE(staying->leave_word(card, {1, 1, true}));
  for (uint64_t value = 0; value < 100; ++value) ASSERT_TRUE(ending->leave_word(staying->card(), {value % 2, value}));
  EXPECT_TRUE(staying->hears_words(card));
  ending.reset();
  ASSERT_TRUE(eventually([&] { return !staying->hears_words(card); }));
  EXPECT_EQ(staying->word_of(card, 0), 98);
  EXPECT_EQ(staying->word_of(card, 1), 99);
  EXPECT_FALSE(staying->word_of(card, 2));
}

TEST(LastWords, AreRefusedOnceAFrozenReaderHasNoRoom) {
  const std::unique_ptr<Witness> writer = make();
  std::atomic<bool> is_frozen = true;
  const std::unique_ptr<Witness> reader = make([&] { is_frozen.wait(true); });
  EXPECT_TRUE(opens_line(*writer, *reader));
  while (writer->leave_word(reader->card(), {1, 1})) {
  }
  is_frozen = false;
  is_frozen.notify_all();
  ASSERT_TRUE(eventually([&] { return writer->leave_word(reader->card(), {1, 2, true}); }));
  EXPECT_TRUE(eventually([&] { return reader->word_of(writer->card(), 1) == 2; }));
}

TEST(LastWords, UnderAnotherKeyCloseTheLine) {
  const std::unique_ptr<Witness> writer = make();
  const std::unique_ptr<Witness> reader = make();
  ASSERT_TRUE(opens_line(*writer, *reader, kKey.derive("another")));
  ASSERT_TRUE(eventually([&] { return !reader->hears_words(writer->card()); }));
  EXPECT_FALSE(reader->word_of(writer->card(), 0));
}

TEST(LastWords, AreReadInAnyPiecesButNotWithAnyByteChanged) {
  const SealedWord sealed = seal(*make_word_cipher(kKey, 1, 2), 5, {3, 4});
  for (size_t place = 0; place < sealed.size(); ++place) {
    WordReader reader(make_word_cipher(kKey, 1, 2));
    uint64_t sum = 0;
    const auto add = [&](const Word& word) { sum += word.value; };
    EXPECT_TRUE(reader.read(ByteSpan(sealed).first(place), add) && reader.read(ByteSpan(sealed).subspan(place), add));
    SealedWord changed = sealed;
    changed[place] ^= std::byte{1};
    EXPECT_FALSE(reader.read(changed, add));
    EXPECT_EQ(sum, 4);
  }
  EXPECT_FALSE(WordReader(make_word_cipher(kKey, 2, 1)).read(sealed, [](const Word&) {}));
}

TEST(LastWords, OfOldTopicsAreForgotten) {
  WordBook book;
  for (uint64_t topic = 0; topic < 3 * WordBook::kTopics; ++topic) {
    book.add({topic, topic});
    ASSERT_TRUE(book.find(topic - std::min(topic, WordBook::kTopics)));
  }
  EXPECT_FALSE(book.find(0));
}

}  // namespace
}  // namespace taketurns
