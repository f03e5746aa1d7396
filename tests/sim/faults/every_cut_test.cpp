// Cuts the link for good at each packet of a short run, and compares each success with what the peer really has. A
// process exits as soon as its stream has finished.
#include "protocol/two_machines.h"

namespace taketurns {
namespace {

enum class Past : uint8_t { ephemeral, first_run, finished, receiver_lost_it, sender_lost_it, source_changed };
enum class Cut : uint8_t { both_ways, toward_receiver, toward_sender };

class CutRun : TwoMachines {
 public:
  explicit CutRun(Past past) : past_(past) {
    if (past < Past::finished) return;
    play();
    EXPECT_EQ(output_, source_);
    if (past > Past::finished) accept_new_peers();
    if (past == Past::receiver_lost_it) b.host.disk().replace({}), output_.clear(), has_end_ = false;
    if (past >= Past::sender_lost_it) a.host.disk().replace({});
    if (past == Past::source_changed) source_[2][5000] ^= std::byte{1};
  }

  /// Returns whether the run had that many packets.
  bool cut_at(int number, Cut cut) {
    int count = 0;
    bed.filter = [&](const sim::Datagram& packet) {
      return count++ < number || cut == (packet.from == a.host.id() ? Cut::toward_sender : Cut::toward_receiver);
    };
    const int successes = play();
    bed.filter = nullptr;
    EXPECT_TRUE(number > 0 || successes == 0) << "an end succeeded without a word from its peer";
    EXPECT_TRUE(count > number || successes == (past_ == Past::source_changed ? 0 : 2));
    return count > number;
  }

 private:
  int play() {
    const bool is_durable = past_ != Past::ephemeral;
    StreamOptions options{.durable = is_durable, .timeout = 1s, .seekable = past_ == Past::receiver_lost_it};
    for (Machine* machine : {&a, &b}) machine->restart();
    ReceiveStream& receiver = b.open_receiver({options});
    if (is_durable) options.resume_from = Cursor{};
    SendStream& sender = a.open_sender(b, options);
    for (const std::vector<std::byte>& message : source_) sender.send({message});
    sender.finish();
    int successes = 0;
    const auto exit_if_over = [&](Machine& machine, const Stream& stream) {
      if (stream.state() == StreamState::finished) {
        ++successes;
        EXPECT_TRUE(output_ == source_ && has_end_) << (&machine == &a ? "the sender" : "the receiver") << " succeeded";
      }
      if (stream.state() >= StreamState::finished) machine.host.kill();
    };
    const auto step = [&] {
      if (b.host.is_alive()) store(receiver), exit_if_over(b, receiver);
      if (a.host.is_alive()) exit_if_over(a, sender);
      return !a.host.is_alive() && !b.host.is_alive();
    };
    EXPECT_NE(bed.run_until(step), kForever) << "an end neither finished nor failed";
    return successes;
  }

  void store(ReceiveStream& receiver) {
    while (const std::optional<Message> message = receiver.receive()) {
      has_end_ = message->end.ended;
      if (!has_end_) output_.emplace_back(message->payload.bytes.begin(), message->payload.bytes.end());
      receiver.commit(message->end);
    }
  }

  const Past past_;
  std::vector<std::vector<std::byte>> source_ = messages;
  std::vector<std::vector<std::byte>> output_;
  bool has_end_ = false;
};

class EveryCut : public testing::TestWithParam<Past> {};

TEST_P(EveryCut, LeavesNoFalseSuccess) {
  for (const Cut cut : {Cut::both_ways, Cut::toward_receiver, Cut::toward_sender}) {
    for (int number = 0;; ++number) {
      SCOPED_TRACE(testing::Message() << "cut " << static_cast<int>(cut) << " at packet " << number);
      if (!CutRun(GetParam()).cut_at(number, cut)) break;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, EveryCut,
                         testing::Values(Past::ephemeral, Past::first_run, Past::finished, Past::receiver_lost_it,
                                         Past::sender_lost_it, Past::source_changed));

}  // namespace
}  // namespace taketurns
