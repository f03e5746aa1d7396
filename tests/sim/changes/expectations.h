#pragma once

#include <numeric>

#include "changes/elastic_job.h"

namespace taketurns::collective {

inline std::vector<int> all_but(int size, const std::set<int>& absent) {
  std::vector<int> hosts(size);
  std::iota(hosts.begin(), hosts.end(), 0);
  std::erase_if(hosts, [&](int host) { return absent.contains(host); });
  return hosts;
}

inline void expect_one_group(const ElasticJob& job, const std::vector<int>& hosts) {
  EXPECT_EQ(check_record(job.careers), "");
  EXPECT_EQ(job.working(), hosts);
  for (const int host : hosts) {
    const Career& career = job.career(host);
    ASSERT_FALSE(career.error) << host << ": " << career.error->what();
    ASSERT_FALSE(career.stays.empty()) << host;
    ASSERT_EQ(career.stays.back().members.size(), hosts.size()) << host;
  }
}

inline void expect_error(const ElasticJob& job, int host, ErrorCode code, const std::string& text) {
  const std::optional<Error>& error = job.career(host).error;
  ASSERT_TRUE(error) << host;
  EXPECT_EQ(error->code(), code) << error->what();
  EXPECT_THAT(error->what(), HasSubstr(text));
}

}  // namespace taketurns::collective
