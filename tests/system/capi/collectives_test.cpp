#include <array>
#include <cmath>
#include <functional>
#include <thread>

#include "capi/owned.h"
#include "taketurns/group.h"

namespace {

using testing::ElementsAre;
using OwnedOperation = Owned<taketurns_operation, taketurns_operation_free>;

template <size_t Count>
taketurns_blocks blocks(std::array<int32_t, Count>& values, const size_t* sizes = nullptr) {
  return {values.data(), sizeof values, sizes};
}

class CCollectives : public testing::Test {
 protected:
  void SetUp() override {
    taketurns_key key;
    ASSERT_OK(taketurns_key_generate(&key));
    const taketurns_endpoint_options options{.key = &key, .listen = "127.0.0.1:0"};
    char addresses[2][TAKETURNS_ADDRESS_SIZE];
    const char* const members[] = {addresses[0], addresses[1]};
    for (const int rank : {0, 1}) {
      ASSERT_OK(taketurns_group_endpoint_open(&options, 1, &endpoints_[rank]));
      ASSERT_OK(taketurns_group_endpoint_address(endpoints_[rank], addresses[rank]));
    }
    for (const int rank : {0, 1}) {
      const taketurns_group_options place{.rank = rank, .size = 2, .members = members, .timeout = 120};
      ASSERT_OK(taketurns_group_open(endpoints_[rank], &place, &groups_[rank]));
    }
  }

  void on_both_ranks(const std::function<void(int32_t, taketurns_group*)>& action) {
    const std::jthread other(action, 1, static_cast<taketurns_group*>(groups_[1]));
    action(0, groups_[0]);
  }

