#include "doctor/advice.h"

#include <gmock/gmock.h>

#include "doctor/json.h"
#include "taketurns/error.h"

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Field;
using testing::HasSubstr;

constexpr Rate kLinkRate = Rate::bits_per_second(10e9);

/// A host on a sound fabric of four spines, whose ports hold 8 ms.
End sound_end() {
  End end{.settings = {.queue_budget = 10ms, .ack_dscp = 48},
          .host = {.address = "192.0.2.1",
                   .interface = "eth0",
                   .nic_rate = kLinkRate,
                   .gro = true,
                   .udp_segmentation = true,
                   .receive_buffer = Bytes(32 << 20),
                   .send_buffer = Bytes(32 << 20),
                   .cores = 8,
                   .has_short_slice = true},
          .outbound = {.round_trip = 40us,
                       .jitter = 5us,
                       .hops = {{32, 1}, {32, 4}, {32, 1}},
                       .mtu = Mtu{Bytes(9000), Bytes(9000), Bytes(9000)},
                       .batches = Batches{true, true},
                       .marks = Marks{48},
                       .load = Load{.duration = 250ms,
                                    .sent = kLinkRate * 500ms,
                                    .arrived = kLinkRate * 258ms,
                                    .delivery_rate = kLinkRate,
                                    .queue = 8ms,
                                    .marked_queue = 10us,
                                    .datagrams_per_read = 7}}};
  end.outbound.beside_idle_ports = Load{.queue = 8ms, .marked_queue = 7900us};
  for (int i = 0; i < 32; ++i) end.outbound.ports.push_back({40'000 + 100 * i, 16, 16, 16, 3});
  return end;
}

auto says(Verdict verdict, const std::string& text, const std::string& remedy = "") {
  return AllOf(Field(&Finding::verdict, verdict), Field(&Finding::text, HasSubstr(text)),
               Field(&Finding::remedy, HasSubstr(remedy)));
}

/// Tests spoil the connecting host, or its way to the other.
class Advice : public testing::Test {
 protected:
  Finding on(const std::string& topic) const {
    const std::vector<Section> sections = judge(both);
    for (const Section& section : {sections[0], sections[2]}) {
      const auto found = std::ranges::find(section.findings, topic, &Finding::topic);
      if (found != section.findings.end()) return *found;
    }
    return {.verdict = Verdict::unknown, .text = "absent"};
  }
  void kill_ports(std::initializer_list<int> indexes) {
    for (const int index : indexes) way.ports[index].arrived = way.ports[index].answered = 0;
  }

  Measurements both{sound_end(), sound_end()};
  JobSettings& settings = both.connecting.settings;
  Host& host = both.connecting.host;
  Direction& way = both.connecting.outbound;
  Load& load = *way.load;  // NOLINT(bugprone-unchecked-optional-access)
};

TEST_F(Advice, TellsTheDirectionsApartIfBothHostsHaveOneAddress) {
  const std::vector<Section> sections = judge(both);
  EXPECT_THAT(sections[2].title, HasSubstr("connecting"));
  EXPECT_THAT(sections[3].title, HasSubstr("listening"));
}

TEST_F(Advice, SoundHostsAreAllOk) {
  EXPECT_EQ(count(judge(both), Verdict::ok), 2 * (7 + 9));
  EXPECT_THAT(to_text(judge(both)), testing::EndsWith("To change: 0. Not measured: 0.\n"));
}

TEST_F(Advice, NicThatCannotSplitBatchesIsNoted) {
  host.udp_segmentation.reset();
  EXPECT_THAT(on("GSO"), says(Verdict::note, "eth0 cannot split them", "MTU"));
}

TEST_F(Advice, ModerationIsJudgedByTheBufferOnTheWayIn) {
  host.nic.moderation = Moderation{8us, /*is_adaptive=*/true};
  EXPECT_THAT(on("IRQs"), says(Verdict::ok, "up to 256us"));
  both.listening.outbound.load.reset();
  host.nic_rate = Rate::bits_per_second(200e9);
  EXPECT_THAT(on("IRQs"), says(Verdict::change, "about 100us", "`ethtool -C eth0 adaptive-rx off rx-usecs 12`"));
  host.nic.moderation = Moderation{12us};
  EXPECT_EQ(on("IRQs").verdict, Verdict::ok);
  host.nic.deferred_polling = 200us;
  EXPECT_THAT(on("IRQs"), says(Verdict::change, "up to 200us", "Run `echo 0 > /sys/class/net/eth0/gro_flush"));
  host.nic_rate.reset();
  EXPECT_THAT(on("IRQs"), says(Verdict::note, "buffers of under 800us"));
}

TEST_F(Advice, ReceiveQueuesMustBeChosenByPort) {
  host.nic.hashes_ports = false;
  EXPECT_THAT(on("RSS"), says(Verdict::change, "one receive queue", "rx-flow-hash udp4 sdfn"));
  host.address = "[2001:db8::1]";
  EXPECT_THAT(on("RSS").remedy, HasSubstr("udp6"));
  host.nic.hashes_ports = true;
  EXPECT_EQ(on("RSS").verdict, Verdict::ok);
}

TEST_F(Advice, LimitsOfACloudAndOfConnectionTrackingAreNamed) {
  host.nic.exceeded_limits = {"pps_allowance_exceeded"};
  EXPECT_THAT(on("limits"), says(Verdict::note, "pps_allowance_exceeded", "ethtool -S eth0"));
  host.nic.tracked_connections = 60'000;
  host.nic.max_tracked_connections = 65'536;
  EXPECT_THAT(on("limits"), says(Verdict::change, "60000 of at most 65536", "nf_conntrack_max=240000"));
}

TEST_F(Advice, LossLongBeforeTheBufferIsFullIsNoted) {
  load.drops_from = 7ms;
  EXPECT_EQ(on("drops").text, "absent");
  load.drops_from = 1ms;
  EXPECT_THAT(on("drops"), says(Verdict::note, "from a queue of 1ms"));
}

TEST_F(Advice, ReceiverThatFallsBehindIsNoLimitOnPackets) {
  Load& half = way.half_size_load.emplace(load);
  half.delivery_rate = kLinkRate / 2;
  EXPECT_THAT(on("packets"), says(Verdict::change, "limits packets", "MTU"));
  half.overran_receiver = true;
  EXPECT_EQ(on("packets").text, "absent");
}

TEST_F(Advice, ALimitOnPacketsThatTheDoctorCouldNotReachIsUnknown) {
  Load& half = way.half_size_load.emplace(load);
  half.delivery_rate = kLinkRate / 2;
  half.was_interrupted = true;
  EXPECT_THAT(on("packets"), says(Verdict::unknown, "its core"));
  half = {.duration = 250ms, .sent = load.sent, .arrived = load.sent, .delivery_rate = kLinkRate / 2};
  EXPECT_THAT(on("packets"), says(Verdict::unknown, "its core"));
}

TEST_F(Advice, StatedClassMustKeepDataOutOfTcpsQueueAndGiveItAShare) {
  EXPECT_EQ(on("class").text, "absent");
  settings.own_class = true;
  EXPECT_THAT(on("class"), says(Verdict::unknown, "No load"));
  BesideTcp& trial = way.beside_tcp.emplace();
  EXPECT_THAT(on("class"), says(Verdict::unknown, "No TCP connection"));
  trial = {true, 4ms, 20us, kLinkRate * 0.75};
  EXPECT_THAT(on("class"), says(Verdict::ok, "75%"));
  trial.data_rate = kLinkRate;
  EXPECT_THAT(on("class"), says(Verdict::note, "strict priority"));
  trial.data_rate = kLinkRate / 10;
  EXPECT_THAT(on("class"), says(Verdict::change, "10%", "weight"));
  trial.data_queue = 3ms;
  EXPECT_THAT(on("class"), says(Verdict::change, "share a class", "TAKETURNS_OWN_CLASS=0"));
  trial.plain_queue = trial.data_queue = 10us;
  EXPECT_THAT(on("class"), says(Verdict::unknown, "no queue"));
  trial.data_queue.reset();
  EXPECT_THAT(on("class"), says(Verdict::change, "no packet"));
}

TEST_F(Advice, BuffersMustHoldWhatThePeerHasInFlight) {
  host.receive_buffer = Bytes(4 << 20);
  EXPECT_THAT(on("buffers"), says(Verdict::change, "needs 6.3MB", "sysctl -w net.core.rmem_max=33554432"));
  both.listening.settings.queue_budget = 1ms;
  EXPECT_EQ(on("buffers").verdict, Verdict::ok);
  both.listening.outbound.round_trip = both.connecting.outbound.round_trip = 80ms;
  EXPECT_EQ(on("buffers").verdict, Verdict::ok);
  host.send_buffer = Bytes(212'992);
  EXPECT_THAT(on("buffers"), says(Verdict::change, "213KB to send from", "net.core.wmem_max=33554432"));
}

TEST_F(Advice, SilentPortsBesideHeavyLossAreNotBlamedOnAPathOrAFirewall) {
  kill_ports({3, 9, 20});
  EXPECT_THAT(on("ports"), says(Verdict::change, "ECMP"));
  for (Port& port : way.ports) port.arrived = port.answered = std::min(port.answered, 2);
  EXPECT_THAT(on("ports"), says(Verdict::change, "3 of 32 source ports get no answer", "rate limit"));
  for (size_t index = 1; index < way.ports.size(); ++index) way.ports[index].answered = 0;
  EXPECT_THAT(on("ports"), says(Verdict::change, "31 of 32 source ports get no answer", "rate limit"));
}

TEST_F(Advice, SilentPortsBesideHeavyLossOfAnswersAreNotBlamedOnAPath) {
  kill_ports({3, 9, 20});
  for (Port& port : way.ports) port.answered = std::min(port.answered, 2);
  EXPECT_THAT(on("ports"), says(Verdict::change, "3 of 32 source ports get no answer", "rate limit"));
}

TEST_F(Advice, Gso) {
  host.udp_segmentation = false;
  EXPECT_THAT(on("GSO"), says(Verdict::note, "kernel splits", "ethtool -K eth0 tx-udp-segmentation on"));
  way.batches = Batches{.accepted = true};
  EXPECT_THAT(on("GSO"), says(Verdict::change, "vanish", "TAKETURNS_GSO=0"));
  way.batches = Batches{.arrive = true};
  EXPECT_THAT(on("GSO"), says(Verdict::change, "refuses", "ethtool -K eth0 tx on"));
  way.batches.reset();
  EXPECT_EQ(on("GSO").verdict, Verdict::unknown);
  settings.gso = false;
  EXPECT_EQ(on("GSO").verdict, Verdict::note);
}

TEST_F(Advice, GroIsJudgedByTheLoadThatCameIn) {
  load.datagrams_per_read = 1;
  EXPECT_EQ(on("GRO").verdict, Verdict::ok);
  both.listening.outbound.load = load;
  EXPECT_EQ(on("GRO").verdict, Verdict::unknown);
  host.gro = false;
  EXPECT_THAT(on("GRO"), says(Verdict::change, "does not merge", "ethtool -K eth0 gro on"));
  host.nic_rate.reset();
  EXPECT_EQ(on("GRO").verdict, Verdict::note);
}

TEST_F(Advice, QuotaMattersOnlyBelowTheCores) {
  host.cpu_quota = 8;
  EXPECT_EQ(on("CPU").verdict, Verdict::ok);
  host.cpu_quota = 2.5;
  EXPECT_THAT(on("CPU"), says(Verdict::change, "quota of 2.5", "cpu.max"));
}

TEST_F(Advice, AbsencesAreCoveredUntilTheyTakeATenthOfTheTime) {
  host.timing.late_fraction = 0.02;
  EXPECT_THAT(on("timing"), says(Verdict::note, "sending ahead"));
  host.timing = {.longest_absence = 6ms, .absent_fraction = 0.5};
  EXPECT_THAT(on("timing"), says(Verdict::change, "50.0% of the time, and for 6ms", "chrt -f -p 1"));
  host.has_short_slice = false;
  EXPECT_THAT(on("timing").remedy, HasSubstr("Linux 6.12"));
}

TEST_F(Advice, ScatteredDeadPortsAreAPath) {
  kill_ports({3, 9, 20});
  way.ports[9].arrived = 16;
  EXPECT_THAT(on("ports"),
              says(Verdict::change, "2 on the way there, and 1 on the way back. They are 40300, 40900, 42000"));
  EXPECT_THAT(on("ports").text, HasSubstr("ECMP"));
  EXPECT_EQ(on("loss").verdict, Verdict::ok);
}

TEST_F(Advice, DeadPortsAroundARangeAreAFirewall) {
  kill_ports({1, 31});
  EXPECT_THAT(on("ports").text, HasSubstr("ECMP"));
  kill_ports({30});
  EXPECT_THAT(on("ports"), says(Verdict::change, "firewall", "TAKETURNS_PORTS=40200-42900"));
}

TEST_F(Advice, NothingIsJudgedOfADirectionThatIsBlocked) {
  for (int i = 1; i < 32; ++i) kill_ports({i});
  EXPECT_THAT(on("ports"), says(Verdict::change, "Only the listening port, 40000"));
  kill_ports({0});
  EXPECT_THAT(judge(both)[2].findings, testing::ElementsAre(says(Verdict::change, "No source port")));
}

TEST_F(Advice, PathsAreCountedByRoutersOrByDelay) {
  EXPECT_THAT(on("paths"), says(Verdict::ok, "at least 4"));
  way.hops[1].routers = 1;
  EXPECT_THAT(on("paths"), says(Verdict::note, "same 3 routers", "fib_multipath_hash_policy=1"));
  way.hops[2].routers = 4;
  EXPECT_EQ(on("paths").verdict, Verdict::unknown);
  way.hops = {{32, 1}, {2, 1}, {32, 1}};
  way.ports[4].extra_delay = 60us;
  EXPECT_THAT(on("paths"), says(Verdict::unknown, "do not settle it"));
  way.ports[5].extra_delay = 2ms;
  way.ports[6].routers = 5;
  EXPECT_THAT(on("paths"),
              says(Verdict::ok, "3 different paths. They cross 3 to 5 routers, and the slowest takes 2ms"));
  way.jitter = 3ms;
  EXPECT_THAT(on("paths").text, HasSubstr("at least 2"));
}

TEST_F(Advice, HeavyLossHidesTheRate) {
  way.ports[0].arrived = 15;
  EXPECT_EQ(on("loss").verdict, Verdict::note);
  for (int i = 0; i < 5; ++i) way.ports[i].arrived = 15;
  EXPECT_EQ(on("loss").verdict, Verdict::change);
  way.dropped_by_socket = 5;
  EXPECT_EQ(on("loss").verdict, Verdict::ok);
  way.dropped_by_socket = 0;
  for (Port& port : way.ports) port.arrived = 14;
  EXPECT_THAT(on("loss"), says(Verdict::change, "64 of 512"));
  EXPECT_THAT(on("rate"), says(Verdict::unknown, "loses too much"));
}

TEST_F(Advice, JitterIsStatedAndNeedsNoChange) {
  way.jitter = 3ms;
  EXPECT_THAT(on("delay"), says(Verdict::ok, "varies by 3ms"));
}

TEST_F(Advice, JobsShareAQueueIfIdlePortsWaitInIt) {
  EXPECT_THAT(on("sharing"), says(Verdict::ok, "share one queue"));
  way.beside_idle_ports = Load{.queue = 8ms, .marked_queue = 1ms};
  EXPECT_THAT(on("sharing"), says(Verdict::note, "separate queues", "one FIFO"));
  way.jitter = 3ms;
  EXPECT_EQ(on("sharing").verdict, Verdict::unknown);
  way.jitter = {};
  way.beside_idle_ports.reset();
  EXPECT_EQ(on("sharing").verdict, Verdict::unknown);
}

TEST_F(Advice, BlackHoleNeedsAChangeUntilTheMtuIsSet) {
  way.mtu = Mtu{Bytes(9000), Bytes(1500), Bytes(1500)};
  EXPECT_THAT(on("MTU"), says(Verdict::note, "ICMP reports"));
  way.mtu = Mtu{Bytes(9000), Bytes(9000), Bytes(1450), 7};
  EXPECT_THAT(on("MTU"), says(Verdict::change, "from 7 of 32", "ip link set eth0 mtu 1450"));
  settings.mtu = Bytes(1500);
  EXPECT_EQ(on("MTU").verdict, Verdict::change);
  settings.mtu = Bytes(1450);
  EXPECT_EQ(on("MTU").verdict, Verdict::ok);
  way.mtu.reset();
  EXPECT_EQ(on("MTU").verdict, Verdict::unknown);
}

TEST_F(Advice, Dscp) {
  EXPECT_THAT(on("DSCP"), says(Verdict::ok, "overtakes"));
  load.marked_queue = 7ms;
  EXPECT_THAT(on("DSCP"), says(Verdict::note, "no priority", "higher class"));
  way.marks = Marks{8};
  EXPECT_THAT(on("DSCP"), says(Verdict::change, "arrives as 8", "trust DSCP 48"));
  way.marks = Marks{};
  EXPECT_THAT(on("DSCP"), says(Verdict::change, "dropped", "TAKETURNS_ACK_DSCP=0"));
  settings.ack_dscp = 0;
  EXPECT_EQ(on("DSCP").verdict, Verdict::note);
}

TEST_F(Advice, OnlyAStatedRateBelowThePathsNeedsAChange) {
  host.nic_rate = Rate::bits_per_second(100e9);
  EXPECT_THAT(on("rate"), says(Verdict::ok, "carries 10Gbit."));
  host.nic_rate.reset();
  EXPECT_THAT(on("rate"), says(Verdict::ok, "carries 10Gbit."));
  host.nic_rate = Rate::bits_per_second(1e9);
  EXPECT_THAT(on("rate"), says(Verdict::change, "the NIC states 1Gbit", "TAKETURNS_NIC_RATE=10Gbit"));
  settings.nic_rate = kLinkRate * 1.1;
  EXPECT_EQ(on("rate").verdict, Verdict::ok);
  settings.nic_rate = kLinkRate / 2;
  EXPECT_THAT(on("rate"), says(Verdict::change, "idle"));
}

TEST_F(Advice, TheDoctorsOwnLimitIsNotThePaths) {
  host.nic_rate = Rate::bits_per_second(100e9);
  load.overran_receiver = true;
  EXPECT_THAT(on("rate"), says(Verdict::unknown, "receiving thread"));
  load = {.duration = 250ms, .sent = load.sent, .arrived = load.sent, .delivery_rate = kLinkRate};
  EXPECT_THAT(on("rate"), says(Verdict::unknown, "sending thread"));
  EXPECT_EQ(on("queue").verdict, Verdict::unknown);
}

TEST_F(Advice, ALoadThatWasInterruptedGivesNoRate) {
  load.was_interrupted = true;
  load.delivery_rate = kLinkRate / 400;
  EXPECT_THAT(on("rate"), says(Verdict::unknown, "losing its core"));
}

TEST_F(Advice, ALowerBoundShowsThatTheStatedRateIsTooLow) {
  load = {.duration = 250ms, .sent = load.sent, .arrived = load.sent, .delivery_rate = kLinkRate};
  settings.nic_rate = kLinkRate / 1.2;
  EXPECT_EQ(on("rate").verdict, Verdict::unknown);
  settings.nic_rate = kLinkRate / 100;
  EXPECT_THAT(on("rate"), says(Verdict::change, "at least 10Gbit", "TAKETURNS_NIC_RATE=10Gbit"));
}

TEST_F(Advice, EachKindOfPacketIsComparedWithPlainOnes) {
  way.kinds = PacketKinds{.sent = 2000, .full_lost = 400};
  EXPECT_THAT(on("loss"), says(Verdict::change, "Of 2000 full packets, they lost 400"));
  EXPECT_THAT(on("rate"), says(Verdict::unknown, "loses too much"));
  way.kinds = PacketKinds{.sent = 2000, .marked_lost = 10};
  EXPECT_THAT(on("DSCP"), says(Verdict::change, "dropped (10 of 2000)"));
  way.kinds = PacketKinds{.sent = 2000, .plain_lost = 80, .full_lost = 95, .marked_lost = 100};
  EXPECT_EQ(on("DSCP").verdict, Verdict::ok);
  EXPECT_EQ(on("loss").verdict, Verdict::ok) << "that many were lost on the way back";
}

TEST_F(Advice, OfFewFullPacketsFewLossesCount) {
  way.kinds = PacketKinds{.sent = 100, .full_lost = 2};
  EXPECT_THAT(on("loss"), says(Verdict::change, "Of 100 full packets, they lost 2"));
  way.kinds = PacketKinds{.sent = 100, .marked_lost = 2};
  EXPECT_EQ(on("DSCP").verdict, Verdict::ok) << "any loss may hit two marked packets";
  way.kinds = PacketKinds{.sent = 100, .full_lost = 1};
  EXPECT_EQ(on("loss").verdict, Verdict::note);
  way.kinds = PacketKinds{.sent = 2000, .full_lost = 3};
  EXPECT_EQ(on("loss").verdict, Verdict::note);
}

TEST_F(Advice, TheDscpIsNotBlamedForLossThatTheProbesMetToo) {
  way.kinds = PacketKinds{.sent = 180, .marked_lost = 5};
  EXPECT_EQ(on("DSCP").verdict, Verdict::change);
  for (size_t index = 0; index < 4; ++index) way.ports[index].arrived = way.ports[index].answered = 15;
  EXPECT_EQ(on("DSCP").verdict, Verdict::ok);
}

TEST_F(Advice, NoBufferCallsForASetting) {
  load.queue = 5ms;
  EXPECT_THAT(on("queue"), says(Verdict::ok, "queues 5ms, or 6.25MB"));
  load.queue = 1ms;
  EXPECT_THAT(on("queue"), says(Verdict::ok, "queues 1ms"));
  EXPECT_THAT(to_text(judge(both)), testing::Not(testing::ContainsRegex("budget|BUDGET")));
}

TEST_F(Advice, NoBufferIsGuessed) {
  load.held_by_sender = Bytes(9'000'000);
  EXPECT_THAT(on("queue"), says(Verdict::unknown, "sending host"));
  load.held_by_sender = Bytes();
  load.queue = 20us;
  EXPECT_THAT(on("queue"), says(Verdict::unknown, "policer"));
  load.queue = 200ms;
  load.arrived = load.sent;
  EXPECT_THAT(on("queue"), says(Verdict::ok, "at least 200ms"));
  settings.queue_budget = 1s;
  EXPECT_THAT(on("queue"), says(Verdict::ok, "at least 200ms"));
}

TEST_F(Advice, TextKeepsEachCommandOnOneLine) {
  host.receive_buffer = Bytes(212'992);
  EXPECT_THAT(to_text(judge(both)),
              AllOf(HasSubstr("  CHANGE   buffers   A socket gets 213KB"), HasSubstr("To change: 1."),
                    HasSubstr("`sysctl -w net.core.rmem_max=33554432 net.core.wmem_max=33554432`")));
}

TEST_F(Advice, MeasurementsSurviveJson) {
  way.batches.reset();
  const Measurements copy{end_from_json(to_json(both.connecting)), end_from_json(to_json(both.listening))};
  EXPECT_EQ(to_json(copy, judge(copy)), to_json(both, judge(both)));
  EXPECT_THROW(end_from_json(R"({"settings": 1})"), Error);
}

}  // namespace
}  // namespace taketurns::doctor
