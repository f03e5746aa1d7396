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
  EXPECT_THAT(text, testing::EndsWith("\ntaketurns_packets_rejected_total 3\n"));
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
