// The one description of each statistic. A new one also needs its type in bindings/python/taketurns/values.py.
#include "taketurns/fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace taketurns {
namespace {

struct AnyMember {
  template <typename Type>
  operator Type() const;
};

template <typename Struct, typename... Members>
constexpr size_t count_members() {
  if constexpr (requires { Struct{Members()..., AnyMember()}; }) {
    return count_members<Struct, Members..., AnyMember>();
  } else {
    return sizeof...(Members);
  }
}

template <typename Struct, typename... Fields>
Record record(std::string_view type, Fields... fields) {
  static_assert(count_members<Struct>() == sizeof...(Fields), "describe each member of the struct, here");
  Record result{type};
  result.fields.reserve(sizeof...(Fields));
  (result.fields.push_back(std::move(fields)), ...);
  return result;
}

Record to_record(const FlowStatistics& flow);
Record to_record(const NicStatistics& nic);
Record to_record(const Histogram& histogram);
Record to_record(const BurstStatistics& bursts);
Record to_record(const Settings& settings);

template <typename Type>
Value value_of(const Type& value) {
  if constexpr (std::is_same_v<Type, Duration>) {
    return {to_seconds(value)};
  } else if constexpr (std::is_same_v<Type, Bytes>) {
    return {value.count()};
  } else if constexpr (std::is_same_v<Type, Rate>) {
    return {value.bits_per_second()};
  } else if constexpr (std::is_same_v<Type, PortRange>) {
    return value.first == 0 ? Value() : Value{fmt::format("{}-{}", value.first, value.last)};
  } else if constexpr (std::is_integral_v<Type> && !std::is_same_v<Type, bool>) {
    return {static_cast<int64_t>(value)};
  } else if constexpr (std::is_enum_v<Type> || std::is_same_v<Type, Address>) {
    return {std::string(to_string(value))};
  } else if constexpr (std::is_convertible_v<Type, std::string_view>) {
    return {std::string(value)};
  } else if constexpr (requires { value.has_value(); }) {
    return value ? value_of(*value) : Value();
  } else if constexpr (std::ranges::range<Type>) {
    List list;
    for (const auto& element : value) list.push_back(value_of(element));
    return {std::move(list)};
  } else if constexpr (requires { to_record(value); }) {
    return {to_record(value)};
  } else {
    return {value};
  }
}

template <typename Type>
Field field(std::string_view name, const Type& value, std::string_view metric = {}, std::string_view help = {}) {
  Field result{name, value_of(value), metric, help, std::is_same_v<Type, Rate> ? 0.125 : 1};
  if constexpr (std::is_same_v<Type, FlowActivity>) {
    using enum FlowActivity;
    for (const Type choice : {idle, sending, yielding, receiver_limited, stalled}) {
      result.choices.push_back(to_string(choice));
    }
  }
  return result;
}

Record to_record(const Waiting& waiting, std::string_view cause_metric, std::string_view time_metric) {
  return record<Waiting>("Waiting",
                         field("what", waiting.what, cause_metric, "What the end waits for, other than the network."),
                         field("time", waiting.time, time_metric, "How long it has waited without progress."));
}

Record to_record(const FlowStatistics& flow) {
  return record<FlowStatistics>(
      "FlowStatistics", field("peer", flow.peer),
      field("activity", flow.activity, "flow_activity", "1 for what holds the flow back now, else 0."),
      field("bits_per_second", flow.rate, "flow_rate_bytes_per_second", "The rate that the policy allows now."),
      field("weight", flow.weight, "flow_weight", "Weight relative to other senders' flows."),
      field("queueing_delay", flow.queueing_delay, "flow_queueing_delay_seconds", "Queueing on the way to the peer."),
      field("round_trip", flow.round_trip, "flow_round_trip_seconds", "Round-trip time."),
      field("bytes_sent", flow.sent, "flow_sent_bytes_total", "Payload sent, retransmissions included."),
      field("bytes_retransmitted", flow.retransmitted, "flow_retransmitted_bytes_total", "Payload sent again."),
      field("routers", flow.routers, "flow_routers", "Routers on the way to the peer, or 0 if unknown."),
      field("paths", flow.paths, "flow_paths", "Source ports that may carry data now."),
      field("slow_paths", flow.slow_paths, "flow_slow_paths",
            "Source ports whose paths are longer or slower than the others."),
      field("silent_paths", flow.silent_paths, "flow_silent_paths", "Source ports whose packets go unanswered."),
      field("transport", flow.transport, "flow_transport", "What carries the flow."),
      field("guard", flow.guard, "flow_guard", "The state of the guard against competing traffic."),
      field("policer_bits_per_second", flow.policer_rate, "flow_policer_bytes_per_second",
            "The limit that a policer on the path imposes, or 0 if none is known."),
      field("nic_bits_per_second", flow.nic_rate, "flow_nic_bytes_per_second",
            "The NIC's rate, as stated or as the interface gives it."),
      field("mtu", flow.mtu, "flow_mtu_bytes", "The largest IP packet that the flow sends now."),
      field("timeouts", flow.timeouts, "flow_timeouts_total", "Times that no ack came for the data in flight."),
      field("rails", flow.rails, "flow_rails", "Pairs of a NIC and an address of the peer that carry the flow."));
}

Record to_record(const NicStatistics& nic) {
  return record<NicStatistics>(
      "NicStatistics", field("name", nic.name), field("address", nic.address),
      field("state", nic.state, "nic_state", "1 for each NIC, labelled with its state."),
      field("bits_per_second", nic.rate, "nic_rate_bytes_per_second", "The rate that the NIC states, or 0."),
      field("bytes_sent", nic.sent, "nic_sent_bytes_total", "IP packets that this endpoint has sent by the NIC."),
      field("bytes_received", nic.received, "nic_received_bytes_total", "IP packets that have come to its addresses."));
}

Record to_record(const Histogram& histogram) {
  std::array<Duration, Histogram::kBounds> bounds{};
  for (size_t bucket = 0; bucket < bounds.size(); ++bucket) bounds[bucket] = Histogram::bound(bucket);
  return {"Histogram", {field("bounds", bounds), field("counts", histogram.counts), field("sum", histogram.sum)}};
}

Record to_record(const BurstStatistics& bursts) {
  return record<BurstStatistics>(
      "BurstStatistics", field("completed", bursts.completed, "bursts_total", "Bursts completed."),
      field("expected_bytes", bursts.expected_size, "burst_expected_bytes", "Declared or learned size of a burst."),
      field("last_time", bursts.last_time, "last_burst_seconds", "Time that the last burst took."),
      field("last_time_lost", bursts.last_time_lost, "last_burst_lost_seconds", "Its time beyond its time alone."),
      field("total_time_lost", bursts.total_time_lost, "burst_lost_seconds_total", "Time lost by all bursts."),
      field("times", bursts.times, "burst_seconds", "The times that bursts took."));
}

Record to_record(const Settings& settings) {
  return record<Settings>(
      "Settings", field("policy", settings.policy, "setting_policy", "How the endpoint shares the network."),
      field("nic_bits_per_second", settings.nic_rate, "setting_nic_bytes_per_second",
            "The stated rate of the NIC, or 0 if the interface is asked."),
      field("mtu", settings.mtu, "setting_mtu_bytes", "The stated MTU, or 0 if the route is asked."),
      field("queue_budget", settings.queue_budget, "setting_queue_budget_seconds",
            "The queueing delay that the fabric's ports are taken to hold."),
      field("paths", settings.paths, "setting_paths", "Source ports that a flow may use, or 0 for the default."),
      field("ack_dscp", settings.ack_dscp, "setting_ack_dscp", "The DSCP of replies."),
      field("ports", settings.ports, "setting_ports", "The UDP ports that the endpoint may choose."),
      field("gso", settings.gso, "setting_gso", "1 if the kernel is handed many datagrams at once."),
      field("shared_memory", settings.shared_memory, "setting_shared_memory",
            "1 if flows within this host use shared memory."),
      field("dscp", settings.dscp, "setting_dscp", "The DSCP of data."),
      field("own_class", settings.own_class, "setting_own_class",
            "1 if that DSCP is stated to have a switch class of its own."));
}

}  // namespace

