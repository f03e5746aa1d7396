#include <cstring>
#include <deque>

#include "c/boundary.h"
#include "taketurns/prometheus.h"

using namespace taketurns;
using namespace taketurns::capi;

namespace {

/// The C structure, with all that it points to.
class Snapshot : public taketurns_statistics {
 public:
  explicit Snapshot(Statistics statistics) : source_(std::move(statistics)) {
    for (const FlowStatistics& flow : source_.flows) {
      flows_.push_back(to_c(flow));
      flow_paths_.push_back({flow.routers, flow.paths, flow.slow_paths, flow.silent_paths});
    }
    for (const std::string& warning : source_.warnings) warnings_.push_back(warning.c_str());
    for (const StreamStatus& stream : source_.senders) senders_.push_back(to_c(stream));
    for (const StreamStatus& stream : source_.receivers) receivers_.push_back(to_c(stream));
    static_cast<taketurns_statistics&>(*this) = {
        .flows = flows_.data(),
        .flow_count = flows_.size(),
        .senders = senders_.data(),
        .sender_count = senders_.size(),
        .receivers = receivers_.data(),
        .receiver_count = receivers_.size(),
        .bursts_completed = source_.bursts.completed,
        .expected_burst_bytes = static_cast<uint64_t>(source_.bursts.expected_size.count()),
        .last_burst_time = to_seconds(source_.bursts.last_time),
        .last_burst_time_lost = to_seconds(source_.bursts.last_time_lost),
        .total_time_lost = to_seconds(source_.bursts.total_time_lost),
        .timer_lateness = to_seconds(source_.timer_lateness),
        .packets_rejected = source_.packets_rejected,
        .flow_paths = flow_paths_.data(),
        .warnings = warnings_.data(),
        .warning_count = warnings_.size(),
    };
  }

  const Statistics& source() const { return source_; }

 private:
  const char* keep(std::string_view text) { return texts_.emplace_back(text).c_str(); }

  taketurns_flow_statistics to_c(const FlowStatistics& flow) {
    return {.peer = keep(to_string(flow.peer)),
            .activity = keep(to_string(flow.activity)),
            .bits_per_second = flow.rate.bits_per_second(),
            .weight = flow.weight,
            .queueing_delay = to_seconds(flow.queueing_delay),
            .round_trip = to_seconds(flow.round_trip),
            .bytes_sent = static_cast<uint64_t>(flow.sent.count()),
            .bytes_retransmitted = static_cast<uint64_t>(flow.retransmitted.count())};
  }

  taketurns_stream_status to_c(const StreamStatus& stream) {
    return {.name = stream.name.c_str(),
            .state = keep(to_string(stream.state)),
            .peer = stream.peer ? keep(to_string(*stream.peer)) : "",
            .error = stream.error ? static_cast<taketurns_result>(stream.error->code()) : TAKETURNS_OK,
            .error_message = stream.error ? stream.error->what() : ""};
  }

  Statistics source_;
  std::deque<std::string> texts_;
  std::vector<taketurns_flow_statistics> flows_;
  std::vector<taketurns_path_statistics> flow_paths_;
  std::vector<const char*> warnings_;
  std::vector<taketurns_stream_status> senders_;
  std::vector<taketurns_stream_status> receivers_;
};

}  // namespace

taketurns_result taketurns_endpoint_statistics(const taketurns_endpoint* endpoint, taketurns_statistics** statistics) {
  return create(statistics, [&] { return new Snapshot(required(endpoint, "endpoint")->endpoint.statistics()); });
}

taketurns_result taketurns_group_endpoint_statistics(const taketurns_group_endpoint* endpoint,
                                                     taketurns_statistics** statistics) {
  return create(statistics, [&] { return new Snapshot(required(endpoint, "endpoint")->endpoint.statistics()); });
}

taketurns_result taketurns_statistics_prometheus(const taketurns_statistics* statistics, const char* const* labels,
                                                 char** text) {
  return create(text, [&] {
    std::map<std::string, std::string> named;
    for (; labels && labels[0]; labels += 2) named[labels[0]] = required(labels[1], "a label's value");
    const Statistics& source = static_cast<const Snapshot*>(required(statistics, "statistics"))->source();
    char* copy = strdup(to_prometheus(source, named).c_str());
    if (copy == nullptr) throw std::bad_alloc();
    return copy;
  });
}

void taketurns_statistics_free(taketurns_statistics* statistics) { delete static_cast<Snapshot*>(statistics); }
