#include "core/core.h"
#include "platform/event_log.h"
#include "protocol/two_machines.h"
#include "session/flow_monitor.h"

namespace taketurns {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> messages_of(const std::vector<LogEvent>& events, EventKind kind) {
  std::vector<std::string> messages;
  for (const LogEvent& event : events) {
    if (event.kind == kind) messages.push_back(event.message);
  }
  return messages;
}

/// It must outlive the machines, whose streams fail as they are closed.
struct Log {
  std::vector<LogEvent> logged;
};

class Events : public testing::Test, protected Log, protected TwoMachines {
 protected:
  Events() {
    dynamic_cast<Core&>(*a.transport).start_events({.hook = [this](const LogEvent& event) {
      logged.push_back(event);
    }});
  }
  std::vector<std::string> kept(EventKind kind) const { return messages_of(a.transport->events(0), kind); }

  const std::vector<std::byte> burst = std::vector<std::byte>(20'000'000);
};

TEST_F(Events, AHealthyFlowLogsNothing) {
  b.open_sink();
  a.open_sender(b).send({burst});
  bed.run_for(3s);
  EXPECT_THAT(logged, IsEmpty());
  EXPECT_THAT(kept(EventKind::loss), IsEmpty());
  EXPECT_THAT(kept(EventKind::session), ElementsAre(HasSubstr("first session over udp")));
}

TEST_F(Events, ShowACutAndItsEnd) {
  b.open_sink();
  a.open_sender(b).send({burst});
  bed.run_for(50ms);
  cut_both_ways();
  bed.run_for(3s);
  bed.filter = nullptr;
  bed.run_for(2s);
  EXPECT_THAT(messages_of(logged, EventKind::silence),
              ElementsAre(AllOf(HasSubstr(to_string(b.host.address())), HasSubstr("gets no reply")),
                          HasSubstr("is answered after a stall")));
  EXPECT_THAT(messages_of(logged, EventKind::stream),
              ElementsAre(HasSubstr("the receiver is silent"), HasSubstr("flowing after a stall")));
  EXPECT_THAT(logged, Contains(testing::Field(&LogEvent::level, LogLevel::warning)));
  EXPECT_GT(a.transport->statistics().flows.at(0).timeouts, 0);
}

TEST_F(Events, ShowAPeerThatNeverAnswersAndOneThatRestarts) {
  b.restart({{std::byte{2}}});
  a.open_sender(b, kDurable);
  bed.run_for(3s);
  EXPECT_THAT(kept(EventKind::silence), ElementsAre(HasSubstr("no reply to its handshake")));
  for (int life = 0; life < 2; ++life) {
    b.restart();
    b.open_sink(kDurable);
    bed.run_for(3s);
  }
  EXPECT_THAT(messages_of(logged, EventKind::session), ElementsAre(HasSubstr("new session")));
}

TEST_F(Events, ShowLosses) {
  b.open_sink();
  a.open_sender(b).send({burst});
  bed.filter = [count = 0](const sim::Datagram& packet) mutable { return packet.bytes.size() < 1000 || ++count != 20; };
  bed.run_for(1s);
  EXPECT_THAT(kept(EventKind::loss), ElementsAre(HasSubstr("B again")));
}

TEST_F(Events, ShowAReceiverThatTakesNothing) {
  ReceiveStream& receiver = b.open_receiver({.window = Bytes(0)});
  a.open_sender(b).send({burst});
  bed.run_for(1s);
  EXPECT_THAT(kept(EventKind::receiver_limited), ElementsAre(HasSubstr("waits for room")));
  std::vector<std::byte> buffer(burst.size());
  receiver.post(buffer);
  bed.run_for(1s);
  EXPECT_THAT(kept(EventKind::receiver_limited), Contains(HasSubstr("waited")));
}

TEST_F(Events, ShowAFlowThatYieldsToAnother) {
  b.open_sink();
  b.open_sink({}, "other");
  a.open_sender(b).send({burst});
  bed.add_machine().open_sender(b, {}, "other").send({burst});
  bed.run_for(1s);
  EXPECT_THAT(kept(EventKind::yielding),
              AllOf(Contains(HasSubstr("yields to a queue")), Contains(HasSubstr("yielded"))));
}

TEST_F(Events, ShowTheGuardAtWorkBesideAFlowThatFillsTheBuffer) {
  Machine& reno = bed.add_machine();
  reno.policy = Policy::mltcp;
  reno.restart();
  b.open_sink();
  b.open_sink({}, "other");
  SendStream& competitor = reno.open_sender(b, {}, "other");
  for (int count = 0; count < 5; ++count) competitor.send({burst});
  bed.run_for(100ms);
  a.transport->declare_burst(Bytes(2'000'000));
  a.open_sender(b).send({std::span(burst).first(2'000'000)});
  bed.run_for(700ms);
  EXPECT_THAT(kept(EventKind::guard), Contains(HasSubstr("go from yielding to")));
}

TEST_F(Events, StatisticsCountWhatIsReceivedAndEachBurstsTime) {
  b.open_sink();
  a.transport->declare_burst(Bytes(burst.size()));
  a.open_sender(b).send({burst});
  bed.run_for(1s);
  EXPECT_EQ(b.transport->statistics().received, Bytes(burst.size()));
  const BurstStatistics bursts = a.transport->statistics().bursts;
  Histogram expected;
  expected.add(bursts.last_time);
  EXPECT_EQ(bursts.times.counts, expected.counts);
  EXPECT_GT(bursts.times.sum, 160ms);
}

TEST(FlowMonitor, ReportsTheGuardAPolicerAndPaths) {
  Clock clock{Time()};
  EventLog log(clock);
  log.start({});
  FlowMonitor monitor(log, clock);
  FlowStatistics flow{.guard = "yielding", .mtu = Bytes(9000)};
  monitor.observe(flow, true);
  EXPECT_FALSE(monitor.is_due("yielding"));
  EXPECT_TRUE(monitor.is_due("competing"));
  flow = {.silent_paths = 8, .guard = "competing", .policer_rate = Rate::bits_per_second(4e8), .mtu = Bytes(1500)};
  for (int second = 1; second <= 4; ++second) {
    clock.advance(Time(second * 1s));
    flow.slow_paths = second;  // A count that keeps changing is not reported by itself.
    monitor.observe(flow, true);
  }
  EXPECT_THAT(messages_of(log.after(0), EventKind::guard), ElementsAre(HasSubstr("from yielding to competing")));
  EXPECT_THAT(messages_of(log.after(0), EventKind::policer), ElementsAre(HasSubstr("400Mbit")));
  EXPECT_THAT(messages_of(log.after(0), EventKind::paths),
              ElementsAre(HasSubstr("from 9000 to 1500"), HasSubstr("8 as silent")));
}

TEST(EventLog, AFloodNeitherFillsTheLogNorPushesOutItsFirstWarnings) {
  Clock clock{Time()};
  EventLog log(clock);
  int heard = 0;
  log.start({.hook = [&](const LogEvent&) {
    ++heard;
    throw std::runtime_error("a hook's exception is ignored");
  }});
  for (int count = 0; count < 5000; ++count) log.record(LogLevel::warning, EventKind::stream, {}, [] { return "x"; });
  const std::vector<LogEvent> events = log.after(0);
  EXPECT_EQ(heard, 10);
  EXPECT_EQ(events.size(), 10 + EventLog::kRingSize);
  EXPECT_EQ(events.front().number, 1);
  EXPECT_TRUE(std::ranges::is_sorted(events, {}, &LogEvent::number));
  EXPECT_EQ(log.after(4998).size(), 2);

  clock.advance(Time(10s));
  log.record(LogLevel::warning, EventKind::stream, {}, [] { return "x"; });
  EXPECT_EQ(heard, 11);
}

}  // namespace
}  // namespace taketurns
