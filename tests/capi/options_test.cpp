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
  ASSERT_OK((taketurns_endpoint_open)(&options_.known, &endpoint_));
}

TEST_F(COptions, OfALaterReleaseWorkUnlessANewFieldIsSet) {
  options_.later = 1;
  EXPECT_THAT(taketurns_endpoint_open_sized(sizeof options_, &options_.known, &endpoint_),
              FailsWith(TAKETURNS_INVALID_ARGUMENT, "does not have"));
  options_.later = 0;
  ASSERT_OK(taketurns_endpoint_open_sized(sizeof options_, &options_.known, &endpoint_));
}

}  // namespace