  Owned<taketurns_group_endpoint, taketurns_group_endpoint_free> endpoints_[2];
  Owned<taketurns_group, taketurns_group_free> groups_[2];
};

TEST_F(CCollectives, ReduceAndBroadcast) {
  on_both_ranks([](int32_t rank, taketurns_group* group) {
    double value = 1.5 + rank;
    ASSERT_OK(taketurns_all_reduce(group, &value, sizeof value, TAKETURNS_FLOAT64, TAKETURNS_PRODUCT, nullptr));
    EXPECT_EQ(value, 3.75);
    int32_t count = 10 + rank;
    ASSERT_OK(taketurns_reduce(group, &count, sizeof count, TAKETURNS_INT32, TAKETURNS_SUM, 1, nullptr));
    EXPECT_EQ(count, rank == 1 ? 21 : 10);
    ASSERT_OK(taketurns_broadcast(group, &count, sizeof count, 1, nullptr));
    EXPECT_EQ(count, 21);
    ASSERT_OK(taketurns_barrier(group, nullptr));
  });
  OwnedStatistics statistics;
  ASSERT_OK(taketurns_group_endpoint_statistics(endpoints_[0], &statistics));
  EXPECT_EQ(statistics->flow_count, 1);
}

TEST_F(CCollectives, MoveEvenAndUnevenBlocks) {
  on_both_ranks([](int32_t rank, taketurns_group* group) {
    std::array<int32_t, 2> mine{10 * rank + 1, 10 * rank + 2};
    std::array<int32_t, 2> pair{};
    int32_t one = 0;
    ASSERT_OK(taketurns_all_to_all(group, blocks(mine), blocks(pair), nullptr));
    EXPECT_THAT(pair, ElementsAre(1 + rank, 11 + rank));
    ASSERT_OK(taketurns_reduce_scatter(group, blocks(mine), &one, sizeof one, TAKETURNS_INT32, TAKETURNS_MAX, nullptr));
    EXPECT_EQ(one, 11 + rank);
    ASSERT_OK(taketurns_scatter(group, rank == 0 ? blocks(mine) : taketurns_blocks{}, &one, sizeof one, 0, nullptr));
    EXPECT_EQ(one, 1 + rank);
    ASSERT_OK(taketurns_gather(group, &one, sizeof one, rank == 1 ? blocks(pair) : taketurns_blocks{}, 1, nullptr));
    EXPECT_THAT(pair, ElementsAre(1, rank == 1 ? 2 : 11));

    const size_t sizes[] = {4, 8};
    std::array<int32_t, 3> all{};
    ASSERT_OK(taketurns_all_gather(group, mine.data(), sizes[rank], blocks(all, sizes), nullptr));
    EXPECT_THAT(all, ElementsAre(1, 11, 12));
  });
}

TEST_F(CCollectives, AnOperationOutlivesAWait) {
  int32_t value = 0;
  const int32_t sent = 7;
  OwnedOperation receiving;
  ASSERT_OK(taketurns_group_receive(groups_[0], &value, sizeof value, TAKETURNS_ANY_SOURCE, 3, &receiving));
  EXPECT_EQ(taketurns_operation_wait(receiving, 0.01), TAKETURNS_DEADLINE);
  bool done = true;
  ASSERT_OK(taketurns_operation_done(receiving, &done));
  EXPECT_FALSE(done);
  ASSERT_OK(taketurns_group_send(groups_[1], &sent, sizeof sent, 0, 3, nullptr));
  ASSERT_OK(taketurns_operation_wait(receiving, INFINITY));
  ASSERT_OK(taketurns_operation_done(receiving, &done));
  EXPECT_TRUE(done);
  int source = 0;
  ASSERT_OK(taketurns_operation_source(receiving, &source));
  EXPECT_EQ(source, 1);
  EXPECT_EQ(value, 7);
}

TEST_F(CCollectives, AnAbortEndsThePeersOperation) {
  on_both_ranks([](int32_t, taketurns_group* group) { ASSERT_OK(taketurns_barrier(group, nullptr)); });
  ASSERT_OK(taketurns_group_abort(groups_[1], "loss is NaN"));
  EXPECT_THAT(taketurns_barrier(groups_[0], nullptr), FailsWith(TAKETURNS_ABORTED, "loss is NaN"));
}

TEST_F(CCollectives, ACallThatIsRefusedInALogHandlerStartsNothing) {
  struct Stray {
    taketurns_group* group;
    int32_t value = 1000;
    taketurns_result result = TAKETURNS_OK;
  } stray{groups_[0]};
  const auto sum = [](const taketurns_event*, void* context) {
    auto& [group, value, result] = *static_cast<Stray*>(context);
    result = taketurns_all_reduce(group, &value, sizeof value, TAKETURNS_INT32, TAKETURNS_SUM, nullptr);
  };
  {
    taketurns_key key;
    ASSERT_OK(taketurns_key_generate(&key));
    const taketurns_endpoint_options options{.key = &key, .listen = "127.0.0.1:0", .log = sum, .log_context = &stray};
    Owned<taketurns_endpoint, taketurns_endpoint_free> logging;
    Owned<taketurns_receiver, taketurns_receiver_free> receiver;
    ASSERT_OK(taketurns_endpoint_open(&options, &logging));
    ASSERT_OK(taketurns_receiver_open(logging, "stream", nullptr, &receiver));
    ASSERT_OK(taketurns_receiver_abort(receiver, "this is logged"));
  }
  ASSERT_EQ(stray.result, TAKETURNS_INVALID_ARGUMENT);
  on_both_ranks([](int32_t, taketurns_group* group) {
    int32_t value = 1;
    ASSERT_OK(taketurns_all_reduce(group, &value, sizeof value, TAKETURNS_INT32, TAKETURNS_SUM, nullptr));
    EXPECT_EQ(value, 2);
  });
}

TEST_F(CCollectives, ACallThatIsRefusedInACallbackThatRunsAtOnceStartsNothing) {
  const taketurns::GroupEndpoint endpoint({{.key = taketurns::Key::generate()}});
  const taketurns::Operation done = taketurns::Group(endpoint, {.members = {endpoint.address()}}).barrier();
  int32_t value = 1;
  done.on_done([&] {
    EXPECT_THAT(taketurns_group_send(groups_[0], &value, sizeof value, 1, 0, nullptr),
                FailsWith(TAKETURNS_INVALID_ARGUMENT, "cannot wait"));
  });
  OwnedOperation receiving;
  ASSERT_OK(taketurns_group_receive(groups_[1], &value, sizeof value, 0, 0, &receiving));
  EXPECT_EQ(taketurns_operation_wait(receiving, 0.5), TAKETURNS_DEADLINE);
  ASSERT_OK(taketurns_group_send(groups_[0], &value, sizeof value, 1, 0, nullptr));
  ASSERT_OK(taketurns_operation_wait(receiving, INFINITY));
}

TEST_F(CCollectives, AGroupTakesAnAnchor) {
  char addresses[2][TAKETURNS_ADDRESS_SIZE];
  const char* const members[] = {addresses[0], addresses[1]};
  for (const int rank : {0, 1}) ASSERT_OK(taketurns_group_endpoint_address(endpoints_[rank], addresses[rank]));
  on_both_ranks([&](int32_t rank, taketurns_group*) {
    int anchor = 2;
    Owned<taketurns_group, taketurns_group_free> differing, group, next;
    taketurns_group_options options{.rank = rank, .size = 2, .members = members, .name = "one", .anchor = &anchor};
    ASSERT_THAT(taketurns_group_open(endpoints_[rank], &options, &group),
                FailsWith(TAKETURNS_INVALID_ARGUMENT, "anchor"));
    anchor = rank;
    ASSERT_OK(taketurns_group_open(endpoints_[rank], &options, &differing));
    ASSERT_THAT(taketurns_barrier(differing, nullptr), FailsWith(TAKETURNS_INCOMPATIBLE, "same anchor"));
    anchor = 1;
    options.name = "other";
    ASSERT_OK(taketurns_group_open(endpoints_[rank], &options, &group));
    ASSERT_OK(taketurns_barrier(group, nullptr));
    ASSERT_THAT(taketurns_group_shrink(group, &anchor, 1, &next),
                FailsWith(TAKETURNS_INVALID_ARGUMENT, "the anchor cannot be excluded"));
    ASSERT_OK(taketurns_group_shrink(group, nullptr, 0, &next));
  });
}

TEST_F(CCollectives, AGroupShrinksAndTakesTheExcludedRankInAgain) {
  char address[TAKETURNS_ADDRESS_SIZE];
  ASSERT_OK(taketurns_group_endpoint_address(endpoints_[1], address));
  on_both_ranks([&](int32_t rank, taketurns_group* group) {
    OwnedOperation barrier;
    Owned<taketurns_group, taketurns_group_free> alone;
    Owned<taketurns_group, taketurns_group_free> both;
    ASSERT_OK(taketurns_barrier(group, &barrier));
    const int excluded = 0;
    if (rank == excluded) {
      ASSERT_THAT(taketurns_group_shrink(group, &excluded, 1, &alone), FailsWith(TAKETURNS_EXCLUDED, "rank 0"));
      const char* const member = address;
      const taketurns_group_options options{.size = 1, .members = &member};
      ASSERT_OK(taketurns_group_join(endpoints_[0], &options, &both));
    } else {
      ASSERT_THAT(taketurns_group_shrink(group, nullptr, 1, &alone), FailsWith(TAKETURNS_INVALID_ARGUMENT, "NULL"));
      ASSERT_OK(taketurns_group_shrink(group, &excluded, 1, &alone));
      ASSERT_OK(taketurns_group_grow(alone, 1, INFINITY, &both));
    }
    bool took_effect = false;
    ASSERT_OK(taketurns_operation_took_effect(barrier, &took_effect));
    EXPECT_TRUE(took_effect);
    taketurns_group_info info;
    ASSERT_OK(taketurns_group_describe(both, &info));
    EXPECT_EQ(info.rank, 1 - rank);
    EXPECT_EQ(info.generation, 2);
    EXPECT_THAT(std::vector(info.previous_ranks, info.previous_ranks + info.size), ElementsAre(0, TAKETURNS_NEWCOMER));
    int32_t value = 1 + rank;
    ASSERT_OK(taketurns_all_reduce(both, &value, sizeof value, TAKETURNS_INT32, TAKETURNS_SUM, nullptr));
    EXPECT_EQ(value, 3);
  });
}

TEST(CGroupEndpoint, ChecksItsNumberOfShards) {
  taketurns_key key;
  ASSERT_OK(taketurns_key_generate(&key));
  const taketurns_endpoint_options options{.key = &key, .listen = "127.0.0.1:0", .shards = 1000};
  Owned<taketurns_group_endpoint, taketurns_group_endpoint_free> endpoint;
  EXPECT_THAT(taketurns_group_endpoint_open(&options, 0, &endpoint),
              FailsWith(TAKETURNS_INVALID_ARGUMENT, "shards is 1000"));
}

TEST(CGroupEndpoint, StatesItsSite) {
  taketurns_key key;
  ASSERT_OK(taketurns_key_generate(&key));
  Owned<taketurns_group_endpoint, taketurns_group_endpoint_free> endpoints[2];
  Owned<taketurns_group, taketurns_group_free> groups[2];
  char addresses[2][TAKETURNS_ADDRESS_SIZE];
  const char* const members[] = {addresses[0], addresses[1]};
  for (const int rank : {0, 1}) {
    const taketurns_endpoint_options options{.key = &key, .listen = "127.0.0.1:0", .site = rank == 1 ? "a" : nullptr};
    ASSERT_OK(taketurns_group_endpoint_open(&options, 1, &endpoints[rank]));
    ASSERT_OK(taketurns_group_endpoint_address(endpoints[rank], addresses[rank]));
  }
  for (const int rank : {0, 1}) {
    const taketurns_group_options place{.rank = rank, .size = 2, .members = members};
    ASSERT_OK(taketurns_group_open(endpoints[rank], &place, &groups[rank]));
  }
  EXPECT_THAT(taketurns_barrier(groups[0], nullptr), FailsWith(TAKETURNS_INCOMPATIBLE, "rank 1 states a site"));
}

TEST_F(CCollectives, AnErrorGivesItsFailedRanks) {
  char addresses[2][TAKETURNS_ADDRESS_SIZE];
  for (const int rank : {0, 1}) ASSERT_OK(taketurns_group_endpoint_address(endpoints_[rank], addresses[rank]));
  const char* const members[] = {addresses[0], addresses[1]};
  const uint64_t generation = 1;  // Rank 1 never makes this one.
  const taketurns_group_options place{
      .size = 2, .members = members, .silence = 0.1, .all_listening = true, .generation = &generation};
  Owned<taketurns_group, taketurns_group_free> group;
  ASSERT_OK(taketurns_group_open(endpoints_[0], &place, &group));
  EXPECT_THAT(taketurns_barrier(group, nullptr), FailsWith(TAKETURNS_PEER_SILENT, "rank 1 at"));
  EXPECT_EQ(taketurns_last_failed_ranks(nullptr, 0), 1);
  std::array ranks{-1, -1};
  EXPECT_EQ(taketurns_last_failed_ranks(ranks.data(), ranks.size()), 1);
  EXPECT_THAT(ranks, ElementsAre(1, -1));
  EXPECT_EQ(taketurns_barrier(nullptr, nullptr), TAKETURNS_INVALID_ARGUMENT);
  EXPECT_EQ(taketurns_last_failed_ranks(ranks.data(), ranks.size()), 0);
}

TEST_F(CCollectives, BlocksMustFillTheirBuffer) {
  std::array<int32_t, 3> all{};
  const int32_t one = 0;
  const size_t too_few[] = {4, 4};
  const size_t too_many[] = {4, SIZE_MAX};
  EXPECT_THAT(taketurns_all_gather(groups_[0], &one, 4, blocks(all, too_few), nullptr),
              FailsWith(TAKETURNS_INVALID_ARGUMENT, "less than"));
  EXPECT_THAT(taketurns_all_gather(groups_[0], &one, 4, blocks(all, too_many), nullptr),
              FailsWith(TAKETURNS_INVALID_ARGUMENT, "more than"));
}

}  // namespace
