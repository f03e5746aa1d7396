// A hung job leaves a record of whom each rank waits for, long before its timeout.
#include "collective/simulated_job.h"

namespace taketurns::collective {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;

/// The log is that of the last of eight ranks.
class LongWait : public testing::Test {
 protected:
  static constexpr int kRank = 7;

  LongWait() {
    static_cast<Core*>(job.transport)->start_events({});
    job.pass(1s);
  }

  void on(int rank, const std::function<void(Communicator&, Completion)>& call, bool is_waited_for = true) {
    const auto attention = [this, is_waited_for, began = job.now()] {
      return Attention{.waited_at_all = is_waited_for ? job.now() - began : 0s};
    };
    job.hosts[rank].run([=, this] {
      call(*job.process(rank).communicator,
           {1h, [](const std::optional<Error>& error, int) { EXPECT_FALSE(error); }, attention});
    });
  }

  void barrier(int rank) {
    on(rank,
       [=, this](Communicator& group, Completion end) { group.submit(job.planner(rank).barrier(), std::move(end)); });
  }

  std::vector<std::string> log_after(Duration time) {
    job.pass(time);
    std::vector<std::string> messages;
    for (const LogEvent& event : job.transport->events(seen_)) {
      if (event.kind == EventKind::long_wait && event.level == LogLevel::warning) messages.push_back(event.message);
      seen_ = event.number;
    }
    return messages;
  }

  SimulatedJob job{8, 1, {.timeout = 1h}};

 private:
  uint64_t seen_ = 0;
};

TEST_F(LongWait, ACollectiveNamesTheLateRankUntilThatComes) {
  for (const int rank : {0, 1, 3, 4, 5, 6, 7}) barrier(rank);
  EXPECT_THAT(log_after(29s), IsEmpty());
  EXPECT_THAT(log_after(2s), ElementsAre("in the group \"world\", rank 7 has waited 30s in collective 1, barrier: "
                                         "rank 2 has not called it"));
  EXPECT_THAT(log_after(30s), ElementsAre(EndsWith("60s in collective 1, barrier: rank 2 has not called it")));
  barrier(2);
  EXPECT_THAT(log_after(200s), IsEmpty());
  barrier(kRank);
  EXPECT_THAT(log_after(31s), ElementsAre(HasSubstr("30s in collective 2")));
}

TEST_F(LongWait, ACollectiveNamesARankThatIsCutOff) {
  job.is_cut = [](int from, int to) { return from == 2 || to == 2; };
  for (int rank = 0; rank < job.size(); ++rank) barrier(rank);
  EXPECT_THAT(log_after(31s), ElementsAre(HasSubstr("rank 2 is not answering")));
}

TEST_F(LongWait, MessagesNameTheirPeersUnlessNobodyWaits) {
  on(kRank, [](Communicator& group, Completion end) { group.send({}, 2, 5, {}, std::move(end)); });
  on(kRank, [](Communicator& group, Completion end) { group.receive({}, 3, 6, {}, std::move(end)); });
  on(kRank, [](Communicator& group, Completion end) { group.receive({}, Group::kAnySource, 8, {}, std::move(end)); });
  on(
      kRank, [](Communicator& group, Completion end) { group.receive({}, 4, 9, {}, std::move(end)); }, false);
  EXPECT_THAT(log_after(29s), IsEmpty());
  EXPECT_THAT(log_after(2s), ElementsAre(EndsWith("30s to send to rank 2 with tag 5"),
                                         EndsWith("30s to receive from rank 3 with tag 6"),
                                         EndsWith("30s to receive from any rank with tag 8")));
}

TEST_F(LongWait, ACollectiveBehindACallbackSaysSo) {
  job.keep_place(kRank);
  barrier(kRank);
  EXPECT_THAT(log_after(31s), ElementsAre(EndsWith("30s for an earlier callback to return")));
}

}  // namespace
}  // namespace taketurns::collective
