#include "launch/cluster.h"

#include <thread>

#include "launch/rendezvous.h"
#include "support/temporary_folder.h"
#include "support/throws_error.h"
#include "workload/files.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

Cluster load(std::string_view text, ClusterOptions options = {}) {
  const TemporaryFolder folder;
  options.hosts_file = folder / "hosts";
  write_file(options.hosts_file, text);
  return Cluster::load(options);
}

TEST(Cluster, ReadsAFileAsPeopleSaveIt) {
  const Cluster cluster = load("\xef\xbb\xbf# rack 1\r\n127.0.0.2\r\n\r\n  127.0.0.3:9000  # moved\r\n::1\n[::1]:9000",
                               {.index = 1, .ports = "5000 - 5009"});
  std::vector<std::string> addresses;
  addresses.reserve(cluster.hosts.size());
  for (const Host& host : cluster.hosts) addresses.push_back(to_string(host.address));
  EXPECT_THAT(addresses, testing::ElementsAre("127.0.0.2:5000", "127.0.0.3:9000", "[::1]:5000", "[::1]:9000"));
  EXPECT_EQ(to_string(cluster.listen), "127.0.0.3:9000");
  EXPECT_EQ(cluster.ports, 10);
  EXPECT_EQ(to_string(load("127.0.0.2", {.listen = "127.0.0.2"}).listen), "127.0.0.2:7600");
}

TEST(Cluster, GivesWorkersOnlyARangeThatWasAskedFor) {
  EXPECT_EQ(load("127.0.0.1").worker_ports, std::nullopt);
  EXPECT_EQ(load("127.0.0.1:9000", {.ports = "8000-8099"}).worker_ports, (PortRange{9000, 9099}));
}

TEST(Cluster, NamesWhatIsWrong) {
  const auto refuses = [](const char* cause) { return throws_error(ErrorCode::invalid_argument, cause); };
  EXPECT_THAT([] { load("# none\n"); }, refuses("lists no host"));
  EXPECT_THAT([] { load("127.0.0.1\n127.0.0.2 slots=8\n"); }, refuses("hosts:2: expected HOST"));
  EXPECT_THAT([] { load("127.0.0.1:70000"); }, refuses("hosts:1: expected HOST"));
  EXPECT_THAT([] { load("127.0.0.1\n127.0.0.1"); }, refuses("both at 127.0.0.1:7600"));
  EXPECT_THAT([] { load("127.0.0.1", {.index = 1}); }, refuses("lists hosts 0 to 0"));
  EXPECT_THAT([] { load("127.0.0.1", {.ports = "9-8"}); }, refuses("--ports"));
  EXPECT_THAT([] { Cluster::load({.hosts_file = "/no/such/file"}); }, refuses("cannot read /no/such/file"));
}

/// Hosts in this one process, each on a loopback address of its own.
class Hosts {
 public:
  explicit Hosts(size_t count) : calls(count) {
    Cluster cluster;
    for (uint32_t index = 0; index < count; ++index) {
      cluster.hosts.push_back(
          {"h" + std::to_string(index), Address::ipv4(0x7f020001 + index, reservation_.address().port)});
    }
    for (cluster.index = 0; cluster.index < count; ++cluster.index) {
      cluster.listen = cluster.hosts[cluster.index].address;
      clusters_.push_back(cluster);
    }
  }

  void start(size_t host, uint64_t fingerprint = 1) {
    calls[host].emplace(clusters_[host], fingerprint, 1h).set_ready();
  }
  void start_all_but(std::initializer_list<size_t> absent) {
    for (size_t host = 0; host < calls.size(); ++host) {
      if (std::count(absent.begin(), absent.end(), host) == 0) start(host);
    }
  }

  void serve_until(const std::function<bool()>& is_done) {
    for (const Time began = std::chrono::steady_clock::now(); !is_done(); std::this_thread::sleep_for(1ms)) {
      if (std::chrono::steady_clock::now() > began + 2min) throw std::runtime_error("the hosts never got there");
      for (auto& call : calls) call ? call->serve() : Time();
    }
  }
  void serve_until_all(const std::function<bool(const Rendezvous&)>& holds) {
    serve_until(
        [&] { return std::all_of(calls.begin(), calls.end(), [&](auto& call) { return !call || holds(*call); }); });
  }

  /// Starts a process that takes the host's part from an address that is not listed.
  void start_elsewhere(size_t host) {
    clusters_[host].listen = Address::ipv4(0x7f030001, reservation_.address().port);
    start(host);
  }

  std::vector<std::optional<Rendezvous>> calls;

 private:
  UdpSocket reservation_{Address::ipv4(0x7f000001, 0)};
  std::vector<Cluster> clusters_;
};

bool has_start(const Rendezvous& call) { return call.start().has_value(); }

