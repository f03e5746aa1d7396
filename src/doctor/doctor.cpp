#include "doctor/doctor.h"

#include "doctor/host_checks.h"
#include "doctor/json.h"
#include "doctor/load_ramp.h"
#include "doctor/packet_checks.h"
#include "doctor/packet_kinds.h"
#include "doctor/route_trace.h"
#include "runtime/short_slice.h"

namespace taketurns::doctor {
namespace {

// Loopback carries larger packets, but a batch must hold several.
constexpr Bytes kJumboFrame{9000};

Direction measure_direction(Conversation& conversation, const Settings& settings) {
  Direction direction;
  const std::vector<WorkingPort> ports = survey_paths(conversation, direction);
  if (ports.empty()) return direction;

  const int routers = std::ranges::max(direction.ports, {}, &Port::routers).routers;
  direction.hops = trace_routes(conversation, settings.ports, routers, direction.round_trip);
  direction.mtu = measure_mtu(conversation, ports);
  if (!direction.mtu) return direction;

  const Bytes packet_size = std::min(direction.mtu->passes, kJumboFrame);
  compare_packet_kinds(conversation, ports, packet_size, settings.ack_dscp, direction);
  if (settings.gso) direction.batches = check_batches(conversation, ports, packet_size);
  if (conversation.allows_load()) {
    direction.load = measure_load(conversation, {.ports = ports,
                                                 .packet_size = packet_size,
                                                 .in_batches = direction.batches && direction.batches->arrive,
                                                 .dscp = settings.ack_dscp});
  }
  return direction;
}

End measure_end(Conversation& conversation, const Settings& settings) {
  return {{settings.queue_budget, settings.nic_rate, settings.mtu, settings.ack_dscp, settings.gso},
          measure_host(conversation),
          measure_direction(conversation, settings)};
}

}  // namespace

// The ends take turns, so that neither disturbs what the other measures.
Measurements measure(const Options& options) {
  if (options.to.value_or(options.local).port == 0) {
    throw Error(ErrorCode::invalid_argument, "the doctors cannot meet at port 0; name another");
  }
  request_short_slice();
  Link link(options.local, options.settings.ports, options.key);
  Conversation conversation(link, options.allows_load);
  Measurements both;
  if (options.to) {
    link.connect(*options.to, options.timeout);
    conversation.introduce();
    both.connecting = measure_end(conversation, options.settings);
    both.listening = end_from_json(conversation.swap(to_json(both.connecting)));
  } else {
    conversation.be_introduced(link.accept(options.timeout, options.on_warning));
    const std::string peer_text = conversation.await_text();
    both.listening = measure_end(conversation, options.settings);
    conversation.offer(to_json(both.listening));
    both.connecting = end_from_json(peer_text);
  }
  return both;
}

}  // namespace taketurns::doctor
