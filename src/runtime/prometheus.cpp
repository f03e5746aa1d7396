#include "taketurns/prometheus.h"

#include <fmt/format.h>

#include <cmath>

namespace taketurns {
namespace {

std::string label(std::string_view name, std::string_view value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char letter : value) {
    if (letter == '\\' || letter == '"' || letter == '\n') text += '\\';
    text += letter == '\n' ? 'n' : letter;
  }
  return text + '"';
}

std::string joined(const std::string& labels, const std::string& more) {
  return labels.empty() || more.empty() ? labels + more : labels + ',' + more;
}

void check_label_name(const std::string& name) {
  constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ_0123456789";
  if (name.empty() || name.find_first_not_of(kLetters) != std::string::npos || std::isdigit(name[0]) != 0 ||
      name.starts_with("__")) {
    throw Error(ErrorCode::invalid_argument, fmt::format("\"{}\" is not a valid Prometheus label name", name));
  }
  for (const std::string_view taken : {"peer", "activity", "stream", "end", "state", "error"}) {
    if (name == taken) throw Error(ErrorCode::invalid_argument, fmt::format("the label \"{}\" is taken", name));
  }
}

class Page {
 public:
  explicit Page(const std::map<std::string, std::string>& labels) {
    for (const auto& [name, value] : labels) {
      check_label_name(name);
      common_labels_ = joined(common_labels_, label(name, value));
    }
  }

  Page& begin(std::string_view name, std::string_view help) {
    name_ = fmt::format("taketurns_{}", name);
    text_ +=
        fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, name.ends_with("_total") ? "counter" : "gauge");
    return *this;
  }

  void add(double value, const std::string& own_labels = "") {
    const std::string labels = joined(common_labels_, own_labels);
    text_ += labels.empty() ? name_ : fmt::format("{}{{{}}}", name_, labels);
    text_ += std::isnan(value) ? " NaN\n" : fmt::format(" {}\n", value);
  }

  const std::string& text() const { return text_; }

 private:
  std::string common_labels_;
  std::string name_;
  std::string text_;
};

double to_number(Bytes size) { return static_cast<double>(size.count()); }

void add_flows(Page& page, const std::vector<FlowStatistics>& flows) {
  using Flow = const FlowStatistics&;
  const auto add_each = [&](std::string_view name, std::string_view help, double (*value)(Flow)) {
    page.begin(name, help);
    for (Flow flow : flows) page.add(value(flow), label("peer", to_string(flow.peer)));
  };
  add_each("flow_rate_bytes_per_second", "The rate that the policy allows now.",
           [](Flow flow) { return flow.rate.bytes_per_second(); });
  add_each("flow_weight", "Weight relative to other senders' flows.", [](Flow flow) { return flow.weight; });
  add_each("flow_queueing_delay_seconds", "Queueing on the way to the peer.",
           [](Flow flow) { return to_seconds(flow.queueing_delay); });
  add_each("flow_round_trip_seconds", "Round-trip time.", [](Flow flow) { return to_seconds(flow.round_trip); });
  add_each("flow_sent_bytes_total", "Payload sent, retransmissions included.",
           [](Flow flow) { return to_number(flow.sent); });
  add_each("flow_retransmitted_bytes_total", "Payload sent again.",
           [](Flow flow) { return to_number(flow.retransmitted); });
  add_each("flow_paths", "Source ports that may carry data now.", [](Flow flow) -> double { return flow.paths; });
  add_each("flow_slow_paths", "Source ports whose paths are longer or slower than the others.",
           [](Flow flow) -> double { return flow.slow_paths; });
  add_each("flow_silent_paths", "Source ports whose packets go unanswered.",
           [](Flow flow) -> double { return flow.silent_paths; });

  page.begin("flow_activity", "1 for what holds the flow back now, else 0.");
  using enum FlowActivity;
  for (Flow flow : flows) {
    for (const FlowActivity activity : {idle, sending, yielding, receiver_limited, stalled}) {
      page.add(flow.activity == activity ? 1 : 0,
               joined(label("peer", to_string(flow.peer)), label("activity", to_string(activity))));
    }
  }
}

void add_streams(Page& page, const std::vector<StreamStatus>& streams, std::string_view end) {
  for (const StreamStatus& stream : streams) {
    page.add(1, fmt::format("{},{},{},{},{}", label("stream", stream.name), label("end", end),
                            label("peer", stream.peer ? to_string(*stream.peer) : ""),
                            label("state", to_string(stream.state)),
                            label("error", stream.error ? to_string(stream.error->code()) : "")));
  }
}

}  // namespace

std::string to_prometheus(const Statistics& statistics, const std::map<std::string, std::string>& labels) {
  Page page(labels);
  add_flows(page, statistics.flows);
  page.begin("stream_state", "1 for each open stream, labelled with its state.");
  add_streams(page, statistics.senders, "sender");
  add_streams(page, statistics.receivers, "receiver");

  const BurstStatistics& bursts = statistics.bursts;
  page.begin("bursts_total", "Bursts completed.").add(static_cast<double>(bursts.completed));
  page.begin("burst_expected_bytes", "Declared or learned size of a burst.").add(to_number(bursts.expected_size));
  page.begin("last_burst_seconds", "Time that the last burst took.").add(to_seconds(bursts.last_time));
  page.begin("last_burst_lost_seconds", "Its time beyond its time alone.").add(to_seconds(bursts.last_time_lost));
  page.begin("burst_lost_seconds_total", "Time lost by all bursts.").add(to_seconds(bursts.total_time_lost));
  page.begin("timer_lateness_seconds", "How late timers have lately run.").add(to_seconds(statistics.timer_lateness));
  page.begin("packets_rejected_total", "Packets malformed, replayed, or sealed with another key.")
      .add(static_cast<double>(statistics.packets_rejected));
  return page.text();
}

}  // namespace taketurns
