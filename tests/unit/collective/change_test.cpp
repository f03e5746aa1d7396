// Group::shrink(), grow() and join() over real sockets. The faults are in tests/sim/changes.
#include <gmock/gmock.h>

#include <future>

#include "collective/local_job.h"
#include "support/eventually.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

auto fails_with(ErrorCode code, const std::string& text) {
  return testing::Throws<Error>(
      testing::AllOf(testing::Property(&Error::code, code), testing::Property(&Error::what, testing::HasSubstr(text))));
}

void expect_to_sum(std::vector<Group>& groups) {
  std::vector<Numbers> data(groups.size());
  for (Group& group : groups) data.at(group.rank()) = pattern(group.rank(), 100'000);
  const Numbers expected = sum_of(data);
  std::vector<Operation> sums;
  sums.reserve(groups.size());
  for (Group& group : groups) sums.push_back(group.all_reduce(bytes(data[group.rank()]), DataType::int32));
  for (const Operation& sum : sums) sum.wait();
  EXPECT_TRUE(data == std::vector(groups.size(), expected));
}

std::vector<Group> change(const std::vector<Group*>& groups, const ChangeOptions& options) {
  std::vector<NextGroup> begun;
  std::ranges::transform(groups, std::back_inserter(begun), [&](Group* group) { return group->begin_change(options); });
  std::vector<Group> next;
  std::ranges::transform(begun, std::back_inserter(next), &NextGroup::get);
  return next;
}

using Change = OnEachTransport;

TEST_P(Change, CollectivesUnderWayEndFirstAndTheExcludedRankIsTold) {
  LocalJob job(GetParam(), 3);
  std::vector<Numbers> data = job.patterns(1'000'000);
  const Numbers expected = sum_of(data);
  const auto sums =
      job.start([&](Group& group, int rank) { return group.all_reduce(bytes(data[rank]), DataType::int32); });
  std::vector<Group> next = change({job.groups[1].get(), job.groups[2].get()}, {.excluded = {0}});
  for (const Operation& sum : sums) sum.wait();
  EXPECT_TRUE(data == std::vector(3, expected));
  EXPECT_EQ(next[1].generation(), 1);
  EXPECT_EQ(next[1].change().collectives, 1);
  EXPECT_THAT(next[1].change().previous_ranks, ElementsAre(1, 2));
  expect_to_sum(next);
  EXPECT_THAT([&] { return job.groups[0]->shrink(); }, fails_with(ErrorCode::excluded, "rank 0 has been excluded"));
  EXPECT_THAT([&] { job.groups[1]->barrier().wait(); }, fails_with(ErrorCode::aborted, "gone on as generation 1"));
}

TEST_P(Change, AFailedGroupGoesOnWithoutARankThatHasClosedIt) {
  LocalJob job(GetParam(), 2);
  job.run([](Group& group, int) { return group.barrier(); });
  job.groups[0].reset();
  Group& group = *job.groups[1];
  Numbers data(10);
  const Operation sum = group.all_reduce(bytes(data), DataType::int32);
  EXPECT_THROW(sum.wait(), Error);
  EXPECT_THAT([&] { return sum.took_effect(); }, fails_with(ErrorCode::invalid_argument, "only once the group has"));
  group = group.shrink();
  EXPECT_FALSE(sum.took_effect());
  EXPECT_EQ(group.size(), 1);
  group.barrier().wait();
}

TEST_P(Change, AGroupOfOneGrowsAgainAndAgain) {
  LocalJob job(GetParam(), 1);
  std::vector<Group> groups;
  groups.push_back(std::move(*job.groups[0]));
  for (int size = 2; size <= 4; ++size) {
    const GroupEndpoint endpoint({{.listen = Address::ipv4(0x7f000001, 0), .key = job.key}});
    NextGroup joining = Group::begin_join(endpoint, {.members = {groups.back().endpoint().address()}});
    ASSERT_TRUE(eventually([&] { return groups.back().newcomers_waiting() == 1; }));
    std::vector<Group*> members;
    std::ranges::transform(groups, std::back_inserter(members), [](Group& group) { return &group; });
    groups = change(members, {.newcomers = 1});
    EXPECT_EQ(groups.back().newcomers_waiting(), 0);
    groups.push_back(joining.get());
    EXPECT_EQ(groups.back().rank(), size - 1);
    expect_to_sum(groups);
  }
}

TEST_P(Change, TheOthersGoOnWithoutARankThatGivesItUp) {
  LocalJob job(GetParam(), 2);
  job.run([](Group& group, int) { return group.barrier(); });
  std::ignore = job.groups[0]->begin_change({});
  EXPECT_THAT(job.groups[1]->shrink().change().previous_ranks, ElementsAre(1));
}

INSTANTIATE_ON_EACH_TRANSPORT(Change);

TEST(GroupOfOne, GrowsAlthoughItListsNoPort) {
  for (const char* listed : {"127.0.0.1:0", "0.0.0.0:0", "localhost:0"}) {
    const GroupEndpointOptions options{{.listen = Address::ipv4(0, 0), .key = Key::generate()}};
    const GroupEndpoint first(options);
    Group alone(first, {.member_names = {listed}});
    NextGroup joining =
        Group::begin_join(GroupEndpoint(options), {.members = {Address::ipv4(0x7f000001, first.address().port)}});
    NextGroup growing = alone.begin_change({.newcomers = 1});
    std::vector<Group> groups;
    groups.push_back(joining.get());
    groups.push_back(growing.get());
    ASSERT_EQ(groups.back().size(), 2) << listed;
    expect_to_sum(groups);
  }
}

TEST(NewEndpoints, DoNotHideThatARankHasMissedARound) {
  const Key key = Key::generate();
  std::vector members(2, Address::ipv4(0x7f000001, 0));
  const auto open = [&](int rank) { return GroupEndpoint({{.listen = members[rank], .key = key}}); };
  std::vector<std::optional<GroupEndpoint>> endpoints{open(0), open(1)};
  for (const int rank : {0, 1}) members[rank] = endpoints[rank]->address();
  const auto next_round = [&](int rank) {
    endpoints[rank].reset();
    return Group(endpoints[rank].emplace(open(rank)), {rank, members});
  };
  next_round(0);
  std::vector<Group> second;
  second.push_back(next_round(0));
  const Operation barrier = second[0].barrier();
  ASSERT_THAT([&] { next_round(1).barrier().wait(); }, fails_with(ErrorCode::aborted, "rank 0 left the group"));
  second.emplace_back(next_round(1)).barrier().wait();
  expect_to_sum(second);
}

TEST(ChangeMisuse, IsRefusedAndChangesNothing) {
  LocalJob job(FlowTransport::udp, 1);
  Group& group = *job.groups[0];
  const auto refused = [](const std::string& text) { return fails_with(ErrorCode::invalid_argument, text); };
  EXPECT_THAT([&] { return group.shrink({1}); }, refused("excluded rank"));
  EXPECT_THAT([&] { return group.shrink({0}); }, refused("all of its ranks"));
  EXPECT_THAT([&] { return group.grow(-1); }, refused("newcomers at a time"));
  EXPECT_THAT([&] { return group.grow(1, -1s); }, refused("negative"));
  EXPECT_THAT([&] { return Group::join(job.endpoints[0], {}); }, refused("address of some member"));
  group.barrier().wait();
  EXPECT_EQ(group.grow(1, 10ms).size(), 1);
  EXPECT_THAT([&] { return group.shrink(); }, refused("already"));
}

TEST(ChangeMisuse, AGroupThatNeverJoinedOrNeverGrowsSaysSo) {
  LocalJob job(FlowTransport::udp, 2);
  job.run([](Group& group, int) { return group.barrier(); });
  Group alone(job.endpoints[0], {.members = job.members, .name = "other", .timeout = 100ms});
  EXPECT_THAT([&] { return alone.shrink(); }, fails_with(ErrorCode::deadline, "never joined"));
  EXPECT_THAT(
      [&] { return Group::join(job.endpoints[0], {.members = {job.members[1]}, .name = "third", .timeout = 200ms}); },
      fails_with(ErrorCode::deadline, "no group of that name has grown"));
}

}  // namespace
}  // namespace taketurns
