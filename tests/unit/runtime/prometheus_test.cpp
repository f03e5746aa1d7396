#include "taketurns/prometheus.h"

#include "support/throws_error.h"
#include "test_bytes.h"

namespace taketurns {
namespace {

using testing::HasSubstr;

TEST(Prometheus, GivesBaseUnitsAndOneHeaderForEachName) {
  Statistics statistics{.timer_lateness = std::chrono::milliseconds(250), .packets_rejected = 3};
  statistics.flows = {{.peer = loopback(1), .activity = FlowActivity::yielding, .rate = Rate::bits_per_second(800)},
                      {.peer = loopback(2), .sent = Bytes(123'456'789'012), .silent_paths = 8}};
  const std::string text = to_prometheus(statistics);
  EXPECT_THAT(text, HasSubstr("# TYPE taketurns_flow_sent_bytes_total counter\n"
                              "taketurns_flow_sent_bytes_total{peer=\"127.0.0.1:1\"} 0\n"
                              "taketurns_flow_sent_bytes_total{peer=\"127.0.0.1:2\"} 123456789012\n"));
  EXPECT_THAT(text, HasSubstr("\ntaketurns_flow_rate_bytes_per_second{peer=\"127.0.0.1:1\"} 100\n"));
  EXPECT_THAT(text, HasSubstr("\ntaketurns_flow_activity{peer=\"127.0.0.1:1\",activity=\"yielding\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("\ntaketurns_flow_activity{peer=\"127.0.0.1:2\",activity=\"yielding\"} 0\n"));
  EXPECT_THAT(text, HasSubstr("\ntaketurns_flow_silent_paths{peer=\"127.0.0.1:2\"} 8\n"));
  EXPECT_THAT(text, HasSubstr("gauge\ntaketurns_timer_lateness_seconds 0.25\n"));
  EXPECT_THAT(text, HasSubstr("\ntaketurns_packets_rejected_total 3\n"));
  EXPECT_THAT(text, testing::EndsWith("\n"));
}

TEST(Prometheus, TellsApartFlowsToOneAddress) {
  Statistics statistics;
  statistics.flows = {{.peer = loopback(1), .sent = Bytes(5)}, {.peer = loopback(1), .sent = Bytes(7)}};
  EXPECT_THAT(to_prometheus(statistics), HasSubstr("taketurns_flow_sent_bytes_total{peer=\"127.0.0.1:1\"} 5\n"
                                                   "taketurns_flow_sent_bytes_total{peer=\"127.0.0.1:1#2\"} 7\n"));
}

TEST(Prometheus, EscapesBytesThatAreNoText) {
  Statistics statistics;
  statistics.senders = {{.name = "\xff\u00e9\u20ac\U0001f600\xed\xa0\x80\xc0\xaf\xe2\x82"}};
  EXPECT_THAT(to_prometheus(statistics), HasSubstr("stream=\""
                                                   R"(\\xff)"
                                                   "\u00e9\u20ac\U0001f600"
                                                   R"(\\xed\\xa0\\x80\\xc0\\xaf\\xe2\\x82")"));
}

TEST(Prometheus, GivesTheSettingsTheGuardAndWhatStreamsWaitFor) {
  Statistics statistics{.settings = {.policy = Policy::fair, .queue_budget = std::chrono::milliseconds(40)},
                        .received = Bytes(77)};
  statistics.flows = {{.peer = loopback(1), .guard = "competing"}};
  statistics.senders = {{.name = "a", .waiting = {Waiting::For::credit, std::chrono::seconds(2)}}};
  const std::string text = to_prometheus(statistics);
  EXPECT_THAT(text, HasSubstr("\ntaketurns_setting_policy{policy=\"fair\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("\ntaketurns_setting_queue_budget_seconds 0.04\n"));
  EXPECT_THAT(text, HasSubstr("counter\ntaketurns_received_bytes_total 77\n"));
  EXPECT_THAT(text, HasSubstr(R"(taketurns_flow_guard{peer="127.0.0.1:1",guard="competing"} 1)"));
  EXPECT_THAT(text, HasSubstr(R"(taketurns_stream_waiting{stream="a",end="sender",what="credit"} 1)"));
  EXPECT_THAT(text, HasSubstr(R"(taketurns_stream_waiting_seconds{stream="a",end="sender"} 2)"));
}

TEST(Prometheus, LetsTheCallerHaveALabelThatIsAlsoAFieldsName) {
  EXPECT_THAT(to_prometheus({}, {{"policy", "mine"}}),
              HasSubstr(R"(taketurns_setting_policy{policy="mine",taketurns_policy="taketurns"} 1)"));
}

TEST(Prometheus, GivesACumulativeHistogramOfBurstTimes) {
  Statistics statistics;
  for (const int milliseconds : {80, 84, 195, 200'000})
    statistics.bursts.times.add(std::chrono::milliseconds(milliseconds));
  const std::string text = to_prometheus(statistics);
  EXPECT_THAT(text, HasSubstr("# TYPE taketurns_burst_seconds histogram\n"));
  EXPECT_THAT(text, HasSubstr("taketurns_burst_seconds_bucket{le=\"0.06\"} 0\n"
                              "taketurns_burst_seconds_bucket{le=\"0.08\"} 1\n"
                              "taketurns_burst_seconds_bucket{le=\"0.1\"} 2\n"));
  EXPECT_THAT(text, HasSubstr("taketurns_burst_seconds_bucket{le=\"100\"} 3\n"
                              "taketurns_burst_seconds_bucket{le=\"+Inf\"} 4\n"
                              "taketurns_burst_seconds_sum 200.359"));
  EXPECT_THAT(text, HasSubstr("\ntaketurns_burst_seconds_count 4\n"));
}

TEST(Prometheus, EscapesLabelValues) {
  Statistics statistics;
  statistics.receivers = {{.name = "a\"} 1\nb\\", .state = StreamState::failed, .error = Error(ErrorCode::fenced, "")}};
  EXPECT_THAT(to_prometheus(statistics, {{"job", "{é}\n"}}),
              HasSubstr(R"(taketurns_stream_state{job="{é}\n",stream="a\"} 1\nb\\",end="receiver",peer="",)"
                        R"(state="failed",error="fenced"} 1)"));
}

TEST(Prometheus, RefusesLabelNamesThatWouldSpoilThePage) {
  for (const char* name : {"", "9lives", "a-b", "__name__", "peer"}) {
    EXPECT_THAT([&] { to_prometheus({}, {{name, "x"}}); }, throws_error(ErrorCode::invalid_argument, name));
  }
}

}  // namespace
}  // namespace taketurns
