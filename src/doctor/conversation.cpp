#include "doctor/conversation.h"

#include <fmt/format.h>

#include "sockets/socket_address.h"

namespace taketurns::doctor {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRepeatInterval = 30ms;
constexpr Duration kPollInterval = 50ms;
// The last answer may be lost, so the listening end stays this long after a request, unless it hears a Bye.
constexpr Duration kLinger = 2s;

}  // namespace

Intro Conversation::own_intro() { return {link_.network().socket().address().port, allows_load_}; }

void Conversation::introduce() { allows_load_ = ask(own_intro()).allows_load; }

void Conversation::be_introduced(const Incoming& first) {
  listens_ = true;
  if (const auto* intro = std::get_if<Intro>(&first.message)) link_.set_peer_port(intro->listening_port);
  serve(first);
}

bool Conversation::wait(Time deadline, const OnAnswer& on_answer) {
  while (const std::optional<Incoming> incoming = link_.receive(deadline)) {
    if (!incoming->envelope.is_answer) {
      serve(*incoming);
    } else if (on_answer && on_answer(*incoming)) {
      return true;
    }
  }
  return false;
}

Message Conversation::ask(const Message& request) {
  const PacketNumber first = link_.send(request, {.port = port_});
  std::vector<std::pair<PacketNumber, PortIndex>> attempts{{first, port_}};
  Message answer;
  const auto take_answer = [&](const Incoming& incoming) {
    const auto attempt =
        std::ranges::find(attempts, incoming.envelope.request, &std::pair<PacketNumber, PortIndex>::first);
    if (attempt == attempts.end() || incoming.message.index() != request.index()) return false;
    port_ = attempt->second;
    answer = incoming.message;
    return true;
  };
  const Time give_up = now() + kMaxSilence + kPollInterval;  // Link reports a peer that is wholly silent first.
  // The usual port gets every second attempt, since a firewall may pass no other.
  for (int repeat = 1; !wait(now() + kRepeatInterval, take_answer); ++repeat) {
    if (now() > give_up) {
      throw Error(ErrorCode::peer_silent, fmt::format("the doctor at {} is still heard, but has stopped answering. The "
                                                      "way there has been cut",
                                                      to_string(link_.peer())));
    }
    const auto port = static_cast<PortIndex>(repeat % 2 == 0 ? port_ : (port_ + repeat / 2 + 1) % link_.port_count());
    attempts.emplace_back(link_.send(request, {.port = port}), port);
  }
  return answer;
}

void Conversation::serve(const Incoming& request) {
  last_request_ = request.arrived;
  const Message& message = request.message;
  if (const auto* filler = std::get_if<Filler>(&message)) {
    meter_.add(*filler, request);
  } else if (const auto* probe = std::get_if<Probe>(&message)) {
    ++probes_.counts[probe->port];
    // Behind NAT, the peer's listening port has another number here than the one that it stated.
    if (listens_ && probe->port == kListeningPort) link_.set_peer_port(request.from_port);
    link_.answer(request, Echo{to_wire(request.arrived.time_since_epoch()), static_cast<uint8_t>(request.routers),
                               static_cast<uint8_t>(request.dscp)});
  } else if (const auto* intro = std::get_if<Intro>(&message)) {
    allows_load_ = allows_load_ && intro->allows_load;
    link_.answer(request, own_intro());
  } else if (std::holds_alternative<ProbeCounts>(message)) {
    probes_.socket_drops = meter_.socket_drops();
    link_.answer(request, probes_);
  } else if (const auto* tally = std::get_if<Tally>(&message)) {
    link_.answer(request, meter_.tally(tally->spell));
  } else if (const auto* swap = std::get_if<Swap>(&message)) {
    take(*swap);
    link_.answer(request, next_swap());
  } else if (std::holds_alternative<TakeTcp>(message)) {
    link_.answer(request, TakeTcp{allows_load_ && take_tcp()});
  } else if (std::holds_alternative<Bye>(message)) {
    heard_bye_ = true;
  }
}

bool Conversation::take_tcp() try {
  if (!sink_) sink_.emplace(local_address(link_.network().socket().descriptor()), link_.peer());
  return true;
} catch (const Error&) {
  return false;  // Another program has the port, and the peer must not load that one.
}

Swap Conversation::next_swap() const {
  return {static_cast<uint32_t>(peer_text_.size()), static_cast<uint32_t>(own_text_.size()),
          static_cast<uint32_t>(own_delivered_), std::string_view(own_text_).substr(own_delivered_, Swap::kPieceSize)};
}

void Conversation::take(const Swap& swap) {
  own_delivered_ = std::clamp<size_t>(swap.received, own_delivered_, own_text_.size());
  peer_total_ = std::max<size_t>(peer_total_, swap.total);
  if (swap.offset == peer_text_.size()) peer_text_ += swap.piece;
}

std::string Conversation::swap(std::string own) {
  own_text_ = std::move(own);
  while (!has_peer_text()) {
    take(ask(next_swap()));
    if (own_delivered_ == own_text_.size() && peer_total_ == 0) wait(now() + kPollInterval);
  }
  link_.send(Bye{}, {.port = port_});
  return peer_text_;
}

void Conversation::serve_until(const std::function<bool()>& done) {
  while (!done()) wait(now() + kRepeatInterval);
}

std::string Conversation::await_text() {
  serve_until([this] { return has_peer_text(); });
  return peer_text_;
}

void Conversation::offer(std::string own) {
  own_text_ = std::move(own);
  serve_until([this] {
    const bool has_sent_last_piece = own_delivered_ + Swap::kPieceSize >= own_text_.size();
    return heard_bye_ || (has_sent_last_piece && now() - last_request_ > kLinger);
  });
}

}  // namespace taketurns::doctor
