// Options of other releases than the library's.
#include <cstring>

#include "capi/owned.h"

namespace {

using OwnedEndpoint = Owned<taketurns_endpoint, taketurns_endpoint_free>;

class COptions : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(taketurns_key_generate(&key_)); }

  taketurns_key key_;
  struct {
    taketurns_endpoint_options known;
    uint64_t later = 0;
  } options_{{.key = &key_, .listen = "127.0.0.1:0"}};
  OwnedEndpoint endpoint_;
};

TEST_F(COptions, OfTheFirstReleaseAreReadNoFurtherThanTheyReach) {
  constexpr size_t kFirstSize = offsetof(taketurns_endpoint_options, queue_budget) + sizeof(double);
  std::memset(reinterpret_cast<char*>(&options_) + kFirstSize, 0xff, sizeof options_ - kFirstSize);
  ASSERT_OK(taketurns_endpoint_open_sized(kFirstSize, &options_.known, &endpoint_));
}

TEST_F(COptions, OfALaterReleaseWorkUnlessANewFieldIsSet) {
  options_.later = 1;
  EXPECT_THAT(taketurns_endpoint_open_sized(sizeof options_, &options_.known, &endpoint_),
              FailsWith(TAKETURNS_INVALID_ARGUMENT, "does not have"));
  options_.later = 0;
  ASSERT_OK(taketurns_endpoint_open_sized(sizeof options_, &options_.known, &endpoint_));
}

TEST_F(COptions, LimitPortsAndPathsOfAGroup) {
  options_.known.ports = "21000-21999";
  options_.known.paths = 2;
  options_.known.shared_memory = -1;
  Owned<taketurns_group_endpoint, taketurns_group_endpoint_free> endpoints[2];
  Owned<taketurns_group, taketurns_group_free> groups[2];
  Owned<taketurns_operation, taketurns_operation_free> sums[2];
  char addresses[2][TAKETURNS_ADDRESS_SIZE];
  const char* const members[] = {addresses[0], addresses[1]};
  std::vector data(2, std::vector<float>(1'000'000));
  for (const int rank : {0, 1}) {
    ASSERT_OK(taketurns_group_endpoint_open(&options_.known, 2, &endpoints[rank]));
    ASSERT_OK(taketurns_group_endpoint_address(endpoints[rank], addresses[rank]));
  }
  for (const int rank : {0, 1}) {
    const taketurns_group_options place{.rank = rank, .size = 2, .members = members};
    ASSERT_OK(taketurns_group_open(endpoints[rank], &place, &groups[rank]));
    ASSERT_OK(taketurns_all_reduce(groups[rank], data[rank].data(), 4'000'000, TAKETURNS_FLOAT32, TAKETURNS_SUM,
                                   &sums[rank]));
  }
  for (const auto& sum : sums) EXPECT_EQ(taketurns_operation_wait(sum, 120), TAKETURNS_OK);
  OwnedStatistics statistics;
  ASSERT_OK(taketurns_group_endpoint_statistics(endpoints[0], &statistics));
  ASSERT_EQ(statistics->flow_count, 1);
  EXPECT_THAT(statistics->flows[0].peer, testing::MatchesRegex("127.0.0.1:21[0-9]{3}"));
  double ports = 0;  // On a busy host, any may be set aside.
  for (const char* name : {"flows[0].paths", "flows[0].slow_paths", "flows[0].silent_paths"}) {
    ports += taketurns_statistics_find(statistics, name)->number;
  }
  EXPECT_THAT(ports, testing::AnyOf(1, 2));
}

}  // namespace
