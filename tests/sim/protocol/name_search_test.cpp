// Random outages that are shorter than the timeout, between a sender and a receiver whose name lists other addresses
// too.
#include <fmt/format.h>

#include "base/random.h"
#include "durable/lease.h"
#include "promises/seeds.h"
#include "protocol/named_peer.h"

namespace taketurns {
namespace {

enum class Outage : uint8_t {
  sender_frozen,
  all_cut,
  receiver_frozen,
  both_frozen,
  cut_to_receiver,
  cut_from_receiver
};

class Outages : NamedPeer {
 public:
  explicit Outages(uint64_t seed) : random_(seed) {
    if (random_.chance(0.5)) c_.open_sink({}, "ephemeral");
    open("durable", kDurable);
    if (random_.chance(0.5)) open("ephemeral", {});
    deliver_all("at the start");
  }

  /// It would rightly be offered the stream if the receiver alone were away, so that no longer happens.
  void add_waiting_standby() {
    c_.open_sink(kDurable, "durable");
    has_waiting_standby_ = true;
  }

  void play() {
    for (int round = 0; round < 6 && !testing::Test::HasFailure(); ++round) {
      list_addresses();
      const std::string outage = play_outage();
      bed.run_for(random_.up_to(1500ms));
      // The next outage then meets a search that is under way.
      if (random_.chance(0.3)) play_outage(3s);
      deliver_all(outage);
      if (!testing::Test::HasFailure() && !has_waiting_standby_ && random_.chance(0.2)) restart_receiver();
    }
  }

 private:
  void open(const std::string& name, const StreamOptions& options) {
    sinks_.push_back(&b.open_sink(options, name));
    open_by_name(options, name);
  }

  void restart_receiver() {
    b.host.kill();
    bed.run_for(random_.up_to(12s));
    b.restart();
    senders_.resize(1);
    sinks_ = {&b.open_sink(kDurable, "durable")};
    ASSERT_NE(time_to_deliver(*senders_[0], *sinks_[0], 1min), kForever) << "after a restart";
  }

  void list_addresses() {
    addresses_ = {b.host.address()};
    for (const Address& other : {c_.host.address(), d_.host.address(), c_.host.address().with_port(1)}) {
      if (random_.chance(0.5)) addresses_.insert(addresses_.begin() + random_.below(addresses_.size() + 1), other);
    }
  }

  std::string play_outage(Duration longest = 12s) {
    const Duration length = random_.up_to(longest);
    const auto kind = static_cast<Outage>(random_.below(has_waiting_standby_ ? 2 : 6));
    if (kind == Outage::sender_frozen || kind == Outage::both_frozen) a.host.pause();
    if (kind == Outage::receiver_frozen || kind == Outage::both_frozen) b.host.pause();
    bed.filter = [this, kind](const sim::Datagram& packet) {
      return kind != Outage::all_cut && (kind != Outage::cut_to_receiver || packet.to != b.host.id()) &&
             (kind != Outage::cut_from_receiver || packet.from != b.host.id());
    };
    if (random_.chance(0.3)) lookup_time_ = 5s;
    bed.run_for(length);
    bed.filter = nullptr;
    for (Machine* machine : {&a, &b}) machine->host.resume();
    lookup_time_ = random_.chance(0.2) ? random_.up_to(2s) : Duration(1ms);
    return fmt::format("after {} of outage {}, with {} addresses", to_string(length), fmt::underlying(kind),
                       addresses_.size());
  }

  void deliver_all(const std::string& when) {
    if (random_.chance(0.3)) open(fmt::format("later-{}", ++opened_), {.durable = random_.chance(0.5)});
    for (size_t index = 0; index < senders_.size(); ++index) {
      SendStream& sender = *senders_[index];
      ASSERT_FALSE(sender.status().error) << sender.status().error->what() << ' ' << when;
      ASSERT_NE(time_to_deliver(sender, *sinks_[index], 1min), kForever) << sender.status().name << ' ' << when;
    }
  }

  Random random_;
  int opened_ = 0;
  bool has_waiting_standby_ = false;
  Machine& d_ = bed.add_machine();
  std::vector<const Sink*> sinks_;
};

TEST(NameSearch, NoStreamFailsWhileItsReceiverLives) {
  for (const uint64_t seed : seeds(100)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Outages(seed).play();
    if (HasFailure()) break;
  }
}

TEST(NameSearch, NoStandbyGetsAStreamForAnOutageAtItsSender) {
  for (const uint64_t seed : seeds(100)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Outages outages(seed);
    outages.add_waiting_standby();
    outages.play();
    if (HasFailure()) break;
  }
}

/// Both ends are away while a new pair takes over, and the name lists its receiver among other addresses.
class ReplacedPairByName : NamedPeer {
 public:
  explicit ReplacedPairByName(uint64_t seed) {
    Random random(seed);
    const StreamOptions options{.durable = true, .attempts_folder = "/shared"};
    const Sink& sink = b.open_sink(options);
    SendStream& sender = open_by_name(options);
    if (random.chance(0.5)) {
      b.open_sink({}, "log");
      open_by_name({}, "log");
    }
    bed.run_for(110ms);
    for (const Address& other : {c_.host.address(), bed.add_machine().host.address(), bed.add_machine().host.address(),
                                 c_.host.address().with_port(1)}) {
      if (other == c_.host.address() || random.chance(0.6))
        addresses_.insert(addresses_.begin() + random.below(addresses_.size() + 1), other);
    }
    if (random.chance(0.5)) {
      a.host.pause();
      bed.run_for(4s);
      a.host.resume();
      bed.run_for(random.up_to(4s));
    }
    if (random.chance(0.5)) a.host.pause();
    bed.filter = [this](const sim::Datagram& packet) { return packet.from != a.host.id(); };
    b.host.pause();
    const Sink& standby = c_.open_sink(options);
    EXPECT_NE(time_to_deliver(open_successor(options), standby), kForever);
    bed.run_for(kSuccessorsWait + random.up_to(3s));

    lookup_time_ = random.chance(0.3) ? random.up_to(1500ms) : Duration(1ms);
    bed.filter = nullptr;
    a.host.resume();
    bed.run_for(random.chance(0.5) ? random.up_to(3s) : Duration{});
    b.host.resume();
    EXPECT_TRUE(sender.status().error || time_to_deliver(sender, sink, 25s) == kForever);
    EXPECT_EQ(failure_of(sender), ErrorCode::fenced);
  }
};

TEST(NameSearch, AReplacedPairDeliversNothingIfItSharesAFolderWithItsSuccessors) {
  for (const uint64_t seed : seeds(200)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const ReplacedPairByName history(seed);
    if (HasFailure()) break;
  }
}

}  // namespace
}  // namespace taketurns
