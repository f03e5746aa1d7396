#include <fmt/format.h>

#include <cstring>
#include <deque>
#include <unordered_map>

#include "c/boundary.h"
#include "taketurns/fields.h"
#include "taketurns/prometheus.h"

using namespace taketurns;
using namespace taketurns::capi;

namespace {

/// The C structure, with all that it points to. Programs index the arrays, so their structures cannot grow.
class Snapshot : public taketurns_statistics {
 public:
  explicit Snapshot(Statistics statistics) : source_(std::move(statistics)) {
    for (const Field& field : to_record(source_).fields) add_values(std::string(field.name), field.value);
    for (const FlowStatistics& flow : source_.flows) flows_.push_back(to_c(flow));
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
        .warnings = warnings_.data(),
        .warning_count = warnings_.size(),
        .values = values_.data(),
        .value_count = values_.size(),
    };
  }

  const Statistics& source() const { return source_; }

  const taketurns_statistic* find(std::string_view name) const {
    const auto found = places_.find(name);
    return found != places_.end() ? &values_[found->second] : nullptr;
  }

 private:
  void add_values(const std::string& name, const Value& value) {
    std::visit([&](const auto& content) { add(name, content); }, value.content);
  }
  void add(const std::string& name, const Record& record) {
    for (const Field& field : record.fields) add_values(fmt::format("{}.{}", name, field.name), field.value);
  }
  void add(const std::string& name, const List& list) {
    for (size_t index = 0; index < list.size(); ++index) add_values(fmt::format("{}[{}]", name, index), list[index]);
  }
  void add(const std::string& name, const std::string& text) { add_value({keep(name), keep(text)}); }
  void add(const std::string& name, const Error& error) { add_value({keep(name), keep(error.what())}); }
  void add(const std::string& name, std::monostate) { add_value({keep(name), ""}); }
  void add(const std::string& name, auto number) { add_value({keep(name), nullptr, static_cast<double>(number)}); }

  void add_value(const taketurns_statistic& value) {
    places_.emplace(value.name, values_.size());
    values_.push_back(value);
  }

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
  std::vector<taketurns_statistic> values_;
  std::unordered_map<std::string_view, size_t> places_;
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

const taketurns_statistic* taketurns_statistics_find(const taketurns_statistics* statistics, const char* name) {
  return statistics != nullptr && name != nullptr ? static_cast<const Snapshot*>(statistics)->find(name) : nullptr;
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
