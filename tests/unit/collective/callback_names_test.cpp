// Collectives that are started by callbacks for which their group keeps no place.
#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "collective/local_job.h"
#include "support/known_fault.h"
#include "support/throws_error.h"

namespace taketurns {
namespace {

/// A callback that starts a sum of one number.
class Sum {
 public:
  std::function<void()> in(Group& group, int32_t term = 1) {
    data_ = {term};
    return [this, &group] { started_.set_value(group.all_reduce(bytes(data_), DataType::int32)); };
  }
  void await_start() const { operation_.wait(); }
  bool succeeds() const { return operation_.get().wait_for(kForever) && !operation_.get().error(); }
  int32_t result() const {
    operation_.get().wait();
    return data_[0];
  }

 private:
  Numbers data_;
  std::promise<Operation> started_;
  std::shared_future<Operation> operation_ = started_.get_future();
};

void in_own_threads(const std::function<void(int rank)>& program) {
  const std::jthread first(program, 0);
  const std::jthread second(program, 1);
}

class CallbackNames : public testing::Test {
 protected:
  CallbackNames() {
    for (const int rank : {0, 1}) {
      others[rank].emplace(job.endpoints[rank], GroupOptions{.rank = rank, .members = job.members, .name = "other"});
    }
  }

  Group& group(int rank) { return *job.groups[rank]; }

  /// `release(rank, index)` lets a callback run. Each rank begins with another.
  void expect_refusal(const std::function<void(int rank, int index)>& release) {
    for (const int rank : {0, 1}) {
      release(rank, rank);
      sums[rank][rank].await_start();
    }
    for (const int rank : {0, 1})
      EXPECT_THAT([&] { sums[rank][rank].result(); }, throws_error(ErrorCode::incompatible, "different callbacks"));
  }

  void attach_to_receives(int rank) {
    for (const int tag : {0, 1}) group(rank).receive({}, 1 - rank, tag).on_done(sums[rank][tag].in(group(rank)));
  }

