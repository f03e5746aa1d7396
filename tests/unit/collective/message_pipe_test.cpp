#include "peers/message_pipe.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "context/notes.h"

namespace taketurns {
namespace {

constexpr NoteHeader kHeader{.from = UINT64_MAX, .to = UINT64_MAX};

std::vector<Blob> read(MessagePipe& pipe, ByteSpan note) {
  EXPECT_LE(note.size(), kMaxNoteSize);
  const NoteHeader header = take_record<NoteHeader>(note).value();
  return pipe.read(header, note);
}

TEST(MessagePipe, DeliversEachMessageOnceAndInOrderWhateverHappensToItsNotes) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    MessagePipe sender(random.below(uint64_t{1} << 61));
    MessagePipe receiver(0);
    std::vector<Blob> sent;
    std::vector<Blob> received;
    std::vector<Blob> notes;
    for (int step = 0; step < 10'000 && (sent.size() < 50 || !sender.is_empty()); ++step) {
      if (sent.size() < 50)
        sender.push(sent.emplace_back(1 + random.below(random.chance(0.2) ? 2000 : 40), static_cast<std::byte>(step)));
      if (random.chance(0.2)) sender.rewind();
      notes.push_back(sender.write(kHeader, true));
      const Blob& note = notes[notes.size() - 1 - random.below(std::min<size_t>(notes.size(), 4))];
      for (Blob& message : read(receiver, note)) received.push_back(std::move(message));
      if (random.chance(0.6)) read(sender, receiver.write(kHeader, true));
    }
    EXPECT_TRUE(received == sent) << seed;
  }
}

TEST(MessagePipe, GivesNoPartOfAMessageIfEitherEndForgets) {
  for (const bool sender_forgets : {false, true}) {
    MessagePipe sender(0);
    MessagePipe receiver(0);
    sender.push(Blob(1000));
    read(receiver, sender.write(kHeader, true));
    read(sender, receiver.write(kHeader, true));
    (sender_forgets ? sender : receiver) = MessagePipe(sender.end());
    sender.push(Blob(700, std::byte{1}));
    std::vector<Blob> received;
    while (sender.has_unsent()) {
      for (Blob& message : read(receiver, sender.write(kHeader, true))) received.push_back(std::move(message));
    }
    EXPECT_TRUE(received == std::vector<Blob>{Blob(700, std::byte{1})}) << sender_forgets;
  }
}

}  // namespace
}  // namespace taketurns
