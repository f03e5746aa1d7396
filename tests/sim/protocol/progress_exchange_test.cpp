#include <gtest/gtest.h>

#include <set>

#include "protocol/testbed.h"

namespace taketurns {
namespace {

/// One rank of a job sends two bursts. All the other ranks are at one machine, which is dead.
class OneRankOfAJob {
 public:
  OneRankOfAJob() {
    dead_.host.kill();
    bed_.run_for(1ms);
  }

  /// Returns the ranks that it asked during the second burst, whose link a neighbour may share.
  std::vector<int> play(int size, bool is_contended, bool has_left = false) {
    std::vector<int> asked;
    const auto peer_of = [&](int rank) {
      asked.push_back(rank);
      return dead_.host.address();
    };
    TaskHandle narrow = own_.transport->join_job({0, 3, [](int) { return std::nullopt; }});
    TaskHandle job = own_.transport->join_job({0, size, peer_of});
    const Sink& sink = receiver_.open_sink();
    receiver_.open_sink({}, "other");
    SendStream& sender = own_.open_sender(receiver_);
    SendStream& other = neighbour_.open_sender(receiver_, {}, "other");
    const std::vector<std::byte> burst = random_bytes(4'000'000);
    for (size_t count = 1; count <= 2; ++count) {
      bed_.run_for(50ms);
      asked.clear();
      if (count == 2 && has_left) job.reset();
      if (count == 2 && is_contended) other.send(Payload::copy_of(burst));
      own_.transport->declare_burst(Bytes(burst.size()));
      sender.send(Payload::copy_of(burst));
      EXPECT_NE(bed_.run_until([&] { return sink.messages.size() == count; }, 200ms), kForever);
    }
    EXPECT_EQ(sink.messages, std::vector(2, burst));
    return asked;
  }

  Transport& transport() { return *own_.transport; }

 private:
  Testbed bed_;
  Machine& own_ = bed_.add_machine();
  Machine& neighbour_ = bed_.add_machine();
  Machine& receiver_ = bed_.add_machine();
  Machine& dead_ = bed_.add_machine();
};

TEST(ProgressExchange, CostsNoMoreInAWideJobAndNeedsNoAnswer) {
  const std::vector<int> of_narrow = OneRankOfAJob().play(8, true);
  const std::vector<int> of_wide = OneRankOfAJob().play(1024, true);
  EXPECT_GT(of_narrow.size(), 20);
  EXPECT_LE(of_wide.size(), of_narrow.size() * 5 / 4);
  EXPECT_EQ(std::set(of_wide.begin(), of_wide.end()), (std::set{1, 2, 4, 8, 16, 32, 64, 128, 256, 512}));
}

TEST(ProgressExchange, IsSilentWhileABurstLosesNoTimeAndOnceTheJobIsLeft) {
  EXPECT_EQ(OneRankOfAJob().play(8, false).size(), 0);
  EXPECT_EQ(OneRankOfAJob().play(8, true, true).size(), 0);
}

TEST(ProgressExchange, RefusesARankOutsideItsJob) {
  OneRankOfAJob rank;
  const JobMembers members{8, 8, [](int) { return std::nullopt; }};
  EXPECT_THROW((void)rank.transport().join_job(members), Error);
}

}  // namespace
}  // namespace taketurns
