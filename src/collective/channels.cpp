#include "collective/channels.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace taketurns::collective {
namespace {

/// This is far longer than a stream takes to open if both its ends are there.
constexpr Duration kHolePunchDelay = std::chrono::milliseconds(200);

bool is_opening(const Stream* stream) { return stream != nullptr && stream->state() == StreamState::opening; }

bool has_never_answered(const Transport& transport, const Address& peer) {
  return std::ranges::any_of(transport.statistics().flows, [&](const FlowStatistics& flow) {
    return flow.peer == peer && flow.activity == FlowActivity::stalled && flow.round_trip == Duration(0);
  });
}

template <class Kind>
Kind* if_working(const std::unique_ptr<Kind>& stream) {
  return stream && stream->state() != StreamState::failed ? stream.get() : nullptr;
}

}  // namespace

Channels::Channels(const Roster& roster, Options options)
    : roster_(roster),
      transport_(roster.transport),
      options_(std::move(options)),
      timer_(transport_, [this] { check_links(); }) {}

std::string Channels::stream_name(Link& link, int from, int to) const {
  if (link.prefix.empty()) {
    link.prefix = roster_.attempt ? fmt::format("{}/{:012x}/{}", roster_.name, *roster_.attempt, options_.kind)
                                  : fmt::format("{}/{}", roster_.name, options_.kind);
  }
  return fmt::format("{}/{}>{}", link.prefix, from, to);
}

StreamOptions Channels::stream_options(int peer) {
  return {
      .timeout = kForever, .on_change = [this, peer] { on_change(peer); }, .slow_heartbeat = !options_.watches_peers};
}

// Either call may close the link, and destroy the stream that has changed.
void Channels::on_change(int peer) {
  options_.on_change(peer);
  const auto entry = links_.find(peer);
  if (options_.watches_peers || entry == links_.end()) return;
  Link& link = entry->second;
  if (!link.sender || link.sender->state() != StreamState::stalled) {
    link.stalled_since.reset();
  } else if (!link.stalled_since) {
    link.stalled_since = transport_.awake();
    timer_.fire_by(*link.stalled_since + roster_.silence);
  }
  if ((link.sender && !if_working(link.sender)) || (link.receiver && !if_working(link.receiver)))
    roster_.on_failed(peer, status(peer).error.value());
}

void Channels::open_sender(int peer, const Address& address) {
  Link& link = links_[peer];
  link.sender =
      transport_.open_sender(address, stream_name(link, roster_.rank, peer), {stream_options(peer), options_.urgent});
  timer_.fire_by(transport_.awake() + kHolePunchDelay);
}

SendStream* Channels::sender(int peer) {
  Link& link = links_[peer];
  if (!link.sender && !link.closed && !closed_) open_sender(peer, roster_.members[peer]);
  return if_working(link.sender);
}

ReceiveStream* Channels::receiver(int peer) {
  Link& link = links_[peer];
  if (!link.receiver && !link.closed && !closed_) {
    ReceiverOptions options{stream_options(peer), options_.window};
    options.prompt_commits = true;
    if (options_.shared_memory_window && transport_.shares_memory_with(roster_.members[peer]))
      options.window = *options_.shared_memory_window;
    link.receiver = transport_.open_receiver(stream_name(link, peer, roster_.rank), options);
    timer_.fire_by(transport_.awake() + kHolePunchDelay);
  }
  return if_working(link.receiver);
}

void Channels::open(int peer) {
  expect(peer);
  sender(peer);
}

void Channels::expect(int peer) {
  if (!std::exchange(links_[peer].may_punch_hole, true)) timer_.fire_by(transport_.awake() + kHolePunchDelay);
  receiver(peer);
}

void Channels::listen(int peer) {
  if (!links_[peer].receiver) links_[peer].may_punch_hole = false;
  receiver(peer);
}

void Channels::check_links() {
  const Time now = transport_.awake();
  std::optional<int> stalled;
  for (auto& [peer, link] : links_) {
    const bool punches = punch_hole(peer, link);
    if (follow_hole_punch(peer, link) || punches) {
      timer_.fire_by(now + kHolePunchDelay);
      if (!options_.watches_peers) roster_.on_slow_to_open(peer);
    }
    if (!link.stalled_since) continue;
    const Time limit = *link.stalled_since + roster_.silence;
    now < limit ? timer_.fire_by(limit) : void(stalled = peer);
  }
  if (stalled) roster_.on_stalled(*stalled, status(*stalled).stall_cause);
}

bool Channels::punch_hole(int peer, Link& link) {
  if (!is_opening(link.receiver.get())) {
    link.own_hole_punch.reset();
    return false;
  }
  if (link.may_punch_hole && !link.own_hole_punch) {
    link.own_hole_punch = transport_.open_sender(roster_.members[peer], stream_name(link, peer, roster_.rank) + "?",
                                                 {{.timeout = kForever}, true});
  }
  return link.may_punch_hole;
}