TEST(Rendezvous, AllAgreeOnTheRunAndItsStartAndEndOnlyWhenTheLastHasFinished) {
  Hosts hosts(300);  // Three levels under host 0.
  hosts.start_all_but({});
  hosts.serve_until_all(has_start);
  for (auto& call : hosts.calls) {
    EXPECT_EQ(call->run(), hosts.calls[0]->run());
    // Here all the clocks are one, so the error that each admits to must cover the difference.
    EXPECT_LE(abs(*call->start() - *hosts.calls[0]->start()), call->offset()->error + 1us);
    call->set_finished(&call != &hosts.calls.back());
  }
  const Time later = std::chrono::steady_clock::now() + 2s;
  hosts.serve_until([&] { return std::chrono::steady_clock::now() > later; });
  EXPECT_FALSE(hosts.calls[0]->is_over());
  hosts.calls.back()->set_finished(true);
  hosts.serve_until_all(&Rendezvous::is_over);
}

TEST(Rendezvous, EveryHostNamesJustTheMissingEvenIfItsParentIsOne) {
  Hosts hosts(40);
  hosts.start_all_but({1, 39});
  hosts.serve_until_all(
      [](const Rendezvous& call) { return call.describe_missing() == "missing host 1 (h1), host 39 (h39)"; });
  EXPECT_FALSE(hosts.calls[0]->start());
  hosts.start(1);
  hosts.start(39);
  hosts.serve_until_all(has_start);
}

TEST(Rendezvous, AHostThatPlaysSomethingElseIsToldAndNamed) {
  Hosts hosts(3);
  hosts.start_all_but({2});
  EXPECT_EQ(hosts.calls[1]->describe_missing(), "no word from host 0 (h0)");
  hosts.start(2, 99);
  EXPECT_THAT([&] { hosts.serve_until_all(has_start); },
              throws_error(ErrorCode::incompatible, "host 0 (h0) has another"));
  EXPECT_THAT(hosts.calls[0]->describe_missing(), AllOf(HasSubstr("host 2 (h2) with another"), Not(HasSubstr("h0"))));
}

TEST(Rendezvous, AReportFromAnAddressThatIsNotListedCountsForNothing) {
  Hosts hosts(2);
  hosts.start(0);
  hosts.start_elsewhere(1);
  const Time later = std::chrono::steady_clock::now() + 1s;
  hosts.serve_until([&] { return std::chrono::steady_clock::now() > later; });
  EXPECT_EQ(hosts.calls[0]->run(), 0);
  EXPECT_EQ(hosts.calls[1]->describe_missing(), "no word from host 0 (h0)");
}

TEST(Rendezvous, HostsThatBeginTheNextRunWaitForThoseThatLingerInTheLast) {
  for (const uint64_t next_fingerprint : {1, 2}) {
    Hosts hosts(20);
    hosts.start_all_but({});
    hosts.serve_until_all(has_start);
    const uint64_t last_run = hosts.calls[0]->run();
    for (auto& call : hosts.calls) call->set_finished(true);
    hosts.serve_until_all(&Rendezvous::is_over);
    for (size_t host = 0; host < 20; ++host) {
      if (host != 1) hosts.start(host, next_fingerprint);
    }
    const Time later = std::chrono::steady_clock::now() + 1s;
    hosts.serve_until([&] { return std::chrono::steady_clock::now() > later; });
    hosts.start(1, next_fingerprint);
    hosts.serve_until_all(has_start);
    for (auto& call : hosts.calls) EXPECT_NE(call->run(), last_run);
  }
}

TEST(Rendezvous, HostsThatAreLostTogetherBeginNoRunOfTheirOwn) {
  Hosts hosts(18);  // The last reports to host 1, and is the only one that is left.
  hosts.start_all_but({});
  hosts.serve_until_all(has_start);
  const uint64_t run = hosts.calls[0]->run();
  hosts.start_all_but({17});
  hosts.serve_until_all([](const Rendezvous& call) { return call.run() != 0; });
  for (auto& call : hosts.calls) {
    EXPECT_EQ(call->run(), run);
    EXPECT_TRUE(call->start());
  }
}

TEST(Rendezvous, AnyHostCanRejoinARunUnderWay) {
  Hosts hosts(3);
  hosts.start_all_but({});
  hosts.serve_until_all(has_start);
  const uint64_t run = hosts.calls[0]->run();
  for (const size_t host : {2, 0}) {
    hosts.start(host);
    hosts.serve_until([&] { return hosts.calls[host]->run() != 0; });
    EXPECT_EQ(hosts.calls[host]->run(), run);
    ASSERT_TRUE(hosts.calls[host]->start());
    EXPECT_LT(abs(*hosts.calls[host]->start() - *hosts.calls[1]->start()), 1min);
  }
}

}  // namespace
}  // namespace taketurns
