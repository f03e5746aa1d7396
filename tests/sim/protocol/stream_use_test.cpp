#include "protocol/two_machines.h"
#include "support/throws_error.h"
#include "wire/stream_frames.h"

namespace taketurns {
namespace {

class StreamUse : public testing::Test, protected TwoMachines {};

TEST_F(StreamUse, MessageNumbersWrapUnderLoss) {
  Random random(1);
  bed.filter = [&](const sim::Datagram&) { return !random.chance(0.02); };
  const Sink& sink = b.open_sink(kDurable);
  SendStream& sender = a.open_sender(b, kDurable);
  std::vector<std::vector<std::byte>> many;
  for (uint64_t i = 0; i < 70'000; ++i) sender.send({many.emplace_back(random_bytes(i % 9, i))});
  sender.finish();
  ASSERT_TRUE(finishes(sender, sink));
  EXPECT_TRUE(sink.messages == many);
}

TEST_F(StreamUse, OneStreamPastTheLimitIsRefused) {
  for (size_t i = 0; i < kMaxStreamsPerPeer; ++i) a.open_sender(b, {}, std::to_string(i));
  EXPECT_THAT([&] { a.open_sender(b); }, throws_error(ErrorCode::invalid_argument, "the limit"));
}

TEST_F(StreamUse, HundredsOfSlotsCarryTheirOwnStream) {
  std::vector<std::pair<const SendStream*, const Sink*>> streams;
  for (size_t i = 0; i < 600; ++i) {
    const std::string name = std::string(kMaxStreamNameLength - 3, 'n') + std::to_string(i);
    SendStream& sender = a.open_sender(b, kDurable, name);
    sender.send(Payload::copy_of(random_bytes(3000, i)));
    sender.finish();
    streams.emplace_back(&sender, &b.open_sink(kDurable, name));
  }
  for (uint64_t i = 0; const auto& [sender, sink] : streams) {
    ASSERT_TRUE(finishes(*sender, *sink));
    EXPECT_THAT(sink->messages, testing::ElementsAre(random_bytes(3000, i++)));
  }
}

TEST_F(StreamUse, ReopensAfterItsSessionIsForgotten) {
  const Sink& sink = b.open_sink({.durable = true, .timeout = kForever});
  for (const std::vector<std::byte>& message : messages) {
    std::unique_ptr<SendStream> sender = a.transport->open_sender(b.host.address(), "s", a.with_version(kDurable));
    sender->send({message});
    bed.run_for(50ms);
    sender.reset();
    bed.run_for(20s);
    EXPECT_THAT(a.transport->statistics().flows, testing::IsEmpty());
  }
  EXPECT_EQ(sink.messages, messages);
}

TEST_F(StreamUse, EndsMustAgreeOnDurability) {
  b.open_sink();
  const SendStream& sender = a.open_sender(b, kDurable);
  bed.run_for(50ms);
  EXPECT_EQ(failure_of(sender), ErrorCode::incompatible);
}

TEST_F(StreamUse, APostedBufferIsAnnouncedAtOnceOnlyIfTheWindowMayNotReachIt) {
  std::vector<std::byte> buffer(1 << 20);
  ReceiveStream& receiver = b.open_receiver({}, "posted");
  a.open_sender(b, {}, "posted");
  bed.run_for(50ms);
  int packets = 0;
  bed.filter = [&](const sim::Datagram&) { return ++packets > 0; };
  for (int i = 0; i < 4; ++i) receiver.post(buffer);
  bed.run_for(300us);
  EXPECT_EQ(packets, 0);
  for (int i = 0; i < 13; ++i) receiver.post(buffer);
  bed.run_for(300us);
  EXPECT_EQ(packets, 1);
}

TEST_F(StreamUse, TheEndNeedsNoWindow) {
  const ReceiveStream& receiver = b.open_receiver({.window = Bytes(0)});
  a.open_sender(b).finish();
  bed.run_for(50ms);
  EXPECT_TRUE(receiver.has_message());
}

TEST(Binding, FollowsItsPredecessorWhenItsNumberWraps) {
  const Binding last{0, UINT32_MAX};
  EXPECT_TRUE(last.follows(0));
  EXPECT_TRUE(last.next().follows(last.number));
  EXPECT_FALSE(last.follows(last.next().number));
  EXPECT_FALSE(last.follows(last.number));
}

TEST_F(StreamUse, MistakesAreRefusedAndChangeNothing) {
  const auto is_refused = [](const char* cause) { return throws_error(ErrorCode::invalid_argument, cause); };
  EXPECT_THAT([&] { a.open_sender(b, {}, ""); }, is_refused("a name has"));
  EXPECT_THAT([&] { a.open_sender(b, {.seekable = true}); }, is_refused("only a durable"));
  const StreamOptions from_nowhere{.durable = true, .resume_from = Cursor{.ended = true}};
  EXPECT_THAT([&] { b.open_sink(from_nowhere); }, is_refused("cursor"));

  const Sink& sink = b.open_sink(kDurable);
  SendStream& sender = a.open_sender(b, kDurable);
  EXPECT_THAT([&] { a.open_sender(b, kDurable); }, is_refused("already open"));
  EXPECT_THAT([&] { b.open_sink(kDurable); }, is_refused("already open"));
  EXPECT_THAT([&] { sink.stream->commit({.messages = 1}); }, is_refused("received message"));
  EXPECT_THAT([&] { sender.seek({}); }, is_refused("no seek"));
  send_all(sender);
  sender.finish();
  EXPECT_THAT([&] { sender.send({}); }, is_refused("already been queued"));
  ASSERT_TRUE(finishes(sender, sink));
  EXPECT_EQ(sink.messages, messages);
}

}  // namespace
}  // namespace taketurns