Record to_record(const StreamStatus& status) {
  return record<StreamStatus>(
      "StreamStatus", field("name", status.name), field("state", status.state), field("peer", status.peer),
      field("error", status.error), field("stall_cause", status.stall_cause),
      field("waiting", to_record(status.waiting, "stream_waiting", "stream_waiting_seconds")),
      field("peer_waiting", to_record(status.peer_waiting, "stream_peer_waiting", "stream_peer_waiting_seconds")));
}

Record to_record(const Statistics& statistics) {
  return record<Statistics>(
      "Statistics", field("flows", statistics.flows), field("senders", statistics.senders),
      field("receivers", statistics.receivers), field("bursts", statistics.bursts),
      field("settings", statistics.settings),
      field("bytes_received", statistics.received, "received_bytes_total", "Payload handed to the application."),
      field("timer_lateness", statistics.timer_lateness, "timer_lateness_seconds", "How late timers have lately run."),
      field("packets_rejected", statistics.packets_rejected, "packets_rejected_total",
            "Packets malformed, replayed, or sealed with another key."),
      field("warnings", statistics.warnings), field("nics", statistics.nics));
}

Record to_record(const LogEvent& event) {
  return record<LogEvent>("Event", field("number", event.number), field("time", event.time.time_since_epoch()),
                          field("level", event.level), field("kind", event.kind), field("peer", event.peer),
                          field("message", event.message));
}

const Value& Record::operator[](std::string_view name) const {
  const auto found = std::ranges::find(fields, name, &Field::name);
  if (found == fields.end()) throw std::out_of_range(fmt::format("{} has no field \"{}\"", type, name));
  return found->value;
}

}  // namespace taketurns
