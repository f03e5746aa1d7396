#include "peers/witness.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <filesystem>
#include <mutex>
#include <thread>

#include "crypto/system_crypto.h"
#include "os/descriptor.h"
#include "peers/witness_handshake.h"
#include "peers/witness_sockets.h"
#include "sockets/socket_address.h"
#include "support/eventually.h"

namespace taketurns {
namespace {

using namespace std::chrono_literals;
using Sight = Witness::Sight;

const Address kLoopback = Address::ipv4(0x7f000001, 0);
const Key kKey = Key::generate();

std::unique_ptr<Witness> make(const Key& key = kKey) {
  return make_witness(
      kLoopback, {}, [] {}, key);
}

bool comes_to(const Witness& witness, const Witness::Card& peer, Sight sight) {
  for (int look = 0; look < 20'000 && witness.sight_of(peer) != sight; ++look) std::this_thread::sleep_for(1ms);
  return witness.sight_of(peer) == sight;
}

TEST(Witness, SeesAnEndWhicheverSideDialled) {
  for (const bool dialler_ends : {false, true}) {
    std::unique_ptr<Witness> ending = make();
    const std::unique_ptr<Witness> staying = make();
    const Witness::Card card = ending->card();
    dialler_ends ? ending->watch({staying->card(), kLoopback}) : staying->watch({card, kLoopback});
    ASSERT_TRUE(comes_to(*staying, card, Sight::connected));
    // A dialler that ends with a greeting unread resets its connection, which shows nothing.
    ASSERT_TRUE(comes_to(*ending, staying->card(), Sight::connected));
    ending->stop();  // Like a pause.
    std::this_thread::sleep_for(20ms);
    EXPECT_EQ(staying->sight_of(card), Sight::connected);
    ending.reset();
    EXPECT_TRUE(comes_to(*staying, card, Sight::ended));
    staying->acquit({card, kLoopback});
    EXPECT_TRUE(comes_to(*staying, card, Sight::none));
  }
}

/// For each of this process's TCP connections, how many seconds it stays idle before it is probed.
std::multiset<int> idle_times() {
  std::multiset<int> times;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int socket = std::stoi(entry.path().filename());
    SocketAddress peer;
    int seconds = 0;
    socklen_t size = sizeof seconds;
    if (::getpeername(socket, peer.get(), &peer.length) == 0 &&
        ::getsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, &size) == 0) {
      times.insert(seconds);
    }
  }
  return times;
}

TEST(Witness, KeepsOneOfTwoCrossedConnectionsAndProbesItSeldom) {
  std::unique_ptr<Witness> ending = make();
  const std::unique_ptr<Witness> staying = make();
  const Witness::Card card = ending->card();
  staying->probe_often(card, true);
  ending->watch({staying->card(), kLoopback});
  staying->watch({card, kLoopback});
  EXPECT_TRUE(eventually([&] {
    return staying->sight_of(card) == Sight::connected && ending->sight_of(staying->card()) == Sight::connected &&
           idle_times() == std::multiset{2, 20};
  }));
  ending.reset();
  EXPECT_TRUE(comes_to(*staying, card, Sight::ended));
}

TEST(Witness, AnEndComesWithEveryWarningWheneverTheConnectionWasMade) {
  for (const bool dialler_ends : {false, true}) {
    std::unique_ptr<Witness> ending = make();
    const std::unique_ptr<Witness> staying = make();
    const Witness::Card card = ending->card();
    ending->warn(staying->card(), 0x1111'1111'1111'1111);
    dialler_ends ? ending->watch({staying->card(), kLoopback}) : staying->watch({card, kLoopback});
    ASSERT_TRUE(comes_to(*staying, card, Sight::connected));
    ASSERT_TRUE(comes_to(*ending, staying->card(), Sight::connected));
    ending->warn(staying->card(), 0x2222'2222'2222'2222);
    ending->warn({.id = staying->card().id + 2}, 3);
    std::this_thread::sleep_for(20ms);
    EXPECT_EQ(staying->sight_of(card), Sight::connected);
    EXPECT_FALSE(staying->has_ended_without_warning(card, 3));
    ending.reset();
    ASSERT_TRUE(comes_to(*staying, card, Sight::ended));
    EXPECT_FALSE(staying->has_ended_without_warning(card, 0x1111'1111'1111'1111));
    EXPECT_FALSE(staying->has_ended_without_warning(card, 0x2222'2222'2222'2222));
    EXPECT_TRUE(staying->has_ended_without_warning(card, 3));
  }
}

TEST(Witness, AnEndWithinTheHandshakeHidesNoWarning) {
  const std::unique_ptr<Witness> staying = make();
  std::vector<Witness::Card> cards;
  for (int trial = 0; trial < 600; ++trial) {
    const std::unique_ptr<Witness> ending = make();
    cards.push_back(ending->card());
    if (trial % 4 < 2) ending->warn(staying->card(), 1);
    trial % 2 == 0 ? ending->watch({staying->card(), kLoopback}) : staying->watch({ending->card(), kLoopback});
    std::this_thread::sleep_for(trial * 500ns);
    ending->stop();
    ending->warn(staying->card(), 1);
  }
  std::this_thread::sleep_for(100ms);
  for (const Witness::Card& card : cards) EXPECT_FALSE(staying->has_ended_without_warning(card, 1));
}

TEST(Witness, TakesNeitherARefusalNorAStrangerForItsPeer) {
  for (const int fault : {0, 1, 2}) {
    const std::unique_ptr<Witness> own = make();
    std::unique_ptr<Witness> other = make(fault == 2 ? Key::generate() : kKey);
    Witness::Card card = other->card();
    if (fault == 0) other.reset();
    if (fault == 1) card.id += 2;
    own->watch({card, kLoopback});
    EXPECT_TRUE(comes_to(*own, card, Sight::none)) << fault;
    other.reset();
    std::this_thread::sleep_for(20ms);
    EXPECT_EQ(own->sight_of(card), Sight::none) << fault;
  }
}

TEST(Witness, DialsAgainAfterARefusal) {
  const std::unique_ptr<Witness> own = make();
  const std::unique_ptr<Witness> other = make();
  own->watch({other->card(), Address::ipv4(0x7f000002, 0)});
  ASSERT_TRUE(comes_to(*own, other->card(), Sight::none));
  std::this_thread::sleep_for(1100ms);
  own->watch({other->card(), kLoopback});
  EXPECT_TRUE(comes_to(*own, other->card(), Sight::connected));
}

TEST(Witness, MakesRoomWithoutSeemingToEnd) {
  rlimit before{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &before), 0);
  const std::unique_ptr<Witness> needed = make();
  const std::unique_ptr<Witness> other = make();
  const rlimit low{128, before.rlim_max};  // A witness reads it once. It has room for 32, and makes room from 16.
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low), 0);
  const std::unique_ptr<Witness> own = make();
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &before), 0);
  std::vector<std::unique_ptr<Witness>> crowd(32);
  for (auto& each : crowd) each = make();
  needed->watch({own->card(), kLoopback});
  ASSERT_TRUE(comes_to(*own, needed->card(), Sight::connected));
  for (auto& each : crowd) {
    each->watch({own->card(), kLoopback});
    ASSERT_TRUE(comes_to(*each, own->card(), Sight::connected));
  }
  other->watch_if_room({own->card(), kLoopback});
  EXPECT_TRUE(comes_to(*other, own->card(), Sight::none));
  own->make_room([&] { return std::set{needed->card().id}; });
  for (auto& each : crowd) EXPECT_TRUE(comes_to(*each, own->card(), Sight::none));
  EXPECT_EQ(needed->sight_of(own->card()), Sight::connected);
}

std::vector<int> tcp_sockets() {
  std::vector<int> sockets;
  for (int descriptor = 3; descriptor < 1024; ++descriptor) {
    int protocol = 0;
    socklen_t length = sizeof protocol;
    if (getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &length) == 0 && protocol == IPPROTO_TCP)
      sockets.push_back(descriptor);
  }
  return sockets;
}

/// The local ports of this process's TCP sockets.
std::set<uint16_t> tcp_ports() {
  std::set<uint16_t> ports;
  for (const int socket : tcp_sockets()) ports.insert(local_address(socket).port);
  return ports;
}

TEST(Witness, ListensAndDialsWithinItsRange) {
  const PortRange range{25'900, 25'907};
  const std::set<uint16_t> inherited = tcp_ports();
  std::vector<std::unique_ptr<Witness>> all(4);
  for (auto& each : all)
    each = make_witness(
        Address::ipv4(0x7f000001, range.first), range, [] {}, kKey);
  for (size_t one = 0; one < all.size(); ++one) {
    for (size_t other = 0; other < one; ++other) {
      all[one]->watch({all[other]->card(), kLoopback});
      EXPECT_TRUE(comes_to(*all[one], all[other]->card(), Sight::connected));
    }
  }
  for (const uint16_t port : tcp_ports())
    EXPECT_TRUE(inherited.contains(port) || (port >= range.first && port <= range.last)) << port;
}

TEST(Witness, NeedsOnlyOnePortEvenIfBothDial) {
  for (int attempt = 0; attempt < 20; ++attempt) {
    const std::set<uint16_t> inherited = tcp_ports();
    std::array<std::unique_ptr<Witness>, 2> pair;
    for (const uint16_t side : {0, 1}) {
      const auto port = static_cast<uint16_t>(25'910 + side);
      pair[side] = make_witness(
          Address::ipv4(0x7f000001, port), {port, port}, [] {}, kKey);
    }
    const Witness::Card card = pair[attempt % 2]->card();
    for (const int side : {0, 1}) pair[side]->watch({pair[1 - side]->card(), kLoopback});
    for (const int side : {0, 1}) ASSERT_TRUE(comes_to(*pair[side], pair[1 - side]->card(), Sight::connected));
    EXPECT_EQ(tcp_ports().size(), inherited.size() + 2);
    pair[attempt % 2].reset();
    ASSERT_TRUE(comes_to(*pair[1 - attempt % 2], card, Sight::closed));
    pair[1 - attempt % 2]->recheck({card, kLoopback});
    EXPECT_TRUE(comes_to(*pair[1 - attempt % 2], card, Sight::ended));
  }
}

TEST(Witness, DialsOnceAnOldConnectionHasLetGoOfItsOnlyPort) {
  const SocketAddress port(Address::ipv4(0x7f000001, 25'912));
  const std::unique_ptr<Witness> own = make_witness(
      Address::ipv4(0x7f000001, 25'912), {25'912, 25'912}, [] {}, kKey);
  const std::unique_ptr<Witness> other = make();
  const SocketAddress listener(Address::ipv4(0x7f000001, static_cast<uint16_t>(other->card().port)));
  {
    const Descriptor old(socket(AF_INET, SOCK_STREAM, 0));
    const int on = 1;
    const linger at_once{.l_onoff = 1, .l_linger = 0};
    ASSERT_EQ(setsockopt(old.get(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on), 0);
    ASSERT_EQ(setsockopt(old.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once), 0);
    ASSERT_EQ(bind(old.get(), port.get(), port.length), 0);
    ASSERT_EQ(connect(old.get(), listener.get(), listener.length), 0);
    own->watch({other->card(), kLoopback});
    std::this_thread::sleep_for(200ms);
    ASSERT_EQ(own->sight_of(other->card()), Sight::connecting);  // A join waits for this,
    ASSERT_TRUE(comes_to(*own, other->card(), Sight::none));     // but not for as long as the dial is tried.
  }
  EXPECT_TRUE(comes_to(*own, other->card(), Sight::connected));
}

/// Drops all that comes to a TCP socket, or stops doing so. Newer kernels allow this only to root.
bool set_deaf(int socket, bool is_deaf) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  return setsockopt(socket, SOL_SOCKET, is_deaf ? SO_ATTACH_FILTER : SO_DETACH_FILTER, &filter, sizeof filter) == 0;
}

void set_cut(uint64_t port, bool is_cut) {
  for (const int socket : tcp_sockets()) {
    if (local_address(socket).port != port) continue;
    ASSERT_TRUE(set_deaf(socket, is_cut));
  }
}

// With its usual backoff, the kernel would send the end after 6.4 s and then after 13 s.
TEST(Witness, SeesAnEndSoonAfterACutIsMended) {
  if (!std::filesystem::exists("/proc/sys/net/ipv4/tcp_rto_max_ms")) GTEST_SKIP() << "it needs Linux 6.15";
  const Descriptor trial(socket(AF_INET, SOCK_STREAM, 0));
  if (!set_deaf(trial.get(), true) && errno == EPERM) GTEST_SKIP() << "it needs the right to filter a TCP socket";
  std::unique_ptr<Witness> ending = make();
  const std::unique_ptr<Witness> staying = make();
  const Witness::Card card = ending->card();
  ending->watch({staying->card(), kLoopback});
  ASSERT_TRUE(comes_to(*ending, staying->card(), Sight::connected));
  ASSERT_TRUE(comes_to(*staying, card, Sight::connected));
  set_cut(staying->card().port, true);
  ending.reset();
  std::this_thread::sleep_for(7500ms);
  ASSERT_EQ(staying->sight_of(card), Sight::connected);
  set_cut(staying->card().port, false);
  const Time mended = std::chrono::steady_clock::now();
  EXPECT_TRUE(comes_to(*staying, card, Sight::ended));
  EXPECT_LT(std::chrono::steady_clock::now() - mended, 3s);
}

// Linux reports a reset once, to a write too, and the socket then reads as if it had been closed in order.
TEST(Witness, TakesNoResetForAnEndThoughAWriteHasConsumedIt) {
  std::mutex pause;
  std::atomic<bool> has_changed = false;
  const auto on_change = [&] {
    has_changed = true;
    const std::lock_guard lock(pause);
  };
  const std::unique_ptr<Witness> own = make_witness(kLoopback, {}, on_change, kKey);
  std::unique_ptr<Witness> other = make();
  const Witness::Card card = other->card();
  {
    const std::lock_guard lock(pause);
    other->watch({own->card(), kLoopback});
    ASSERT_TRUE(eventually([&] { return has_changed.load(); }));
    ASSERT_TRUE(comes_to(*other, own->card(), Sight::connected));
    const linger at_once{.l_onoff = 1, .l_linger = 0};
    for (const int socket : tcp_sockets()) setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    other.reset();
    own->warn(card, 1);
  }
  EXPECT_TRUE(comes_to(*own, card, Sight::none));
  EXPECT_FALSE(own->has_ended_without_warning(card, 2));
}

TEST(Witness, SignsForBothFamiliesOnOnePort) {
  const Address ipv6 = Address::resolve("[::1]:0");
  const Descriptor trial(socket(AF_INET6, SOCK_STREAM, 0));
  if (bind(trial.get(), SocketAddress(ipv6).get(), sizeof(sockaddr_in6)) != 0) GTEST_SKIP() << "it needs IPv6";
  for (const Address& host : {kLoopback, ipv6}) {
    const std::unique_ptr<Witness> own = make();
    std::unique_ptr<Witness> other = make_witness(
        Address(), {}, [] {}, kKey);
    const Witness::Card card = other->card();
    own->watch({card, host});
    ASSERT_TRUE(comes_to(*own, card, Sight::connected));
    other.reset();
    EXPECT_TRUE(eventually([&] { return own->has_ended_without_warning(card, 1); }));
  }
}

Descriptor dial_plainly(uint64_t port) {
  Descriptor result(socket(AF_INET, SOCK_STREAM, 0));
  const SocketAddress address(kLoopback.with_port(static_cast<uint16_t>(port)));
  EXPECT_EQ(connect(result.get(), address.get(), address.length), 0);
  return result;
}

using Greeting = WitnessHandshake::Greeting;

std::optional<Greeting> read_greeting(const Descriptor& socket) {
  Greeting greeting;
  if (recv(socket.get(), &greeting, sizeof greeting, MSG_WAITALL) != sizeof greeting) return std::nullopt;
  return greeting;
}

void write_greeting(const Descriptor& socket, const Greeting& greeting) {
  send(socket.get(), &greeting, sizeof greeting, MSG_NOSIGNAL);
}

/// Two witnesses that have connected through a box without the key.
struct ProxiedWitness : testing::Test {
  void SetUp() override {
    const Address proxy = Address::ipv4(0x7f000002, 0);
    ASSERT_EQ(bind(listener.get(), SocketAddress(proxy).get(), sizeof(sockaddr_in)), 0);
    ASSERT_EQ(listen(listener.get(), 8), 0);
    target = {{other->card().id, local_address(listener.get()).port}, proxy};
    own->watch(target);
    halves = {Descriptor(accept(listener.get(), nullptr, nullptr)), dial_plainly(other->card().port)};
    for (size_t step = 0; step < recorded.size(); ++step)
      write_greeting(halves[1 - step % 2], recorded[step] = read_greeting(halves[step % 2]).value());
    ASSERT_TRUE(comes_to(*own, target.card, Sight::connected));
  }

  void close_and_recheck() {
    halves = {};
    ASSERT_TRUE(comes_to(*own, target.card, Sight::closed));
    own->recheck(target);
  }

  void TearDown() override {
    EXPECT_FALSE(own->has_ended_without_warning(target.card, 1));
    EXPECT_FALSE(other->has_ended_without_warning(own->card(), 1));
  }

  const std::unique_ptr<Witness> own = make();
  const std::unique_ptr<Witness> other = make();
  Witness::Target target;
  Descriptor listener{socket(AF_INET, SOCK_STREAM, 0)};
  std::array<Descriptor, 2> halves;
  std::array<Greeting, 4> recorded;
};

TEST_F(ProxiedWitness, TakesACloseForAnEndOnlyOnceANewDialHasFailed) {
  close_and_recheck();
  Descriptor second(accept(listener.get(), nullptr, nullptr));
  std::this_thread::sleep_for(1500ms);  // A paused peer takes the dial, and says nothing.
  EXPECT_EQ(own->sight_of(target.card), Sight::closed);
  second = {};
  EXPECT_TRUE(comes_to(*own, target.card, Sight::ended));
}

TEST_F(ProxiedWitness, DoesNotTakeTheEndOfTheProxyForThePeers) {
  listener = {};
  close_and_recheck();
  EXPECT_TRUE(comes_to(*own, target.card, Sight::refused));
}

// This dialler sees other addresses than the listener, as behind NAT, but its own kernel has made the connection.
TEST(Witness, TakesARefusalForAnEndThroughNat) {
  const std::unique_ptr<Witness> own = make();
  const Witness::Card gone = make()->card();
  const std::unique_ptr<Crypto> crypto = make_system_crypto();
  Descriptor socket = dial_plainly(own->card().port);
  WitnessHandshake handshake(*crypto, witness_secret(kKey, own->card().id), {.tcp_clock = tcp_clock(socket)});
  for (std::optional next = handshake.open(gone.id, {}); next; next = handshake.reply()) {
    write_greeting(socket, *next);
    ASSERT_TRUE(handshake.read(read_greeting(socket).value()));
  }
  ASSERT_TRUE(handshake.is_translated());
  socket = {};
  ASSERT_TRUE(comes_to(*own, gone, Sight::closed));
  own->recheck({gone, kLoopback});
  EXPECT_TRUE(comes_to(*own, gone, Sight::ended));
  EXPECT_FALSE(own->has_ended_without_warning(gone, 1));
}

TEST_F(ProxiedWitness, BelievesNoRecordedGreetings) {
  halves = {};
  ASSERT_TRUE(comes_to(*other, own->card(), Sight::closed));
  const Descriptor stranger = dial_plainly(other->card().port);
  write_greeting(stranger, recorded[0]);
  ASSERT_TRUE(read_greeting(stranger));
  write_greeting(stranger, recorded[2]);
  EXPECT_FALSE(read_greeting(stranger));
  EXPECT_EQ(other->sight_of(own->card()), Sight::closed);
}

TEST(WitnessHandshake, RefusesEachGreetingIfAnyOfItsBitsIsDamaged) {
  const std::unique_ptr<Crypto> crypto = make_system_crypto();
  const Secret secret = witness_secret(kKey, 1);
  std::array ends{WitnessHandshake(*crypto, secret, {}), WitnessHandshake(*crypto, secret, {})};
  int step = 0;
  for (std::optional next = ends[0].open(3, {}); next; next = ends[++step % 2].reply()) {
    WitnessHandshake& reader = ends[1 - step % 2];
    for (size_t bit = 0; bit < 8 * sizeof(Greeting); ++bit) {
      Greeting damaged = *next;
      std::as_writable_bytes(std::span(&damaged, 1))[bit / 8] ^= std::byte{1} << bit % 8;
      EXPECT_FALSE(WitnessHandshake(reader).read(damaged)) << "step " << step << ", bit " << bit;
    }
    ASSERT_TRUE(reader.read(*next));
  }
  EXPECT_EQ(step, 4);
}

TEST(Witness, CountsNoConnectionWhoseGreetingIsDamagedAtAnyByte) {
  const std::unique_ptr<Witness> own = make();
  const std::unique_ptr<Crypto> crypto = make_system_crypto();
  const Witness::Card dialler{.id = 3};
  const auto connects = [&](int damaged_step, size_t place) {
    const Descriptor socket = dial_plainly(own->card().port);
    WitnessHandshake handshake(*crypto, witness_secret(kKey, own->card().id), {});
    for (std::optional next = handshake.open(dialler.id, {}); next; next = handshake.reply()) {
      if (next->step == damaged_step) std::as_writable_bytes(std::span(&*next, 1))[place] ^= std::byte{1};
      write_greeting(socket, *next);
      const std::optional<Greeting> answer = read_greeting(socket);
      if (!answer) return false;
      EXPECT_TRUE(handshake.read(*answer));
    }
    return true;
  };
  for (const int step : {0, 2}) {
    for (size_t place = 0; place < sizeof(Greeting); ++place)
      EXPECT_FALSE(connects(step, place)) << step << ' ' << place;
  }
  EXPECT_EQ(own->sight_of(dialler), Sight::none);
  EXPECT_TRUE(connects(-1, 0));
  EXPECT_TRUE(comes_to(*own, dialler, Sight::closed));
}

TEST_F(ProxiedWitness, KeepsFewConnectionsOfStrangersAndStillTakesAPeers) {
  const size_t before = tcp_sockets().size();
  std::vector<Descriptor> strangers(300);
  for (size_t index = 0; index < strangers.size(); ++index) {
    strangers[index] = dial_plainly(other->card().port);
    if (index % 2 == 0) write_greeting(strangers[index], recorded[0]);
  }
  const Descriptor last = dial_plainly(other->card().port);
  write_greeting(last, {});
  EXPECT_FALSE(read_greeting(last));
  EXPECT_TRUE(eventually([&] { return tcp_sockets().size() <= before + strangers.size() + 1 + 64; }));
  const std::unique_ptr<Witness> peer = make();
  peer->watch({other->card(), kLoopback});
  EXPECT_TRUE(comes_to(*peer, other->card(), Sight::connected));
}

TEST(Witness, TakesAnotherPortIfItsOwnIsInUse) {
  const std::unique_ptr<Witness> first = make();
  const std::unique_ptr<Witness> second = make_witness(
      Address::ipv4(0x7f000001, static_cast<uint16_t>(first->card().port)), {}, [] {}, kKey);
  first->watch({second->card(), kLoopback});
  EXPECT_TRUE(comes_to(*first, second->card(), Sight::connected));
}

}  // namespace
}  // namespace taketurns
