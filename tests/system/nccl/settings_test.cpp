// Interfaces, keys and the environment.
#include <fstream>

#include "fixture.h"
#include "nccl/handle.h"
#include "support/own_network.h"
#include "support/temporary_folder.h"
#include "taketurns/environment.h"

namespace taketurns::nccl {
namespace {

using Settings = PluginTest;
using testing::ElementsAre;

std::vector<std::string> device_names() {
  std::vector<std::string> names;
  for (const Net::Device& device : Net(NCCL_PLUGIN).devices()) names.push_back(device.name);
  std::ranges::sort(names);
  return names;
}

long bytes_sent_by(const std::string& interface) {
  std::ifstream table("/proc/thread-self/net/dev");
  std::string word;
  while (table >> word && word != interface + ":") {
  }
  long number = 0;
  for (int column = 0; column < 9; ++column) table >> number;
  return number;
}

TEST_F(Settings, ChoosesInterfacesAsNcclDoes) {
  std::string setup = "ip link add eth1 type veth peer name eth10; ip link add docker0 type veth peer name ens3;";
  int host = 0;
  for (const std::string name : {"eth1", "eth10", "docker0", "ens3"})
    setup += fmt::format("ip addr add 192.0.2.{1}/24 dev {0}; ip link set {0} up;", name, ++host);
  for (const char* name : {"eth1", "eth10", "docker0", "ens3"}) setup += wait_for_link(name);
  const bool permitted = in_own_network(setup, [&] {
    const auto chosen_by = [&](const char* list) {
      set("NCCL_SOCKET_IFNAME", list);
      return device_names();
    };
    EXPECT_THAT(chosen_by(""), ElementsAre("ens3", "eth1", "eth10"));
    EXPECT_THAT(chosen_by("eth1"), ElementsAre("eth1", "eth10"));
    EXPECT_THAT(chosen_by("=eth1,ens3"), ElementsAre("ens3", "eth1"));
    EXPECT_THAT(chosen_by("^e,lo"), ElementsAre("docker0"));
    EXPECT_THAT(chosen_by("^=eth1,lo,docker"), ElementsAre("docker0", "ens3", "eth10"));
    EXPECT_THAT(chosen_by("=ens3:1,"), ElementsAre("ens3"));
    EXPECT_THAT(chosen_by("^docker"), ElementsAre("ens3", "eth1", "eth10"));
    set("NCCL_SOCKET_FAMILY", "AF_INET6");
    shell("ip addr add 2001:db8::1/64 dev eth10 nodad");
    EXPECT_THAT(chosen_by("eth"), ElementsAre("eth10"));
    set("NCCL_SOCKET_FAMILY", "");
    EXPECT_THAT(error_of([&] { chosen_by("ib0"); }).what(),
                AllOf(HasSubstr("NCCL_SOCKET_IFNAME=ib0"), HasSubstr("ens3")));
    set("TAKETURNS_INTERFACE", "eth1, absent0,192.0.2.3,eth1");
    EXPECT_THAT(chosen_by("ens3"), ElementsAre("docker0", "eth1"));
    set("TAKETURNS_INTERFACE", "eth");
    EXPECT_THAT(error_of([&] { chosen_by("ens3"); }).what(),
                AllOf(HasSubstr("TAKETURNS_INTERFACE"), HasSubstr("eth10")));
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Settings, PrefersTheSubnetOfTheRootAfterInfiniBandAsNcclDoes) {
  const std::string setup =
      "ip link add eth0 type veth peer name eth1; ip link set eth0 up; ip link set eth1 up;"
      "ip addr add 192.0.2.1/24 dev eth0; ip addr add 198.51.100.1/25 dev eth1; ip addr add 198.51.100.129/25 dev "
      "eth1;";
  const bool permitted = in_own_network(setup + wait_for_link("eth0") + wait_for_link("eth1"), [&] {
    const auto chosen_by = [&](const char* root) {
      set("NCCL_COMM_ID", root);
      return device_names();
    };
    set("NCCL_SOCKET_IFNAME", "");
    EXPECT_THAT(chosen_by("198.51.100.200:5000"), ElementsAre("eth1"));
    EXPECT_EQ(nccl_interfaces().at(0).address, Address::resolve("198.51.100.129:0"));
    EXPECT_THAT(chosen_by("203.0.113.5:5000"), ElementsAre("eth0", "eth1"));
    EXPECT_THAT(error_of([&] { chosen_by("192.0.2.9"); }).what(), HasSubstr("NCCL_COMM_ID"));
    set("NCCL_SOCKET_IFNAME", "eth0");
    EXPECT_THAT(chosen_by("198.51.100.200:5000"), ElementsAre("eth0"));
    set("NCCL_SOCKET_IFNAME", "");
    shell(
        "ip link add ib0 type veth peer name other; ip link set ib0 up; ip link set other up;"
        "ip addr add 203.0.113.1/24 dev ib0;" +
        wait_for_link("ib0"));
    EXPECT_THAT(chosen_by("198.51.100.200:5000"), ElementsAre("ib0"));
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Settings, OffersNoLinkOfAKubernetesPod) {
  const std::map<std::string, std::string> addresses{{"ens5", "192.0.2.1/32"},  {"ens6", "198.51.100.1/24"},
                                                     {"eni7a", "fe80::1/64"},   {"cali3f", "fe80::2/64"},
                                                     {"cni0", "10.244.0.1/24"}, {"flannel.1", "10.244.0.0/32"},
                                                     {"gke91c", "10.4.0.1/32"}, {"dns", "169.254.20.10/32"}};
  std::string setup;
  for (const auto& [name, address] : addresses) {
    setup += fmt::format("ip link add {0} up type veth peer name p{0}; ip link set p{0} up; ip addr add {1} dev {0};",
                         name, address);
  }
  for (const auto& [name, address] : addresses) setup += wait_for_link(name);
  const bool permitted = in_own_network(setup + "ip route add default dev ens5", [&] {
    for (const char* list : {"", "^lo,docker", "en"}) {
      set("NCCL_SOCKET_IFNAME", list);
      EXPECT_THAT(device_names(), ElementsAre("ens5", "ens6")) << list;
    }
    set("NCCL_SOCKET_IFNAME", "ens5,eni7a");
    EXPECT_THAT(device_names(), ElementsAre("eni7a", "ens5"));
    set("NCCL_SOCKET_IFNAME", "cali");
    EXPECT_THAT(device_names(), ElementsAre("cali3f"));
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

/// Runs `rank` on hosts 1 and 2, which are joined by the links nic0 and nic1.
bool run_on_two_hosts(const std::function<void(int host, const Bootstrap&)>& rank) {
  return run_in_own_network([&] {
    OtherRank other([&](const Bootstrap& first) {
      checked(unshare(CLONE_NEWNET), "unshare");
      first.send();
      first.receive();
      rank(2, first);
      first.receive();  // Its links, and their counters at host 1, go with this process.
    });
    other.bootstrap().receive();
    for (int nic = 0; nic < 2; ++nic)
      shell(fmt::format("ip link add nic{0} type veth peer name nic{0} netns {1}", nic, other.process()));
    other.bootstrap().send();
    rank(1, other.bootstrap());
    other.bootstrap().send();
    EXPECT_EQ(other.join(), 0);
  });
}

void set_up_nics(const std::array<std::string, 2>& addresses, int reverse_path_filter) {
  std::string setup;
  for (int nic = 0; nic < 2; ++nic)
    setup += fmt::format("ip addr add {1}/24 dev nic{0}; ip link set nic{0} up;", nic, addresses[nic]);
  setup += fmt::format("echo {} | tee /proc/sys/net/ipv4/conf/*/rp_filter >/dev/null;", reverse_path_filter);
  shell(setup + "echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore;" + wait_for_link("nic0") + wait_for_link("nic1"));
}

TEST_F(Settings, BothOfTwoNicsOnOneSubnetCarryEachDevicesBytes) {
  set("NCCL_SOCKET_IFNAME", "nic");
  const bool permitted = run_on_two_hosts([](int host, const Bootstrap& other) {
    set_up_nics({fmt::format("192.0.2.{}0", host), fmt::format("192.0.2.{}1", host)}, 0);
    const Net net(NCCL_PLUGIN);
    const std::vector<Net::Device> devices = net.devices();
    if (devices.at(0).guid == devices.at(1).guid) throw std::logic_error("the devices have one GUID");
    for (int device = 0; device < 2; ++device) {
      Channels channels;
      connect_both_ways(net, other, channels, {}, device);
      const long first = bytes_sent_by("nic0");
      const long second = bytes_sent_by("nic1");
      for (int round = 0; round < 4; ++round) carry(channels, mixed_slices());
      if (std::min(bytes_sent_by("nic0") - first, bytes_sent_by("nic1") - second) < 2 << 20)
        throw std::logic_error("a NIC was left out");
    }
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Settings, ConnectionsOutliveTheFirstNicAndNewOnesOpenWithoutIt) {
  set("NCCL_SOCKET_IFNAME", "nic");
  set("TAKETURNS_SILENCE", "3s");
  const bool permitted = run_on_two_hosts([](int host, const Bootstrap& other) {
    set_up_nics({fmt::format("192.0.2.{}", host), fmt::format("198.51.100.{}", host)}, 1);
    const Net net(NCCL_PLUGIN);
    Channels channels;
    connect_both_ways(net, other, channels, {}, 0);
    carry(channels, mixed_slices());
    if (host == 1) shell(fmt::format("tc qdisc add dev {} root pfifo limit 0", net.devices().at(0).name));
    carry(channels, mixed_slices());
    Channels later;
    connect_both_ways(net, other, later, {}, 0);
    carry(later, mixed_slices());
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

// Each rank uses the NIC beside its own GPU, so an all-to-all joins different rails.
TEST_F(Settings, RanksOnDifferentSubnetsConnectDespiteStrictReversePathFilters) {
  set("NCCL_SOCKET_IFNAME", "nic");
  set("TAKETURNS_SILENCE", "3s");
  const bool permitted = run_on_two_hosts([](int host, const Bootstrap& other) {
    set_up_nics({fmt::format("192.0.2.{}", host), fmt::format("198.51.100.{}", host)}, 1);
    const Net net(NCCL_PLUGIN);
    Channels channels;
    const int device = net.devices().at(0).name == (host == 1 ? "nic0" : "nic1") ? 0 : 1;
    connect_both_ways(net, other, channels, {}, device);
    carry(channels, mixed_slices());
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Settings, DataLeavesFromManyPortsUnlessOnePathIsAskedFor) {
  const auto source_ports_of_data = [] {
    shell(
        "nft 'flush ruleset; add table ip paths; add set ip paths ports { type inet_service; flags dynamic; };"
        "add chain ip paths in { type filter hook input priority 0; };"
        "add rule ip paths in udp length > 1000 add @ports { udp sport counter }'");
    const Net net(NCCL_PLUGIN);
    Channels channels;
    add_link(net, channels, {.checked_bytes = 64});
    carry(channels, mixed_slices(30));
    return std::stoi(output_of("PATH=$PATH:/usr/sbin nft list set ip paths ports | grep -o packets | wc -l"));
  };
  const bool permitted = run_in_own_network([&] {
    EXPECT_GT(source_ports_of_data(), 4);
    set("TAKETURNS_PATHS", "1");
    EXPECT_EQ(source_ports_of_data(), 1);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Settings, EachCommunicatorsDataCarriesItsOwnTrafficClass) {
  set("TAKETURNS_DSCP", "5");
  const bool permitted = run_in_own_network([&] {
    const Net plain(NCCL_PLUGIN), marked(NCCL_PLUGIN, 11, {.traffic_class = 106});
    std::map<int, Channels> by_dscp;
    add_link(plain, by_dscp[5]);
    add_link(marked, by_dscp[26]);
    for (auto& [dscp, channels] : by_dscp) {
      drop_packets(fmt::format("udp length > 1000 ip dscp != {}", dscp));
      carry(channels, mixed_slices());
      shell("nft flush ruleset");
    }
    EXPECT_THAT(error_of([] { Net net(NCCL_PLUGIN, 11, {.traffic_class = 256}); }).what(), HasSubstr("trafficClass"));
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Settings, TrafficClassesShareOnePort) {
  set("TAKETURNS_PORTS", "20000");
  set("LOCAL_WORLD_SIZE", "1");
  for (const char* lanes : {"1", "4"}) {
    set("TAKETURNS_LANES", lanes);
    const bool permitted = run_in_own_network([&] {
      const Net first(NCCL_PLUGIN, 11, {.traffic_class = 104}), plain(NCCL_PLUGIN), third(NCCL_PLUGIN, 11, {72});
      std::map<int, Channels> by_dscp;
      add_link(first, by_dscp[26]);
      add_link(plain, by_dscp[0]);
      add_link(third, by_dscp[18]);
      for (auto& [dscp, channels] : by_dscp) {
        drop_packets(fmt::format("udp length > 1000 ip dscp != {}", dscp));
        carry(channels, mixed_slices());
        shell("nft flush ruleset");
      }
    });
    if (!permitted) GTEST_SKIP() << "no network namespaces";
  }
}

TEST_F(Settings, TrafficClassesShareMemoryToo) {
  set("TAKETURNS_SHARED_MEMORY", "");
  const auto rank = [](const Bootstrap& other) {
    const Net plain(NCCL_PLUGIN), marked(NCCL_PLUGIN, 11, {.traffic_class = 104});
    Channels channels;
    for (const Net* net : {&plain, &marked}) connect_both_ways(*net, other, channels);
    carry(channels, mixed_slices());
  };
  const bool permitted = run_in_own_network([&] {
    drop_packets("udp length > 1000");
    OtherRank other(rank);
    rank(other.bootstrap());
    EXPECT_EQ(other.join(), 0);
  });
  if (!permitted) GTEST_SKIP() << "no network namespaces";
}

TEST_F(Settings, ABadValueIsRefusedByItsVariablesName) {
  for (const char* variable :
       {"TAKETURNS_POLICY", "TAKETURNS_NIC_RATE", "TAKETURNS_PATHS", "TAKETURNS_GSO", "TAKETURNS_KEY_FILE"}) {
    set(variable, "/no/such%s");
    const NetError error = error_of([] { Net net(NCCL_PLUGIN); });
    EXPECT_EQ(error.result, Result::invalid_usage);
    EXPECT_THAT(error.what(), AllOf(HasSubstr(variable), HasSubstr("/no/such%s")));
    set(variable, "");
  }
}

TEST_F(Settings, ASilenceOfZeroIsRefusedAndATinyOneFailsNothing) {
  set("TAKETURNS_SILENCE", "0s");
  const NetError error = error_of([] { Net net(NCCL_PLUGIN); });
  EXPECT_EQ(error.result, Result::invalid_usage);
  EXPECT_THAT(error.what(), HasSubstr("TAKETURNS_SILENCE"));
  set("TAKETURNS_SILENCE", "1ms");
  const Net net(NCCL_PLUGIN);
  Channels channels;
  add_link(net, channels);
  std::this_thread::sleep_for(200ms);
  carry(channels, mixed_slices());
  EXPECT_THAT(Net::log(), HasSubstr("TAKETURNS_SILENCE counts as 1s"));
}

TEST_F(Settings, AnotherTransportsHandleIsRefusedAtOnce) {
  const Net net(NCCL_PLUGIN);
  HandleBytes foreign{std::byte{AF_INET}};
  const NetError error = error_of([&] { net.try_connect(foreign); });
  EXPECT_EQ(error.result, Result::invalid_usage);
  EXPECT_THAT(error.what(), HasSubstr("another network transport"));
}

/// A process that connects with the handle that it is given, sends one byte, and then stays or closes.
void claim_handle(bool stays, const Bootstrap& listener) {
  const Net net(NCCL_PLUGIN);
  void* sender = net.connect(listener.receive());
  std::array bytes{std::byte{1}};
  net.isend(sender, bytes);
  if (!stays) net.close_sender(sender);
  listener.send();
  listener.receive();
}

TEST_F(Settings, ASecondClaimantOfAHandleFailsTheJobAtOnce) {
  set("TAKETURNS_SILENCE", "10s");
  for (const bool first_stays : {true, false}) {
    const OtherRank first(std::bind_front(claim_handle, first_stays));
    OtherRank second([](const Bootstrap& listener) {
      const Net net(NCCL_PLUGIN);
      const NetError error = error_of([&] { net.connect(listener.receive()); });
      if (!testing::Value(error.what(), HasSubstr("two processes have connected"))) throw NetError(error);
    });
    const Net net(NCCL_PLUGIN);
    HandleBytes handle;
    void* listener = net.listen(handle);
    first.bootstrap().send(handle);
    void* receiver = net.accept(listener);
    first.bootstrap().receive();
    second.bootstrap().send(handle);
    EXPECT_EQ(second.join(), 0);
    std::array<std::byte, 1> buffer;
    if (first_stays) {  // What it has sent is no longer handed over.
      EXPECT_THAT(error_of([&] { net.wait(net.irecv(receiver, buffer)); }).what(), HasSubstr("two processes"));
    }
    net.close_receiver(receiver);
  }
}

class KeyFile : public PluginTest {
 protected:
  void use(const std::optional<Key>& key) {
    const std::filesystem::path file = folder_.path() / std::to_string(getpid());
    if (key) std::ofstream(file) << key->to_text() << "\r\n";
    set("TAKETURNS_KEY_FILE", key ? file.string() : "");
  }

  /// What connecting to a rank with the key file `theirs` ends in.
  NetError connect(const std::optional<Key>& ours, const std::optional<Key>& theirs) {
    const OtherRank other([&](const Bootstrap& first) {
      use(theirs);
      const Net net(NCCL_PLUGIN);
      HandleBytes handle;
      net.listen(handle);
      first.send(handle);
      first.receive();
    });
    use(ours);
    const Net net(NCCL_PLUGIN);
    const HandleBytes handle = other.bootstrap().receive();
    return error_of([&] { net.close_sender(net.connect(handle)); });
  }

  const Key key_ = Key::generate();

 private:
  TemporaryFolder folder_;
};

TEST_F(KeyFile, AdmitsItsHolders) { EXPECT_EQ(connect(key_, key_).result, Result::success); }

TEST_F(KeyFile, AnyoneElseIsToldAtOnceWhatToSet) {
  const std::optional<Key> users;
  for (const NetError& error : {connect(users, key_), connect(key_, users), connect(Key::generate(), key_)}) {
    EXPECT_EQ(error.result, Result::invalid_usage);
    EXPECT_THAT(error.what(), AllOf(HasSubstr("keys differ. Copy /"), HasSubstr("TAKETURNS_KEY_FILE")));
  }
}

TEST_F(KeyFile, MayBeReplacedUnderARunningJob) {
  use(key_);
  const Net first(NCCL_PLUGIN);
  use(Key::generate());
  const Net later(NCCL_PLUGIN);
  HandleBytes handle;
  later.close_listener(later.listen(handle));
  EXPECT_NO_THROW(Handle::read(&handle).listeners_key({key_}));
}

TEST_F(KeyFile, EachLaunchHasAKeyOfItsOwnThatIsNotInTheHandle) {
  use(key_);
  std::set<std::string> keys{key_.to_text()};
  for (int launch = 0; launch < 2; ++launch) {
    const Net net(NCCL_PLUGIN);
    HandleBytes handle;
    net.close_listener(net.listen(handle));
    const Key own = Handle::read(&handle).listeners_key({key_});
    EXPECT_TRUE(keys.insert(own.to_text()).second);
    for (const Key& key : {own, key_}) EXPECT_EQ(memmem(&handle, sizeof handle, &key, 8), nullptr);
  }
}

TEST_F(Settings, AnotherUserWhoHasReadAHandleCannotConnect) {
  const TemporaryFolder home;
  OtherRank stranger([&](const Bootstrap& listener) {
    for (const char* variable : {"HOME", "XDG_CONFIG_HOME"}) set(variable, home.path());
    const Net net(NCCL_PLUGIN);
    const NetError error = error_of([&] { net.connect(listener.receive()); });
    if (!testing::Value(error.what(), HasSubstr(home / "taketurns/key"))) throw NetError(error);
  });
  const Net net(NCCL_PLUGIN);
  HandleBytes handle;
  void* listener = net.listen(handle);
  stranger.bootstrap().send(handle);
  EXPECT_EQ(stranger.join(), 0);
  net.close_listener(listener);
}

TEST_F(Settings, NoByteOfAHandleCanBeChangedOnTheWay) {
  const Net net(NCCL_PLUGIN);
  HandleBytes handle;
  void* listener = net.listen(handle);
  for (size_t place = 0; place < sizeof(Handle); ++place) {
    HandleBytes changed = handle;
    changed[place] ^= std::byte{1};
    EXPECT_EQ(error_of([&] { net.try_connect(changed); }).result, Result::invalid_usage) << place;
  }
  net.close_listener(listener);
}

}  // namespace
}  // namespace taketurns::nccl
