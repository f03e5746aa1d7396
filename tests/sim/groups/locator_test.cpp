// Finding which of several addresses leads to an endpoint.
#include "collective/simulated_job.h"
#include "membership/public_member.h"

namespace taketurns::collective {
namespace {

/// Host 0 searches. The other hosts stand for the addresses, and several may answer as one endpoint would.
struct SearchingJob : SimulatedJob {
  explicit SearchingJob(uint64_t seed = 1) : SimulatedJob(3, seed) { pass(300ms); }

  void name(int host, const std::string& text) {
    hosts[host].run([=, this] { process(host).monitor.links().locator().answer_to(text); });
  }

  void search() {
    const auto on_end = [this, began = now()](const std::optional<Sighting>& result) {
      found = result;
      took = now() - began;
    };
    hosts[0].run([=, this] {
      process(0).monitor.links().locator().locate({"wanted", {hosts[1].address(), hosts[2].address()}, 1s, {}, on_end});
    });
  }

  std::optional<Sighting> found;
  std::optional<Duration> took;
};

TEST(Locator, PrefersTheFirstAddressDespiteLoss) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SearchingJob job(seed);
    job.loss = 0.1;
    for (const int host : {1, 2}) job.name(host, "wanted");
    job.search();
    job.pass(1s);
    ASSERT_TRUE(job.found) << seed;
    EXPECT_EQ(job.found->address, job.hosts[1].address()) << seed;
    EXPECT_EQ(job.found->seen_as.host, job.hosts[0].address().host);
  }
}

TEST(Locator, IsNotMisledByAnotherEndpointAtThePrivateAddress) {
  SearchingJob job;
  job.name(1, "another");
  job.name(2, "wanted");
  job.search();
  job.pass(500ms);
  ASSERT_TRUE(job.found);
  EXPECT_EQ(job.found->address, job.hosts[2].address());
}

TEST(Locator, WaitsForAnEndpointThatAnswersButHasNoNameYet) {
  SearchingJob job;
  job.search();
  job.pass(3s);
  for (const int host : {1, 2}) job.name(host, "wanted");
  job.pass(500ms);
  ASSERT_TRUE(job.found);
  EXPECT_EQ(job.found->address, job.hosts[1].address());
}

TEST(Locator, GivesUp) {
  for (const bool is_silent : {true, false}) {
    SearchingJob job;
    job.is_cut = [=](int, int) { return is_silent; };
    job.search();
    job.pass(20s);
    EXPECT_FALSE(job.found);
    EXPECT_LE(job.took.value_or(kForever), is_silent ? 1100ms : 12s);
  }
}

TEST(PublicMember, HostsDifferIfEitherAddressDoes) {
  const auto host_of = [](const std::string& member) { return identity_of(member).host; };
  EXPECT_EQ(host_of("198.18.0.1=10.0.0.1:7000"), host_of("198.18.0.1=10.0.0.1:7001,10.0.1.1:7001"));
  EXPECT_NE(host_of("198.18.0.1=10.0.0.1:7000"), host_of("198.18.0.2=10.0.0.1:7000"));
  EXPECT_NE(host_of("198.18.0.1=10.0.0.1:7000"), host_of("198.18.0.1=10.0.0.2:7000"));
  EXPECT_EQ(to_string(PublicMember::in("[2001:db8::1]=[fd00::1]:7").value().outside), "[2001:db8::1]:7");
  for (const char* text : {"=10.0.0.1:7", "a.example=10.0.0.1:7", "1.2.3.4=host:7", "1.2.3.4:7=10.0.0.1:7", "1.2.3.4="})
    EXPECT_THROW(identity_of(text), Error) << text;
}

}  // namespace
}  // namespace taketurns::collective