  Sum sums[2][3];
  LocalJob job{FlowTransport::udp, 2};
  std::array<std::optional<Group>, 2> others;
};

TEST_F(CallbackNames, TellTwoReceivesApart) {
  in_own_threads([&](int rank) { attach_to_receives(rank); });
  expect_refusal([&](int rank, int tag) { group(1 - rank).send({}, rank, tag); });
}

TEST_F(CallbackNames, TellApartTwoThatDifferentThreadsHaveAttached) {
  for (const int tag : {0, 1})
    in_own_threads([&](int rank) { group(rank).receive({}, 1 - rank, tag).on_done(sums[rank][tag].in(group(rank))); });
  expect_refusal([&](int rank, int tag) { group(1 - rank).send({}, rank, tag); });
}

TEST_F(CallbackNames, TellApartTwoThatShareNeitherThreadNorGroup) {
  const auto source = [&](int rank, int index) -> Group& { return index == 0 ? group(rank) : *others[rank]; };
  for (const int index : {0, 1})
    in_own_threads(
        [&](int rank) { source(rank, index).receive({}, 1 - rank).on_done(sums[rank][index].in(group(rank))); });
  expect_refusal([&](int rank, int index) { source(1 - rank, index).send({}, rank); });
}

TEST_F(CallbackNames, TellApartTwoThreadsInGroupsOfEachHost) {
  const GroupEndpointOptions of_mates{{.listen = job.members[0].with_port(0), .key = job.key}};
  const std::array mates{GroupEndpoint(of_mates), GroupEndpoint(of_mates)};
  std::optional<Group> own[2][2];
  std::optional<Group> partners[2][2];
  for (const int index : {0, 1}) {
    for (const int rank : {0, 1}) {
      GroupOptions options{.members = {job.members[rank], mates[rank].address()}, .name = index == 0 ? "one" : "two"};
      own[rank][index].emplace(job.endpoints[rank], options);
      options.rank = 1;
      partners[rank][index].emplace(mates[rank], options);
    }
    in_own_threads([&](int rank) { own[rank][index]->receive({}, 1).on_done(sums[rank][index].in(group(rank))); });
  }
  expect_refusal([&](int rank, int index) { partners[rank][index]->send({}, 0); });
}

TEST_F(CallbackNames, AgreeBesideAnotherThreadsCallback) {
  in_own_threads([&](int rank) { others[rank]->receive({}, 1 - rank).on_done([] {}); });
  std::optional<Group> hosts[2];
  in_own_threads([&](int rank) {
    hosts[rank].emplace(job.endpoints[rank],
                        GroupOptions{.members = {job.members[rank]}, .name = std::to_string(rank)});
    hosts[rank]->barrier().on_done(sums[rank][0].in(group(rank)));
  });
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

TEST_F(CallbackNames, AgreeBesideAnotherThreadsNotification) {
  const auto source = [&](int rank, int index) -> Group& { return index == 0 ? group(rank) : *others[rank]; };
  in_own_threads([&](int rank) { source(rank, 1 - rank).receive({}, 1 - rank, 9).notify([] {}); });
  in_own_threads([&](int rank) { source(rank, rank).receive({}, 1 - rank).on_done(sums[rank][0].in(group(rank))); });
  for (const int rank : {0, 1}) source(1 - rank, rank).send({}, rank);
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

TEST_F(CallbackNames, TellApartTwoThatACallbackHasAttached) {
  in_own_threads([&](int rank) {
    const Operation barrier = group(rank).barrier();
    barrier.on_done([this, rank] { attach_to_receives(rank); });
    barrier.wait();
  });
  expect_refusal([&](int rank, int tag) { group(1 - rank).send({}, rank, tag); });
}

TEST_F(CallbackNames, TellApartTwoThatACallbackHasAttachedIfOnlyOneRankRunsThatAtOnce) {
  std::promise<void> attached;
  group(0).barrier().on_done([&] {
    attach_to_receives(0);
    attached.set_value();
  });
  const Operation barrier = group(1).barrier();
  barrier.wait();
  barrier.on_done([this] { attach_to_receives(1); });
  attached.get_future().wait();
  expect_refusal([&](int rank, int tag) { group(1 - rank).send({}, rank, tag); });
}

TEST_F(CallbackNames, TellApartTwoThatNotificationsHaveAttached) {
  in_own_threads([&](int rank) {
    for (const int tag : {0, 1}) {
      const Operation receive = group(rank).receive({}, 1 - rank, tag);
      receive.notify([receive, sum = sums[rank][tag].in(group(rank))] { receive.on_done(sum); });
    }
  });
  expect_refusal([&](int rank, int tag) { group(1 - rank).send({}, rank, tag); });
}

TEST_F(CallbackNames, TellApartOtherGroupsOfAnyEndpoint) {
  const LocalJob second(FlowTransport::udp, 2);
  const auto source = [&](int rank, int index) -> Group& { return index == 0 ? *others[rank] : *second.groups[rank]; };
  in_own_threads([&](int rank) {
    for (const int index : {0, 1}) source(rank, index).receive({}, 1 - rank).on_done(sums[rank][index].in(group(rank)));
  });
  expect_refusal([&](int rank, int index) { source(1 - rank, index).send({}, rank); });
}

/// Each rank attaches a callback to a receive, and then one that has a place. Only rank 1 has its message by then.
class PlacedCallbackAndAnEarlierOne : public CallbackNames, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(EarlierOneRunsFirst, PlacedCallbackAndAnEarlierOne, testing::Bool());

// If the earlier one does run first on rank 0, its call still comes behind the place.
TEST_P(PlacedCallbackAndAnEarlierOne, AreToldApart) {
  const Operation late = group(0).receive({}, 1);
  std::jthread([&] {
    late.on_done(sums[0][0].in(group(0)));
    group(0).barrier().on_done(sums[0][1].in(group(0)));
  }).join();
  if (GetParam()) {
    group(1).send({}, 0).wait();
    late.wait();
  }
  group(0).send({}, 1);
  const Operation early = group(1).receive({}, 0);
  early.wait();
  const Operation barrier = group(1).barrier();
  early.on_done(sums[1][0].in(group(1)));
  barrier.on_done(sums[1][1].in(group(1)));
  EXPECT_THAT([&] { sums[0][1].result(); }, throws_error(ErrorCode::incompatible, "different callbacks"));
  EXPECT_THAT([&] { sums[1][0].result(); }, throws_error(ErrorCode::incompatible, "different callbacks"));
}

TEST_F(CallbackNames, DoNotMatterIfTheLastOfAReceiveAndACollectiveStartsTheSum) {
  std::array left{2, 2};
  const auto arrive = [&](int rank) {
    return [&, rank] {
      if (--left[rank] == 0) sums[rank][0].in(group(rank))();
    };
  };
  const std::array receives{group(0).receive({}, 1), group(1).receive({}, 0)};
  std::array<std::optional<Operation>, 2> barriers;
  const auto begin = [&](int rank) {
    receives[rank].on_done(arrive(rank));
    barriers[rank].emplace(group(rank).barrier()).on_done(arrive(rank));
  };
  std::jthread(begin, 0).join();
  group(1).send({}, 0);
  receives[0].wait();
  std::jthread(begin, 1).join();
  barriers[1]->wait();
  group(0).send({}, 1);
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

TEST_F(CallbackNames, AgreeBesideOneRanksNotificationInAnotherGroup) {
  in_own_threads([&](int rank) {
    if (rank == 0) group(0).receive({}, 1).notify([] {});
    others[rank]->receive({}, 1 - rank).on_done([] {});  // It is overtaken, so the names count.
    others[rank]->barrier().on_done(sums[rank][0].in(group(rank)));
  });
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

TEST_F(CallbackNames, DoNotMatterThoughANotificationIsOvertaken) {
  in_own_threads([&](int rank) {
    group(rank).receive({}, 1 - rank, 1).notify([] {});
    (rank == 0 ? group(0).send({}, 1) : others[1]->receive({}, 0)).on_done(sums[rank][0].in(group(rank)));
    rank == 0 ? others[0]->send({}, 1) : group(1).receive({}, 0);
  });
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

TEST_F(CallbackNames, TellOneThatANotificationHasAttachedFromALaterOne) {
  in_own_threads([&](int rank) {
    const Operation receive = group(rank).receive({}, 1 - rank, 0);
    receive.notify([receive, sum = sums[rank][0].in(group(rank))] { receive.on_done(sum); });
    group(rank).receive({}, 1 - rank, 1).on_done(sums[rank][1].in(group(rank)));
  });
  expect_refusal([&](int rank, int tag) { group(1 - rank).send({}, rank, tag); });
}

/// Rank 0 has once attached a callback that started nothing. Both then attach three, and rank 1 runs the second first.
class ShiftedCallbackNames : public CallbackNames, public testing::WithParamInterface<bool> {
 protected:
  /// The extra one has either shifted the count in one group, or swapped the numbers of two.
  ShiftedCallbackNames() {
    in_own_threads([&](int rank) {
      const Operation first = GetParam()  ? source(rank, 1).barrier()
                              : rank == 0 ? source(0, 1).send({}, 1)
                                          : source(1, 1).receive({}, 0);
      if (rank == 0) first.on_done([] {});
      first.wait();
      for (const int tag : {0, 1})
        source(rank, tag).receive({}, 1 - rank, tag).on_done(sums[rank][tag].in(group(rank), tag == 0 ? 1 : 100));
      group(rank).receive({}, 1 - rank, 2).on_done(sums[rank][2].in(group(rank)));
    });
  }

  Group& source(int rank, int index) {
    if (!GetParam() || index == 0) return *others[rank];
    return *second.groups[rank];
  }
  void release(int step) {
    for (const int rank : {0, 1}) source(1 - rank, step ^ rank).send({}, rank, step ^ rank);
    for (const int rank : {0, 1}) sums[rank][step ^ rank].await_start();
  }

  const LocalJob second{FlowTransport::udp, 2};
};
INSTANTIATE_TEST_SUITE_P(InTwoGroups, ShiftedCallbackNames, testing::Bool());

TEST_P(ShiftedCallbackNames, FailTheSecondOfTwoSwappedSums) {
  for (const int step : {0, 1}) release(step);
  for (const int rank : {0, 1})
    EXPECT_THAT([&] { sums[rank][1 - rank].result(); }, throws_error(ErrorCode::incompatible, "different callbacks"));
}

TEST_P(ShiftedCallbackNames, FailTheSecondThoughAThirdHasOvertakenBoth) {
  for (const int rank : {0, 1}) group(1 - rank).send({}, rank, 2);
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][2].result(), 2);
  for (const int step : {0, 1}) release(step);
  for (const int rank : {0, 1})
    EXPECT_THAT([&] { sums[rank][1 - rank].result(); }, throws_error(ErrorCode::incompatible, "different callbacks"));
}

TEST_P(ShiftedCallbackNames, OpenBugLetTheFirstOfTwoSwappedSumsSucceed) {
  release(0);
  expect_known_fault(sums[0][0].succeeds(), "the first sum is wrong");
}

TEST_F(CallbackNames, AgreeIfEveryRankRunsTheSecondFirst) {
  in_own_threads([&](int rank) { attach_to_receives(rank); });
  for (const int tag : {1, 0}) {
    for (const int rank : {0, 1}) group(1 - rank).send({}, rank, tag);
    for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][tag].result(), 2);
  }
}

// Only rank 0 begins its second chain while the first one's last callback, which has a place, has yet to run.
TEST_F(CallbackNames, AgreeThoughAPlacedStepOfAChainIsOvertakenOnOneRank) {
  const auto begin_chain = [&](int rank, int index) {
    const Operation receive = others[rank]->receive({}, 1 - rank);
    receive.on_done([this, rank, index] { group(rank).barrier().on_done(sums[rank][index].in(group(rank))); });
    others[1 - rank]->send({}, rank);
    receive.wait();
  };
  std::jthread([&] {
    for (const int index : {0, 1}) begin_chain(0, index);
  }).join();
  for (const int index : {0, 1}) {
    begin_chain(1, index);
    for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][index].result(), 2);
  }
}

TEST_F(CallbackNames, AgreeWhetherOrNotTheOperationWasDone) {
  const Operation receive = group(0).receive({}, 1);
  receive.on_done(sums[0][0].in(group(0)));
  const Operation send = group(1).send({}, 0);
  send.wait();
  send.on_done(sums[1][0].in(group(1)));
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

TEST_F(CallbackNames, AgreeIfOneRanksChainHasAStepInAnotherGroup) {
  Group leaders(job.endpoints[0], {.members = {job.members[0]}, .name = "leaders"});
  group(0).barrier().on_done([&] { leaders.barrier().on_done(sums[0][0].in(group(0))); });
  group(1).barrier().on_done(sums[1][0].in(group(1)));
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

TEST_F(CallbackNames, AgreeOnceAGroupThatOnlyOneRankHadIsClosed) {
  std::optional<Operation> kept;
  in_own_threads([&](int rank) {
    group(rank).receive({}, 1 - rank).notify([] {});  // All that follow overtake this.
    if (rank == 0) {
      Group earlier(job.endpoints[0], {.members = {job.members[0]}, .name = "earlier"});
      kept.emplace(earlier.barrier()).on_done([] {});
    }
    others[rank]->barrier().on_done(sums[rank][0].in(group(rank)));
  });
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

TEST_F(CallbackNames, DoNotMatterAfterASubgroupsCallbackHasRun) {
  Group subgroup(job.endpoints[0], {.members = {job.members[0]}, .name = "subgroup"});
  in_own_threads([&](int rank) {
    if (rank == 0) subgroup.barrier().on_done([] {});
    if (rank == 0) subgroup.barrier().wait();
    others[rank]->barrier().on_done(sums[rank][0].in(group(rank)));
  });
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

TEST_F(CallbackNames, DoNotMatterIfTheLastOfTwoReceivesStartsTheSum) {
  std::array left{2, 2};
  in_own_threads([&](int rank) {
    for (const int tag : {0, 1}) {
      group(rank).receive({}, 1 - rank, tag).on_done([&, rank] {
        if (--left[rank] == 0) sums[rank][0].in(group(rank))();
      });
    }
  });
  for (const int rank : {0, 1}) {
    for (const int tag : {rank, 1 - rank}) group(1 - rank).send({}, rank, tag).wait();
  }
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

TEST_F(CallbackNames, DoNotMatterWhereTheGroupKeepsTheOrder) {
  group(0).barrier().on_done([] {});
  group(1).barrier();
  for (const int rank : {0, 1}) group(rank).barrier().on_done(sums[rank][0].in(group(rank)));
  for (const int rank : {0, 1}) EXPECT_EQ(sums[rank][0].result(), 2);
}

/// Each rank has two threads, whose callbacks follow receives in different groups, and rank 1 begins with the other
/// group. The library sees the same calls whether the ranks mean to pair their sums by group, or in the order of time.
class CallbacksInNoOrder : public CallbackNames {
 protected:
  enum class Pairs : uint8_t { by_group, by_time };
  using Source = std::function<Group&(int rank, int index)>;

  int32_t term(Pairs pairs, int rank, int step) {
    return (pairs == Pairs::by_group ? step ^ rank : step) == 0 ? 1 : 100;
  }

  void attach(Pairs pairs, int step, const Source& source, const std::function<int(int rank)>& sender) {
    in_own_threads([&](int rank) {
      source(rank, step ^ rank)
          .receive({}, sender(rank))
          .on_done(sums[rank][step].in(group(rank), term(pairs, rank, step)));
    });
  }

  /// Rank 0's first sum, or nothing if that fails. The second threads attach their callbacks only after it.
  std::optional<int32_t> with_late_threads(Pairs pairs) {
    const Source source = [&](int rank, int index) -> Group& { return index == 0 ? group(rank) : *others[rank]; };
    for (const int step : {0, 1}) {
      attach(pairs, step, source, [](int rank) { return 1 - rank; });
      for (const int rank : {0, 1}) source(1 - rank, step ^ rank).send({}, rank);
      if (!succeeds(step)) return std::nullopt;
    }
    return sums[0][0].result();
  }

  /// The same if all are attached at first, to groups that have no name or member in common with the other rank's.
  std::optional<int32_t> with_unrelated_groups(Pairs pairs) {
    const GroupEndpointOptions of_mates{{.listen = job.members[0].with_port(0), .key = job.key}};
    const std::array mates{GroupEndpoint(of_mates), GroupEndpoint(of_mates)};
    std::optional<Group> own[2][2];
    std::optional<Group> partners[2][2];
    for (const int index : {0, 1}) {
      for (const int rank : {0, 1}) {
        GroupOptions options{.members = {job.members[rank], mates[rank].address()},
                             .name = std::to_string(2 * rank + index)};
        own[rank][index].emplace(job.endpoints[rank], options);
        options.rank = 1;
        partners[rank][index].emplace(mates[rank], options);
      }
    }
    for (const int step : {0, 1})
      attach(
          pairs, step, [&](int rank, int index) -> Group& { return *own[rank][index]; }, [](int) { return 1; });
    bool has_failed = false;
    for (const int step : {0, 1}) {
      for (const int rank : {0, 1}) partners[rank][step ^ rank]->send({}, 0);
      has_failed |= !succeeds(step);
    }
    return has_failed ? std::nullopt : std::optional(sums[0][0].result());
  }

 private:
  bool succeeds(int step) const { return sums[0][step].succeeds() && sums[1][step].succeeds(); }
};

TEST_F(CallbacksInNoOrder, OpenBugSwapTwoSumsIfTheOtherThreadsAreLate) {
  expect_known_fault(with_late_threads(Pairs::by_group).value_or(2) != 2, "the sums were swapped");
}

TEST_F(CallbacksInNoOrder, OpenBugSwapTwoSumsIfTheirGroupsAreUnrelated) {
  expect_known_fault(with_unrelated_groups(Pairs::by_group).value_or(2) != 2, "the sums were swapped");
}

TEST_F(CallbacksInNoOrder, AgreeIfTheProgramOrdersTheirThreads) { EXPECT_EQ(with_late_threads(Pairs::by_time), 2); }

TEST_F(CallbacksInNoOrder, AgreeIfTheProgramOrdersTheirMessages) {
  EXPECT_EQ(with_unrelated_groups(Pairs::by_time), 2);
}

}  // namespace
}  // namespace taketurns
