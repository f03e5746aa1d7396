#include <algorithm>
#include <deque>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "collective/local_job.h"
#include "support/throws_error.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;

void expect_all_fail(const std::vector<Operation>& operations, ErrorCode code, const std::string& text) {
  for (const Operation& operation : operations) EXPECT_THAT([&] { operation.wait(); }, throws_error(code, text));
}

using Messages = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Messages);

TEST_P(Messages, TagsAreTakenInAnyOrderAndEachInItsOwn) {
  LocalJob job(GetParam(), 2);
  std::vector<Numbers> sent{pattern(0, 100'000), pattern(1, 3), pattern(2, 100'000), {}, pattern(4, 3)};
  const std::vector tags{7, 7, 8, 9, 7};
  std::vector<Operation> sends;
  sends.reserve(sent.size());
  for (size_t index = 0; index < sent.size(); ++index)
    sends.push_back(job.groups[0]->send(bytes(sent[index]), 1, tags[index]));
  for (const size_t index : {3, 2, 0, 1, 4}) {
    Numbers got(sent[index].size());
    job.groups[1]->receive(bytes(got), 0, tags[index]).wait();
    EXPECT_TRUE(got == sent[index]) << index;
  }
  for (const Operation& send : sends) send.wait();
}

TEST_P(Messages, KeepTheirOrderWhenMoreAreSentThanMayTravelUnasked) {
  LocalJob job(GetParam(), 2);
  std::vector<Numbers> sent(90);
  std::vector<Operation> sends;
  for (int index = 0; index < std::ssize(sent); ++index) {
    sent[index] = pattern(index, index % 3 == 0 ? 10 : 50'000);
    sends.push_back(job.groups[0]->send(bytes(sent[index]), 1, index % 2));
  }
  for (const int tag : {1, 0}) {
    for (size_t index = tag; index < sent.size(); index += 2) {
      Numbers got(sent[index].size());
      job.groups[1]->receive(bytes(got), 0, tag).wait();
      EXPECT_TRUE(got == sent[index]) << index;
    }
  }
  for (const Operation& send : sends) send.wait();
}

TEST_P(Messages, AnySourceNamesTheSender) {
  LocalJob job(GetParam(), 8);
  std::vector<Numbers> sent = job.patterns(20'000);
  for (int rank = 1; rank < job.size; ++rank) job.groups[rank]->send(bytes(sent[rank]), 0);
  std::set<int> sources;
  for (int count = 1; count < job.size; ++count) {
    Numbers got(20'000);
    const Operation receive = job.groups[0]->receive(bytes(got));
    receive.wait();
    EXPECT_TRUE(got == sent[receive.source()]);
    sources.insert(receive.source());
  }
  EXPECT_EQ(sources.size(), 7);
  job.groups.clear();
}

LocalJob joined_job(FlowTransport transport, int size, int lanes) {
  LocalJob job(transport, size, lanes);
  job.run([](Group& group, int) { return group.barrier(); });
  return job;
}

using LargeMessages = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(LargeMessages);

TEST_P(LargeMessages, KeepOrderTagsAndSourcesWhateverProtocolEachUses) {
  const std::vector<size_t> counts{700'001, 9'000, 60'000, 3, 59'999, 90'001, 0, 500'000};
  for (const bool joined : {true, false}) {
    LocalJob job = joined ? joined_job(GetParam(), 3, 4) : LocalJob(GetParam(), 3, 4);
    std::deque<Numbers> sent;
    std::vector<Operation> sends;
    for (const int rank : {1, 2}) {
      for (const size_t count : counts) {
        Numbers& data = sent.emplace_back(pattern(static_cast<int>(sent.size()), count));
        sends.push_back(job.groups[rank]->send(bytes(data), 0, rank));
      }
    }
    std::vector<Numbers> got(sent.size());
    std::map<size_t, Operation> receives;
    for (const int rank : {2, 1}) {
      for (size_t index = (rank - 1) * counts.size(); index < rank * counts.size(); ++index) {
        got[index].resize(sent[index].size());
        receives.emplace(index, job.groups[0]->receive(bytes(got[index]), Group::kAnySource, rank));
      }
    }
    for (const auto& [index, receive] : receives) {
      receive.wait();
      EXPECT_EQ(receive.source(), 1 + index / counts.size());
      EXPECT_TRUE(got[index] == sent[index]) << index;
    }
    for (const Operation& send : sends) send.wait();
  }
}

TEST_P(LargeMessages, MayBeTakenInAnotherOrderByARankThatThenLeaves) {
  for (int round = 0; round < 10; ++round) {
    LocalJob job = joined_job(GetParam(), 2, 3);
    std::vector<Numbers> sent{pattern(0, 300'000), pattern(1, 300'000)};
    std::vector<Numbers> got(2, Numbers(300'000));
    const std::vector sends{job.groups[0]->send(bytes(sent[0]), 1, 0), job.groups[0]->send(bytes(sent[1]), 1, 1)};
    const Operation later = job.groups[1]->receive(bytes(got[1]), 0, 1);
    job.groups[1]->receive(bytes(got[0]), 0, 0).wait();
    later.wait();
    job.groups[1].reset();
    for (const Operation& send : sends) EXPECT_NO_THROW(send.wait());
    EXPECT_TRUE(got == sent);
  }
}

TEST_P(LargeMessages, LetGoOfTheirBuffersBeforeTheyFail) {
  for (int round = 0; round < 8; ++round) {
    LocalJob job = joined_job(GetParam(), 2, 3);
    std::vector<Numbers> data(2, Numbers(10'000'000, 1));
    const auto operations = job.start([&](Group& group, int rank) {
      return rank == 0 ? group.send(bytes(data[0]), 1) : group.receive(bytes(data[1]), 0);
    });
    std::this_thread::sleep_for(round * 500us);
    job.groups[round % 2]->abort("enough");
    for (int rank = 0; rank < 2; ++rank) {
      ASSERT_TRUE(operations[rank].wait_for(60s));
      std::fill(data[rank].begin(), data[rank].end(), 2);
    }
    expect_all_fail(job.start([](Group& group, int) { return group.barrier(); }), ErrorCode::aborted, "enough");
    job.groups.clear();
    EXPECT_EQ(std::count(data[1].begin(), data[1].end(), 2), data[1].size());
  }
}

TEST_P(Messages, TimeOutOnlyWhileTheyAreWaitedFor) {
  LocalJob job = joined_job(GetParam(), 2, 1);
  job.groups[0]->set_timeout(1s);
  const Operation early = job.groups[0]->receive({}, 1, 1);
  const Operation never = job.groups[0]->receive({}, 1, 2);
  early.extend_timeout(60s);
  EXPECT_FALSE(early.wait_for(1500ms));
  EXPECT_FALSE(never.wait_for(1200ms, Operation::Counted::no));
  job.groups[1]->send({}, 0, 1).wait();
  early.wait();
  while (!never.wait_for(10ms)) {
  }
  expect_all_fail({never}, ErrorCode::deadline, "rank 0 waited 1s to receive from rank 1 with tag 2");
}

TEST_P(Messages, AReceiveThatWasWithdrawnTakesNone) {
  LocalJob job(GetParam(), 2);
  for (const int round : {1, 2}) {  // Before the join, and after.
    Numbers sent{round};
    Numbers first{0};
    Numbers second{0};
    const Operation withdrawn = job.groups[0]->receive(bytes(first), 1);
    const Operation kept = job.groups[0]->receive(bytes(second), 1);
    EXPECT_TRUE(withdrawn.withdraw());
    expect_all_fail({withdrawn}, ErrorCode::cancelled, "withdrawn");
    job.groups[1]->send(bytes(sent), 0).wait();
    EXPECT_FALSE(kept.withdraw());
    kept.wait();
    EXPECT_EQ(first, Numbers{0});
    EXPECT_EQ(second, sent);
  }
}

TEST_P(Messages, AReceiveMayGetAnotherBufferUntilItIsMatched) {
  LocalJob job(GetParam(), 2);
  for (const size_t count : {1, 500'000}) {
    Numbers sent(count, 7);
    Numbers first(count);
    Numbers second(count);
    const Operation receive = job.groups[0]->receive(bytes(first), 1);
    job.run([](Group& group, int) { return group.barrier(); });
    EXPECT_FALSE(receive.redirect(bytes(second).subspan(1)));
    EXPECT_TRUE(receive.redirect(bytes(second)));
    job.groups[1]->send(bytes(sent), 0).wait();
    EXPECT_FALSE(receive.redirect(bytes(first)));
    receive.wait();
    EXPECT_TRUE(first == Numbers(count) && second == sent);
  }
}

TEST_P(Messages, OutlastTheEndOfARanksCollectives) {
  LocalJob job(GetParam(), 2);
  Numbers sent{7};
  Numbers received{0};
  job.run([](Group& group, int) { return group.barrier(); });
  job.groups[0]->end_collectives();
  const Operation receive = job.groups[1]->receive(bytes(received), 0);
  job.groups[0]->send(bytes(sent), 1).wait();
  receive.wait();
  EXPECT_EQ(received, sent);
  expect_all_fail({job.groups[1]->barrier()}, ErrorCode::aborted, "shrinks or grows");
}

using GroupLanes = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(GroupLanes);

TEST_P(GroupLanes, ShareOneFlowToEachPeer) {
  LocalJob job(GetParam(), 2, 4, Rate::bits_per_second(1e9));
  std::vector<Numbers> data = job.patterns(500'001);
  job.run([&](Group& group, int rank) { return group.broadcast(bytes(data[rank]), 1); });
  EXPECT_TRUE(data[0] == pattern(1, 500'001));
  const std::vector<FlowStatistics> flows = job.endpoints[1].statistics().flows;
  ASSERT_EQ(flows.size(), 1);
  EXPECT_EQ(flows[0].transport, GetParam());
}

TEST_P(Messages, SizesMustAgree) {
  LocalJob job(GetParam(), 2);
  Numbers five(5);
  Numbers six(6);
  expect_all_fail({job.groups[0]->send(bytes(five), 1), job.groups[1]->receive(bytes(six), 0)}, ErrorCode::incompatible,
                  "rank 0 sent 20 bytes with tag 0, but rank 1 expects 24");
}

TEST_P(Messages, FlowAfterAnotherRankHasLeft) {
  LocalJob job(GetParam(), 3);
  job.groups[2].reset();
  Numbers sent{42};
  Numbers got{0};
  const Operation send = job.groups[0]->send(bytes(sent), 1);
  job.groups[1]->receive(bytes(got), 0).wait();
  send.wait();
  EXPECT_EQ(got, sent);
  expect_all_fail({job.groups[0]->receive(bytes(got), 2)}, ErrorCode::aborted, "rank 2 has left");
}

TEST_P(Messages, ASpareReceiveFailsTheGroupOnlyOnceItIsWaitedFor) {
  LocalJob job = joined_job(GetParam(), 3, 1);
  const Operation spare = job.groups[0]->receive({}, 2);
  job.groups[2].reset();
  const Operation send = job.groups[0]->send({}, 1);
  job.groups[1]->receive({}, 0).wait();
  send.wait();
  const Operation bystander = job.groups[1]->receive({}, 0);
  expect_all_fail({spare, bystander}, ErrorCode::aborted, "rank 2 has left");
}

TEST_P(Messages, ABacklogFromOneRankStarvesNoOther) {
  LocalJob job = joined_job(GetParam(), 3, 1);
  job.groups[1]->send({}, 0);
  job.groups[0]->receive({}, 1).wait();
  job.groups[2]->send({}, 0);
  int source = 1;
  for (int round = 0; round < 2000 && source == 1; ++round) {
    job.groups[1]->send({}, 0);
    job.groups[1]->send({}, 0, 1);
    job.groups[0]->receive({}, 1, 1).wait();
    const Operation receive = job.groups[0]->receive({});
    receive.wait();
    source = receive.source();
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(source, 2);
}

TEST_P(Messages, OfAFailedGroupNeverReachALaterOneOfItsName) {
  LocalJob job = joined_job(GetParam(), 2, 1);
  Numbers old{111};
  Numbers sent{222};
  Numbers got{0};
  const Operation failed = job.groups[0]->send(bytes(old), 1);
  job.groups[1]->abort("once more");
  expect_all_fail({failed}, ErrorCode::aborted, "once more");
  job.groups[1].reset();
  Group receiver(job.endpoints[1], {1, job.members});
  const Operation receive = receiver.receive(bytes(got), 0);
  if (!receive.wait_for(1500ms)) {
    job.groups[0].reset();
    Group(job.endpoints[0], {0, job.members}).send(bytes(sent), 1).wait();
    receive.wait();
  }
  EXPECT_EQ(got, receive.error() ? Numbers{0} : sent);
}

TEST_P(Messages, AReceiveFromAnybodyFailsOnceAllHaveLeft) {
  LocalJob job(GetParam(), 3);
  const Operation waiting = job.groups[0]->receive({});
  job.groups[2].reset();
  EXPECT_FALSE(waiting.wait_for(50ms));
  const Operation last = job.groups[0]->receive({}, Group::kAnySource, 7);
  job.groups[1]->send({}, 0, 7).wait();
  job.groups[1].reset();
  last.wait();
  expect_all_fail({waiting}, ErrorCode::aborted, "no other rank is left");
}

using Mismatch = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Mismatch);

TEST_P(Mismatch, IsAnErrorOnEveryRank) {
  using Odd = std::function<Operation(Group&, Output)>;
  const std::vector<std::pair<Odd, std::string>> cases{
      {[](Group& group, Output) { return group.barrier(); }, "barrier"},
      {[](Group& group, Output data) { return group.all_reduce(data, DataType::float32); }, "float32"},
      {[](Group& group, Output data) { return group.all_reduce(data, DataType::int32, Reduction::max); }, "max of"},
      {[](Group& group, Output data) { return group.all_reduce(data.first(40), DataType::int32); }, "sum of 10 int32"}};
  for (const size_t count : {100, 200'000}) {
    for (const auto& odd : cases) {
      LocalJob job(GetParam(), 4, 2);
      std::vector<Numbers> data = job.patterns(count);
      expect_all_fail(job.start([&](Group& group, int rank) {
        return rank == 2 ? odd.first(group, bytes(data[rank])) : group.all_reduce(bytes(data[rank]), DataType::int32);
      }),
                      ErrorCode::incompatible, odd.second);
    }
  }
}

TEST_P(Mismatch, OfRoots) {
  LocalJob job(GetParam(), 2);
  std::vector<Numbers> data = job.patterns(4);
  expect_all_fail(job.start([&](Group& group, int rank) { return group.broadcast(bytes(data[rank]), rank); }),
                  ErrorCode::incompatible, "with root");
}

TEST_P(Mismatch, OfTypesThatAreOnlyMoved) {
  using Call = std::function<Operation(Group&, Output, Output, ElementType)>;
  const auto halves = [](auto buffer) { return split_evenly(buffer, 2); };
  const auto half = [](Output buffer) { return buffer.first(buffer.size() / 2); };
  const std::vector<Call> calls{
      [&](Group& group, Output, Output to, auto type) { return group.broadcast(to, 1, type); },
      [&](Group& group, Output from, Output to, auto type) { return group.all_gather(half(from), halves(to), type); },
      [&](Group& group, Output from, Output to, auto type) { return group.gather(half(from), halves(to), 0, type); },
      [&](Group& group, Input from, Output to, auto type) { return group.scatter(halves(from), half(to), 0, type); },
      [&](Group& group, Input from, Output to, auto type) { return group.all_to_all(halves(from), halves(to), type); },
      [&](Group& group, Input from, Output to, auto type) {
        return group.rank() == 0 ? group.send(from, 1, 0, type) : group.receive(to, 0, 0, type);
      }};
  for (const size_t count : {2, 200'000}) {
    for (const Call& call : calls) {
      LocalJob job(GetParam(), 2);
      std::vector<Numbers> inputs = job.patterns(count);
      std::vector<Numbers> outputs = inputs;
      const auto against_int32 = [&](ElementType other) {
        return [&, other](Group& group, int rank) {
          return call(group, bytes(inputs[rank]), bytes(outputs[rank]), rank == 0 ? DataType::int32 : other);
        };
      };
      job.run(against_int32(ElementType("int32")));
      expect_all_fail(job.start(against_int32(DataType::float32)), ErrorCode::incompatible, "float32");
      LocalJob untyped(GetParam(), 2);
      expect_all_fail(untyped.start(against_int32({})), ErrorCode::incompatible, "plain bytes");
    }
  }
}

TEST_P(Mismatch, OfTypesShowsThroughRanksThatStateNone) {
  for (const size_t count : {2, 200'000}) {
    LocalJob job(GetParam(), 4);
    std::vector<Numbers> data = job.patterns(count);
    const std::array<ElementType, 4> types{DataType::float64, {}, DataType::int64, {}};
    expect_all_fail(
        job.start([&](Group& group, int rank) { return group.broadcast(bytes(data[rank]), 0, types[rank]); }),
        ErrorCode::incompatible, "t64");
  }
}

TEST_P(Mismatch, OfBlocks) {
  LocalJob job(GetParam(), 2);
  std::vector<Numbers> inputs = job.patterns(4);
  std::vector<Numbers> outputs{Numbers(2), Numbers(3)};
  const auto operations = job.start([&](Group& group, int rank) {
    return group.scatter(split_evenly(Input(bytes(inputs[0])), 2), bytes(outputs[rank]), 0);
  });
  expect_all_fail(operations, ErrorCode::incompatible, "rank 0 sends 8 bytes to rank 1, which expects 12");
}

using Refusals = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Refusals);

TEST_P(Refusals, ChangeNothing) {
  LocalJob job(GetParam(), 2);
  Group& group = *job.groups[0];
  Numbers data(4);
  const Output all = bytes(data);
  const auto refused = [](const std::string& text) { return throws_error(ErrorCode::invalid_argument, text); };
  EXPECT_THAT([&] { group.broadcast(all, 2); }, refused("the root is 2"));
  EXPECT_THAT([&] { group.all_reduce(all.first(3), DataType::int32); }, refused("whole number of int32"));
  EXPECT_THAT([&] { group.all_gather(all, {all}); }, refused("1 blocks for a group of 2"));
  EXPECT_THAT([&] { group.all_gather(all, {all, all}); }, refused("overlaps"));
  EXPECT_THAT([&] { group.all_to_all(split_evenly(Input(all), 2), split_evenly(all, 2)); }, refused("overlaps"));
  EXPECT_THAT([&] { group.broadcast(all.first(6), 0, DataType::float32); }, refused("whole number of float32"));
  EXPECT_THAT([&] { group.receive(all.first(6), 1, 0, DataType::float32); }, refused("whole number of float32"));
  EXPECT_THAT([&] { group.send(all, 0); }, refused("itself"));
  EXPECT_THAT([&] { split_evenly(all, 3); }, refused("do not divide"));
  EXPECT_THAT([&] { Group(job.endpoints[0], {2, job.members, "other"}); }, refused("the rank is 2"));
  EXPECT_THAT([&] { Group(job.endpoints[0], {0, job.members}); }, refused("already open"));
  job.run([](Group& each, int) { return each.barrier(); });
}

using Waiting = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Waiting);

TEST_P(Waiting, MayTimeOutAndGoOn) {
  LocalJob job(GetParam(), 2);
  const Operation early = job.groups[0]->barrier();
  std::promise<void> called;
  early.on_done([&] { called.set_value(); });
  EXPECT_THAT([&] { early.wait(1ms); }, throws_error(ErrorCode::deadline));
  job.groups[1]->barrier().wait();
  called.get_future().wait();
  EXPECT_FALSE(early.error());
}

using Abort = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Abort);

TEST_P(Abort, EndsEveryOperationOnEveryRank) {
  LocalJob job(GetParam(), 4, 2);
  std::vector<Numbers> data = job.patterns(1'000'000);
  std::vector<Operation> operations;
  for (int rank = 1; rank < job.size; ++rank) {
    operations.push_back(job.groups[rank]->all_reduce(bytes(data[rank]), DataType::int32));
    operations.push_back(job.groups[rank]->receive({}));
  }
  job.groups[0]->abort("out of coffee");
  operations.push_back(job.groups[0]->barrier());
  expect_all_fail(operations, ErrorCode::aborted, "rank 0 aborted the group: out of coffee");
  EXPECT_TRUE(job.groups[3]->error());
}

using Exceptions = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Exceptions);

TEST_P(Exceptions, OnANetworkThreadFailEveryGroupWithTheCause) {
  LocalJob job = joined_job(GetParam(), 2, 2);
  Group other(job.endpoints[0], {0, job.members, "other"});
  const Operation bystander = other.barrier();
  const Operation remote = job.groups[1]->receive({}, 0, 7);
  job.groups[0]->barrier().on_done([] { throw std::bad_alloc(); });
  job.groups[1]->barrier().wait_for(kForever);
  expect_all_fail({bystander, other.barrier(), remote}, ErrorCode::system, "bad_alloc");
  expect_all_fail({job.groups[0]->barrier()}, ErrorCode::system, "bad_alloc");
  EXPECT_TRUE(other.error());
  EXPECT_THAT([&] { Group(job.endpoints[0], {0, job.members, "late"}); }, throws_error(ErrorCode::system, "bad_alloc"));
}

using Joining = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Joining);

TEST_P(Joining, ARankThatCanOnlyDialOutIsReachedWhereItsPacketsComeFrom) {
  LocalJob job(GetParam(), 6, 2);
  job.groups.clear();
  job.members[3].host = Address::resolve("127.0.0.3:1").host;
  for (int rank = 0; rank < job.size; ++rank) {
    job.groups.push_back(std::make_unique<Group>(
        job.endpoints[rank],
        GroupOptions{.rank = rank, .members = job.members, .name = "hidden", .timeout = 60s, .all_listening = true}));
  }
  std::vector<Numbers> data = job.patterns(1'000'000);
  const Numbers sum = sum_of(data);
  job.run([&](Group& group, int rank) { return group.all_reduce(bytes(data[rank]), DataType::int32); });
  EXPECT_TRUE(data == std::vector(job.size, sum));
  data[0] = pattern(9, 1'000'000);
  const Operation send = job.groups[0]->send(bytes(data[0]), 3);  // The two are not neighbours.
  job.groups[3]->receive(bytes(data[3]), 0).wait();
  send.wait();
  EXPECT_TRUE(data[3] == data[0]);
}

TEST_P(Joining, FailsIfRanksDisagreeOnWhichShareAnAddress) {
  LocalJob job(GetParam(), 2);
  std::vector<Address> other = job.members;
  other[1].host = Address::resolve("127.0.0.2:1").host;
  Group first(job.endpoints[0], {0, job.members, "split"});
  Group second(job.endpoints[1], {1, other, "split"});
  expect_all_fail({first.barrier(), second.barrier()}, ErrorCode::incompatible, "which members share an address");
}

TEST_P(Joining, ASecondProcessThatClaimsARankIsTold) {
  LocalJob job = joined_job(GetParam(), 2, 1);
  const GroupEndpoint endpoint({{.listen = Address::ipv4(0x7f000001, 0), .key = job.key, .lanes = 1}});
  Group second(endpoint, {1, {job.members[0], endpoint.address()}});
  const Operation refused = second.barrier();
  expect_all_fail({job.groups[0]->barrier()}, ErrorCode::peer_restarted, "two processes claim");
  job.groups.clear();
  EXPECT_THAT([&] { refused.wait(30s); },
              throws_error(ErrorCode::peer_restarted, "rank 1 has restarted, or two processes claim"));
}

using Closing = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Closing);

TEST_P(Closing, CancelsHereAndFailsTheOthers) {
  LocalJob job(GetParam(), 3);
  job.run([](Group& group, int) { return group.barrier(); });
  const Operation abandoned = job.groups[0]->barrier();
  const Operation waiting = job.groups[1]->barrier();
  job.groups[0].reset();
  expect_all_fail({abandoned}, ErrorCode::cancelled, "closed");
  expect_all_fail({waiting, job.groups[2]->barrier()}, ErrorCode::aborted, "rank 0 left the group");
}

TEST_P(Closing, RightAfterTheLastCallHarmsNobody) {
  for (int round = 0; round < 20; ++round) {
    LocalJob job(GetParam(), 5, 2);
    std::vector<Numbers> data = job.patterns(round % 2 == 0 ? 10 : 100'000);
    std::vector<std::future<void>> ranks(job.size);
    for (int rank = 0; rank < job.size; ++rank) {
      ranks[rank] = std::async(std::launch::async, [&, rank] {
        const std::unique_ptr<Group> group = std::move(job.groups[rank]);
        group->broadcast(bytes(data[rank]), 0).wait();
      });
    }
    for (std::future<void>& rank : ranks) EXPECT_NO_THROW(rank.get());
  }
}

TEST_P(Closing, AnEndpointMayEndWhileItsGroupStillHasAFarewellToDeliver) {
  LocalJob job(GetParam(), 2);
  Group(job.endpoints[0], {0, job.members, "early"}).abort("no data");
  Group(job.endpoints[0], {0, job.members, "never"}).abort("no data");
  Group late(job.endpoints[1], {1, job.members, "early"});
  expect_all_fail({late.barrier()}, ErrorCode::aborted, "no data");
}

// A stream that was offered before its receiver opened can still be opening when the group ends.
TEST_P(Closing, WaitsForNoRankThatHeardTheGoodbyeFromAnother) {
  for (int round = 0; round < 300; ++round) {
    LocalJob job(GetParam(), 3);
    job.run([](Group& group, int) { return group.barrier(); });
    const Time start = std::chrono::steady_clock::now();
    job.groups[0].reset();
    ASSERT_LT(std::chrono::steady_clock::now() - start, 2s) << round;
  }
}

using Subgroups = OnEachTransport;
INSTANTIATE_ON_EACH_TRANSPORT(Subgroups);

TEST_P(Subgroups, AThousandMayBeOpenAtOnce) {
#ifdef __SANITIZE_THREAD__
  constexpr int kRanks = 2 * 150;  // It is too slow to answer the heartbeats of more.
#else
  constexpr int kRanks = 2 * 1000;
#endif
  LocalJob job(GetParam(), 2);
  std::deque<Group> groups;
  std::vector data(kRanks, Numbers(10'000, 1));
  std::vector<Operation> sums;
  for (int index = 0; index < kRanks; ++index) {
    const int rank = index % 2;
    Group& group = groups.emplace_back(job.endpoints[rank], GroupOptions{rank, job.members, std::to_string(index / 2)});
    sums.push_back(group.all_reduce(bytes(data[index]), DataType::int32));
  }
  for (const Operation& sum : sums) sum.wait();
  EXPECT_TRUE(data == std::vector(kRanks, Numbers(10'000, 2)));
}

TEST_P(Subgroups, ShareAnEndpointAndNotTheirFate) {
  LocalJob job(GetParam(), 3);
  const std::vector members{job.members[2], job.members[1]};
  Group first(job.endpoints[2], {.rank = 0, .members = members, .name = "pair", .job_ranks = {2, 1}});
  Group second(job.endpoints[1], {.rank = 1, .members = members, .name = "pair", .job_ranks = {2, 1}});
  first.abort("no more");
  expect_all_fail({second.barrier()}, ErrorCode::aborted, "rank 2 aborted");
  job.run([](Group& group, int) { return group.barrier(); });
}

}  // namespace
}  // namespace taketurns
