// What a durable stream must say about its processes before it may open.
#include "durable/lease.h"
#include "protocol/two_machines.h"
#include "support/throws_error.h"

namespace taketurns {
namespace {

const StreamOptions kCounting{.durable = true, .attempt = 0, .peer_attempt = 0, .receiver_name = "worker"};
const StreamOptions kSharing{.durable = true, .attempts_folder = "/shared", .receiver_name = "worker"};
const StreamOptions kUnrivalled{.durable = true, .no_rivals = true, .receiver_name = "worker"};

class StreamStatement : public testing::Test, protected TwoMachines {
 protected:
  StreamStatement() { a.no_rivals = b.no_rivals = false; }
};

TEST_F(StreamStatement, ThatIsMissingIsNamedBeforeAnythingIsSentOrSaved) {
  const std::vector<std::pair<StreamOptions, std::string>> cases{
      {{.durable = true}, "`no_rivals`"},
      {{.durable = true, .accepts_new_peer = true}, "`no_rivals`"},
      {{.durable = true, .receiver_name = "worker"}, "`attempts_folder`"},
      {{.durable = true, .attempt = 1, .receiver_name = "worker"}, "`peer_attempt`"},
      {{.durable = true, .peer_attempt = 1, .receiver_name = "worker"}, "`attempt`"},
      {{.durable = true, .attempt = 0, .peer_attempt = 0}, "the same `receiver_name`"},
      {{.durable = true, .attempts_folder = "/shared"}, "the same `receiver_name`"}};
  int packets = 0;
  bed.filter = [&](const sim::Datagram&) { return ++packets > 0; };
  for (const auto& each : cases) {
    EXPECT_THAT([&] { a.open_sender(b, each.first); }, throws_error(ErrorCode::invalid_argument, each.second));
    EXPECT_THAT([&] { b.open_sink(each.first); }, throws_error(ErrorCode::invalid_argument, each.second));
  }
  bed.run_for(1s);
  EXPECT_EQ(packets, 0);
  for (Machine* machine : {&a, &b}) EXPECT_THAT(machine->host.disk().files(), testing::IsEmpty());
}

// An end with a shared folder would find no attempt there of a peer whose launcher counts, and so admit any.
TEST_F(StreamStatement, MustBeOfOneKindAtBothEnds) {
  int round = 0;
  for (const StreamOptions* senders : {&kUnrivalled, &kCounting, &kSharing}) {
    for (const StreamOptions* receivers : {&kUnrivalled, &kCounting, &kSharing}) {
      const std::string name = std::to_string(round++);
      const Sink& sink = b.open_sink(*receivers, name);
      SendStream& sender = a.open_sender(b, *senders, name);
      send_all(sender);
      bed.run_for(senders == &kSharing && receivers == &kSharing ? kSuccessorsWait + 1s : 1s);
      EXPECT_EQ(sink.messages.size(), senders == receivers ? messages.size() : 0) << name;
      EXPECT_EQ(failure_of(sender), senders == receivers ? std::nullopt : std::optional(ErrorCode::incompatible));
    }
  }
}

TEST_F(StreamStatement, OfAnotherKindIsToldAtOnceThoughOnlyThatKindHasAName) {
  b.open_sink(kCounting);
  const SendStream& sender = a.open_sender(b, kDurable);
  bed.run_for(100ms);
  EXPECT_EQ(failure_of(sender), ErrorCode::incompatible);
}

TEST_F(StreamStatement, MayChangeWhenBothEndsRestartOnTheirFolders) {
  uint64_t sent = 0;
  for (const StreamOptions* options : {&kUnrivalled, &kSharing, &kCounting, &kUnrivalled}) {
    for (Machine* machine : {&a, &b}) machine->restart();
    b.open_sink(*options);
    SendStream& sender = a.open_sender(b, *options);
    sender.send({messages[0]});
    ++sent;
    EXPECT_NE(bed.run_until([&] { return sender.acknowledged().messages == sent; }), kForever) << sent;
  }
}

TEST_F(StreamStatement, OfAnotherKindCountsAfresh) {
  StreamOptions late = kCounting;
  late.attempt = late.peer_attempt = 7;
  Machine& other = bed.add_machine();
  other.no_rivals = false;
  for (const StreamOptions& options : {late, kSharing}) {
    for (Machine* machine : {&a, &b}) machine->restart();
    b.open_sink(options);
    a.open_sender(b, options);
    bed.run_for(5s);
  }
  const SendStream& successor = other.open_sender(b, kSharing);
  bed.run_for(kSuccessorsWait + 1s);
  EXPECT_EQ(successor.state(), StreamState::flowing);
}

// A job restarts, and its hosts get each other's ranks. Their state would vouch for messages of another stream.
TEST_F(StreamStatement, OfAnotherWorkerIsRefusedOnAStateFolder) {
  StreamOptions unnamed = kUnrivalled;
  unnamed.receiver_name = "";
  StreamOptions another = kCounting;
  another.attempt = another.peer_attempt = 1;
  another.receiver_name = "another";
  const auto deliver_one = [&](const StreamOptions& options) {
    const Sink& sink = b.open_sink(options);
    SendStream& sender = a.open_sender(b, options);
    sender.send({messages[0]});
    bed.run_for(1s);
    EXPECT_EQ(sink.messages.size(), 1);
    const uint64_t acknowledged = sender.acknowledged().messages;
    for (Machine* machine : {&a, &b}) machine->restart();
    return acknowledged;
  };
  EXPECT_EQ(deliver_one(unnamed), 1);
  EXPECT_EQ(deliver_one(kCounting), 2) << "a stream may gain a name";
  for (const StreamOptions* options : {&another, &unnamed}) {
    EXPECT_THAT([&] { a.open_sender(b, *options); }, throws_error(ErrorCode::invalid_argument, "`receiver_name`"));
    EXPECT_THAT([&] { b.open_sink(*options); }, throws_error(ErrorCode::invalid_argument, "`receiver_name`"));
  }
  EXPECT_EQ(deliver_one(kCounting), 3);
}

}  // namespace
}  // namespace taketurns
