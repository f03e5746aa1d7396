// Streams between two hosts, each of which is a network namespace.
#include <fcntl.h>
#include <fmt/format.h>

#include <future>

#include "endpoint_pair.h"
#include "os/descriptor.h"
#include "support/eventually.h"
#include "support/own_network.h"

namespace taketurns {
namespace {

class TwoHosts : public testing::Test {
 protected:
  void SetUp() override {
    for (Descriptor* host : {&near_, &far_}) {
      const auto keep = [host] { *host = Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)); };
      if (!in_own_network("", keep)) GTEST_SKIP() << "needs a network namespace";
    }
  }

  template <typename Action>
  static auto on(const Descriptor& host, const Action& action) {
    return std::async(std::launch::async, [&] { return checked(setns(host.get(), CLONE_NEWNET), "setns"), action(); })
        .get();
  }
  static void run(const Descriptor& host, const std::string& commands) {
    const std::string script = "set -e; PATH=$PATH:/usr/sbin:/sbin; " + commands;
    // NOLINTNEXTLINE(cert-env33-c): the tests' own text
    ASSERT_EQ(on(host, [&] { return std::system(script.c_str()); }), 0) << commands;
  }
  void link(const std::string& name, const std::string& near_address, const std::string& far_address) {
    run(near_,
        fmt::format("ip link add {0} type veth peer name {0} netns /proc/{1}/fd/{2}", name, getpid(), far_.get()));
    for (const auto& [host, address] : {std::pair(&near_, near_address), {&far_, far_address}})
      run(*host, fmt::format("ip address add {1} dev {0}; ip link set {0} up", name, address));
  }

  /// The ends run on their own hosts, since a thread's namespace decides where its sockets are opened.
  void open_stream(const std::string& from, const std::string& listen, const std::string& to,
                   const Settings& settings = {}) {
    on(far_, [&] {
      target_.emplace(EndpointOptions{.listen = Address::resolve(listen), .key = key_, .settings = settings});
      receiver_ = target_->open_receiver("stream");
    });
    on(near_, [&] {
      source_.emplace(EndpointOptions{.listen = Address::resolve(from), .key = key_, .settings = settings});
      sender_ = source_->open_sender(to, "stream");
    });
  }
  void expect_delivery() {
    on(near_, [&] { sender_->send(Payload{message_}, kPatient); });
    on(far_, [&] { EXPECT_TRUE(std::ranges::equal(receiver_->receive(kPatient).payload.bytes, message_)); });
  }

  const Key key_ = Key::generate();
  const ByteVector message_ = random_bytes(1'000'000);
  Descriptor near_;
  Descriptor far_;
  std::optional<Endpoint> source_;
  std::optional<Endpoint> target_;
  std::optional<Sender> sender_;
  std::optional<Receiver> receiver_;
};

TEST_F(TwoHosts, OnePathPassesAStrictReversePathFilter) {
  link("eth0", "10.0.0.1/24", "10.0.0.2/24");
  link("eth1", "10.0.1.1/24", "10.0.1.2/24");
  for (const Descriptor* host : {&near_, &far_}) run(*host, "echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter");
  open_stream("10.0.0.1:7000", "10.0.1.2:7000", "10.0.1.2:7000", {.paths = 1});
  expect_delivery();
  const auto paths = [&] { return on(near_, [&] { return source_->statistics(); }).flows.at(0).paths; };
  // A port is set aside while its ack is late.
  int found = 0;
  eventually([&] { return (found = paths()) != 0; });
  EXPECT_EQ(found, 1);
}

TEST_F(TwoHosts, OnePortPassesAStrictReversePathFilter) {
  link("eth0", "10.0.0.1/24", "10.0.0.2/24");
  link("eth1", "10.0.1.1/24", "10.0.1.2/24");
  for (const Descriptor* host : {&near_, &far_}) run(*host, "echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter");
  open_stream("10.0.0.1:7000", "10.0.1.2:7000", "10.0.1.2:7000", {.ports = {7000, 7000}});
  expect_delivery();
}

/// The parameter says whether the endpoints listen on their link-local addresses, or on all.
class LinkLocal : public TwoHosts, public testing::WithParamInterface<bool> {};

TEST_P(LinkLocal, AStreamOutlivesItsInterface) {
  const auto connect = [&] { link("eth0", "fe80::1/64 nodad", "fe80::2/64 nodad"); };
  connect();
  open_stream(GetParam() ? "[fe80::1%eth0]:7000" : "[::]:7000", GetParam() ? "[fe80::2%eth0]:7000" : "[::]:7000",
              "[fe80::2%eth0]:7000");
  expect_delivery();
  for (int round = 0; round < 2; ++round) {
    run(near_, "ip link delete eth0");
    connect();
    expect_delivery();
  }
}

INSTANTIATE_TEST_SUITE_P(BoundOrNot, LinkLocal, testing::Bool());

}  // namespace
}  // namespace taketurns
