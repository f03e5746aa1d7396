#include "trial/host_list.h"

#include "support/throws_error.h"

namespace taketurns::trial {
namespace {

using testing::ElementsAre;

TEST(HostList, ExpandsSlurmsRanges) {
  EXPECT_THAT(parse_host_list("gpu[08-10,12],login"), ElementsAre("gpu08", "gpu09", "gpu10", "gpu12", "login"));
  EXPECT_THAT(parse_host_list("n[9-10]"), ElementsAre("n9", "n10"));
  EXPECT_THAT(parse_host_list("r[1-2]n[0,7]-ib"), ElementsAre("r1n0-ib", "r1n7-ib", "r2n0-ib", "r2n7-ib"));
  EXPECT_THAT(parse_host_list("a[2147483646-2147483647]"), ElementsAre("a2147483646", "a2147483647"));
  EXPECT_EQ(parse_host_list("a[1-256]").size(), 256U);
}

TEST(HostList, TakesAFileOfNamesAndIpv6) {
  EXPECT_THAT(parse_host_list("\xef\xbb\xbfgpu1\r\ngpu2, fd00::[1-2]\r\n"),
              ElementsAre("gpu1", "gpu2", "fd00::1", "fd00::2"));
}

TEST(HostList, NamesTheCauseOfARefusal) {
  const std::pair<std::string, std::string> cases[] = {{" , ", "names no host"},
                                                       {"a[1-2", "is not closed"},
                                                       {"a1]", "was not opened"},
                                                       {"a[]", "is empty"},
                                                       {"a[3-1]", "runs backward"},
                                                       {"a[1-]", "not a whole number"},
                                                       {"a[[1]]", "not a whole number"},
                                                       {"a[0-2147483647]", "at most 256"},
                                                       {"a[1-17]b[1-16]", "at most 256"},
                                                       {"a[1-256],b", "at most 256"},
                                                       {"a:7000", "--port"},
                                                       {std::string(254, 'a'), "too long"}};
  for (const auto& each : cases)
    EXPECT_THAT([&] { parse_host_list(each.first); }, throws_error(ErrorCode::invalid_argument, each.second));
}

}  // namespace
}  // namespace taketurns::trial