bool Channels::follow_hole_punch(int peer, Link& link) {
  if (!is_opening(link.sender.get())) {
    link.peer_hole_punch.reset();
    link.unanswered = {};
    return false;
  }
  if (!link.peer_hole_punch)
    link.peer_hole_punch =
        transport_.open_receiver(stream_name(link, roster_.rank, peer) + "?", {{.timeout = kForever}});
  const Address& listed = roster_.members[peer];
  const std::optional<Address> source = link.peer_hole_punch->status().peer;
  // If the listed address had ever answered, the peer might know this stream, and take a new one for a restart.
  if (!link.redirected_to && source && source->host != listed.host && has_never_answered(transport_, listed)) {
    link.redirected_to = source;
    link.sender.reset();
    open_sender(peer, *source);
    for (const Payload& message : link.unanswered) link.sender->send(message);
  }
  return true;
}

void Channels::send(int peer, Payload message) {
  ++links_[peer].sent;
  SendStream* stream = sender(peer);
  if (is_opening(stream)) links_[peer].unanswered.push_back(message);
  if (stream) stream->send(std::move(message));
}

void Channels::post(int peer, std::span<std::byte> buffer) {
  if (ReceiveStream* stream = receiver(peer)) stream->post(buffer);
}

std::optional<Message> Channels::receive(int peer) {
  ReceiveStream* stream = receiver(peer);
  std::optional<Message> message = stream ? stream->receive() : std::nullopt;
  if (message) links_[peer].uncommitted = message->end;
  return message;
}

void Channels::commit(int peer) {
  Link& link = links_[peer];
  if (link.uncommitted && if_working(link.receiver)) link.receiver->commit(*link.uncommitted);
  link.uncommitted.reset();
}

uint64_t Channels::messages_sent(int peer) const {
  const auto link = links_.find(peer);
  return link != links_.end() ? link->second.sent : 0;
}

bool Channels::is_done_with(int peer, uint64_t messages) const {
  const auto link = links_.find(peer);
  if (link == links_.end() || !link->second.sender) return true;
  return link->second.sender->acknowledged().messages >= messages;
}

bool Channels::all_senders(bool (*is_excused)(const SendStream&)) const {
  return std::all_of(links_.begin(), links_.end(), [&](const auto& entry) {
    const SendStream* stream = if_working(entry.second.sender);
    // A peer closes both streams together, but cannot abort one that is still opening.
    const bool peer_closed = entry.second.receiver && !if_working(entry.second.receiver);
    return !stream || peer_closed || is_excused(*stream) || is_done_with_all(entry.first);
  });
}

StreamStatus Channels::status(int peer) {
  const Link& link = links_[peer];
  if (link.receiver && !if_working(link.receiver)) return link.receiver->status();
  return link.sender ? link.sender->status() : StreamStatus{};
}

std::optional<Address> Channels::heard_from(int peer) const {
  const auto link = links_.find(peer);
  return link != links_.end() && link->second.receiver ? link->second.receiver->status().peer : std::nullopt;
}

bool Channels::is_deaf(int peer) {
  const ReceiveStream* stream = receiver(peer);
  return stream != nullptr && stream->sender_is_deaf();
}

bool Channels::hears(int peer) const {
  const auto link = links_.find(peer);
  return link != links_.end() && link->second.receiver && link->second.receiver->state() == StreamState::flowing;
}

bool Channels::refuse_newcomer(int peer, std::string_view reason) {
  std::unique_ptr<ReceiveStream>& stream = links_[peer].receiver;
  if (!stream || if_working(stream) || stream->status().error.value().code() != ErrorCode::peer_restarted) return false;
  stream.reset();  // The newcomer is kept waiting until the stream is opened afresh.
  receiver(peer)->abort(reason);
  return true;
}

void Channels::close(int peer) {
  Link& link = links_[peer];
  if (link.sender) link.sender->abort(roster_.farewell);
  if (link.receiver) link.receiver->abort(roster_.farewell);
  link = {.closed = true};
}

void Channels::close_stalled() {
  for (const auto& [peer, link] : links_) {
    if (link.sender && link.sender->state() == StreamState::stalled) close(peer);
  }
}

void Channels::close_receivers() {
  closed_ = true;
  for (auto& [peer, link] : links_) {
    if (!link.sender || (link.receiver && !if_working(link.receiver))) close(peer);
    if (link.receiver) link.receiver->abort(roster_.farewell);
    link.receiver.reset();
  }
}

void Channels::close_all() {
  for (const auto& [peer, link] : links_) close(peer);
  links_.clear();
  closed_ = true;
}

}  // namespace taketurns::collective
