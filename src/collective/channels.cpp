#include "collective/channels.h"

#include <fmt/format.h>

#include <algorithm>

namespace taketurns::collective {
namespace {

template <class Kind>
Kind* if_working(const std::unique_ptr<Kind>& stream) {
  return stream && stream->state() != StreamState::failed ? stream.get() : nullptr;
}

}  // namespace

StreamOptions Channels::stream_options(int peer) {
  return {.timeout = kForever, .on_change = [this, peer] { options_.on_change(peer); }};
}

SendStream* Channels::sender(int peer) {
  Link& link = links_[peer];
  if (!link.sender && !link.closed && !closed_) {
    link.sender =
        transport_.open_sender(options_.members[peer], fmt::format("{}/{}>{}", options_.name, options_.rank, peer),
                               {stream_options(peer), options_.urgent});
  }
  return if_working(link.sender);
}

ReceiveStream* Channels::receiver(int peer) {
  Link& link = links_[peer];
  if (!link.receiver && !link.closed && !closed_) {
    ReceiverOptions options{stream_options(peer), options_.window};
    options.prompt_commits = true;
    link.receiver = transport_.open_receiver(fmt::format("{}/{}>{}", options_.name, peer, options_.rank), options);
  }
  return if_working(link.receiver);
}

void Channels::open(int peer) {
  receiver(peer);
  sender(peer);
}

void Channels::send(int peer, Payload message) {
  ++links_[peer].sent;
  if (SendStream* stream = sender(peer)) stream->send(std::move(message));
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

bool Channels::delivered(int peer, uint64_t messages) const {
  const auto link = links_.find(peer);
  if (link == links_.end() || !link->second.sender) return true;
  return link->second.sender->acknowledged().messages >= messages;
}

bool Channels::settled() const {
  return std::all_of(links_.begin(), links_.end(), [this](const auto& entry) {
    const SendStream* stream = if_working(entry.second.sender);
    // A peer closes both streams together, but cannot abort one that is still opening.
    const bool peer_closed = entry.second.receiver && !if_working(entry.second.receiver);
    return !stream || peer_closed || stream->state() == StreamState::stalled || all_delivered(entry.first);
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

bool Channels::refuse_newcomer(int peer, std::string_view reason) {
  std::unique_ptr<ReceiveStream>& stream = links_[peer].receiver;
  if (!stream || if_working(stream) || stream->status().error.value().code() != ErrorCode::peer_restarted) return false;
  stream.reset();  // The newcomer is kept waiting until the stream is opened afresh.
  receiver(peer)->abort(reason);
  return true;
}

void Channels::close(int peer) { links_[peer] = {.closed = true}; }

void Channels::close_all() {
  links_.clear();
  closed_ = true;
}

}  // namespace taketurns::collective
