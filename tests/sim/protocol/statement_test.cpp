// What a durable stream must say about its processes before it may open.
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
      bed.run_for(1s);
      EXPECT_EQ(sink.messages.size(), senders == receivers ? messages.size() : 0) << name;
      EXPECT_EQ(failure_of(sender), senders == receivers ? std::nullopt : std::optional(ErrorCode::incompatible));
    }
  }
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

}  // namespace
}  // namespace taketurns
