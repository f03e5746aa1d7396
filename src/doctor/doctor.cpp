#include "doctor/doctor.h"

#include "doctor/host_checks.h"
#include "doctor/json.h"
#include "doctor/load_ramp.h"
#include "doctor/packet_checks.h"
#include "doctor/packet_kinds.h"
#include "doctor/route_trace.h"
#include "os/short_slice.h"
#include "sockets/socket_address.h"

namespace taketurns::doctor {
namespace {

// Loopback carries larger packets, but a batch must hold several.
constexpr Bytes kJumboFrame{9000};
constexpr Duration kTurnOfAnAddress = std::chrono::seconds(2);

std::unique_ptr<Link> connect_to(const Address& to, Duration timeout, const Options& options) {
  const Address local =
      options.interface.empty() ? Address::ipv4(0, 0) : interface_address_toward(options.interface, to);
  auto link = std::make_unique<Link>(local, options.settings.ports, options.key);
  link->connect(to, timeout);
  return link;
}

/// Gives each address a turn, until the timeout. One that fails at once, as without a route, gets no more.
std::unique_ptr<Link> connect(const Options& options) {
  if (options.to.size() == 1) return connect_to(options.to.front(), options.timeout, options);
  const Duration turn = std::min<Duration>(kTurnOfAnAddress, options.timeout / std::ssize(options.to));
  const Time began = std::chrono::steady_clock::now();
  std::vector<std::optional<Error>> causes(options.to.size());
  const auto may_answer = [](const std::optional<Error>& cause) {
    return !cause || cause->code() == ErrorCode::peer_silent;
  };
  for (size_t index = 0; std::ranges::any_of(causes, may_answer); index = (index + 1) % causes.size()) {
    if (causes[index] && std::chrono::steady_clock::now() - began >= options.timeout) break;
    try {
      if (may_answer(causes[index])) return connect_to(options.to[index], turn, options);
    } catch (const Error& error) {
      if (error.code() != ErrorCode::peer_silent && error.code() != ErrorCode::system) throw;
      causes[index] = error;
    }
  }
  std::string text = "none of the name's addresses answered in its turns:";
  for (const std::optional<Error>& cause : causes) text += std::string("\n  ") + cause.value().what();
  if (std::ranges::any_of(causes, may_answer)) throw KeyInDoubt(text);
  throw Error(ErrorCode::system, text);
}

Direction measure_direction(Conversation& conversation, const Settings& settings) {
  Direction direction;
  std::vector<WorkingPort> ports = survey_paths(conversation, direction);
  if (ports.empty()) return direction;

  const int routers = std::ranges::max(direction.ports, {}, &Port::routers).routers;
  direction.hops = trace_routes(conversation, settings.ports, routers, direction.round_trip);
  // If no packet of the data's class passes, plain ones still show what else is wrong.
  std::vector<WorkingPort> marked = ports_that_pass(conversation, ports, settings.dscp);
  direction.ports_without_class = static_cast<int>(ports.size() - marked.size());
  if (!marked.empty()) ports = std::move(marked);
  direction.mtu = measure_mtu(conversation, ports);
  if (!direction.mtu) return direction;

  const Bytes packet_size = std::min(direction.mtu->passes, kJumboFrame);
  compare_packet_kinds(conversation, ports, packet_size, settings.ack_dscp, direction);
  if (settings.gso) direction.batches = check_batches(conversation, ports, packet_size);
  if (conversation.allows_load()) {
    const LoadShape shape{.ports = ports,
                          .packet_size = packet_size,
                          .in_batches = direction.batches && direction.batches->arrive,
                          .port_range = settings.ports,
                          .mark = settings.ack_dscp != 0 ? std::optional(settings.ack_dscp) : std::nullopt};
    measure_loads(conversation, shape, settings.own_class && ports.front().dscp != 0, direction);
  }
  return direction;
}

End measure_end(Conversation& conversation, const Settings& settings) {
  return {{settings.queue_budget, settings.nic_rate, settings.mtu, settings.ack_dscp, settings.gso, settings.dscp,
           settings.own_class},
          measure_host(conversation),
          measure_direction(conversation, settings)};
}

}  // namespace

// The ends take turns, so that neither disturbs what the other measures.
Measurements measure(const Options& options) {
  if ((options.to.empty() ? options.listen : options.to.front()).port == 0) {
    throw Error(ErrorCode::invalid_argument, "the doctors cannot meet at port 0; name another");
  }
  request_short_slice();
  const std::unique_ptr<Link> link = options.to.empty()
                                         ? std::make_unique<Link>(options.listen, options.settings.ports, options.key)
                                         : connect(options);
  Conversation conversation(*link, options.allows_load);
  Measurements both;
  if (!options.to.empty()) {
    conversation.introduce();
    both.connecting = measure_end(conversation, options.settings);
    both.listening = end_from_json(conversation.swap(to_json(both.connecting)));
  } else {
    conversation.be_introduced(link->accept(options.timeout, options.on_warning));
    const std::string peer_text = conversation.await_text();
    both.listening = measure_end(conversation, options.settings);
    conversation.offer(to_json(both.listening));
    both.connecting = end_from_json(peer_text);
  }
  return both;
}

}  // namespace taketurns::doctor
