#include "membership/channels.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace taketurns::collective {
namespace {

/// This is far longer than a stream takes to open if both its ends are there.
constexpr Duration kInvitationInterval = std::chrono::milliseconds(200);
/// A stream that cannot open yet is tried again after this time, which then doubles.
constexpr Duration kFirstRetry = std::chrono::microseconds(250);
/// A sender that has not opened is closed with this reason if the receiver should wait for another.
constexpr std::string_view kWithdrawn = "it has withdrawn its offer";

bool is_opening(const Stream* stream) { return stream != nullptr && stream->state() == StreamState::opening; }

bool is_stalled(const Stream* stream) { return stream != nullptr && stream->state() == StreamState::stalled; }

bool has_met_a_restart(const Stream* stream) {
  return stream != nullptr && stream->state() == StreamState::failed &&
         stream->status().error.value().code() == ErrorCode::peer_restarted;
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
      timer_(transport_, [this] { check_links(); }),
      retry_timer_(transport_, [this] { open_deferred(); }) {}

std::string Channels::stream_name(Link& link, int from, int to) const {
  if (link.prefix.empty()) {
    link.is_from_the_join = !roster_.attempt;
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
  if (const auto opened = links_.find(peer); opened != links_.end()) {
    follow_opening(peer, opened->second);
    if (opened->second.awaits_meeting && has_met(peer)) close_receiver(peer, opened->second);
  }
  options_.on_change(peer);
  const auto entry = links_.find(peer);
  if (entry == links_.end()) return;
  Link& link = entry->second;
  if (is_stalled(link.receiver.get())) timer_.fire_by(transport_.awake() + kInvitationInterval);
  if (options_.watches_peers || !is_stalled(link.sender.get())) {
    link.stalled_since.reset();
  } else if (!link.stalled_since) {
    link.stalled_since = transport_.awake();
    timer_.fire_by(*link.stalled_since + roster_.silence);
  }
  if ((link.sender && !if_working(link.sender)) || (link.receiver && !if_working(link.receiver)))
    report_failure(peer, link);
}

// The abort of a sender that has been opened again can reach this rank too, if it answers at both addresses.
void Channels::follow_opening(int peer, Link& link) {
  if (link.sender && !is_opening(link.sender.get()) && !link.unanswered.empty()) {
    link.unanswered = {};
    roster_.directory.settle(peer);
  }
  if (!link.receiver || if_working(link.receiver) || link.has_received) return;
  if (!std::string_view(link.receiver->status().error.value().what()).ends_with(kWithdrawn)) return;
  link.receiver.reset();
  const std::vector<std::span<std::byte>> posted = std::exchange(link.posted, {});
  for (const std::span<std::byte> buffer : posted) post(peer, buffer);
  receiver(peer);
}

// Each report may close the link.
void Channels::report_failure(int peer, const Link& link) {
  const bool is_replaced = has_met_a_restart(link.sender.get());
  const bool is_claimed = has_met_a_restart(link.receiver.get());
  const std::optional<Error> error = status(peer).error;
  if (error && error->code() != ErrorCode::peer_restarted && !options_.watches_peers) roster_.on_failed(peer, *error);
  if (is_replaced) roster_.on_replaced(peer);
  if (is_claimed) roster_.on_claimed(peer);
}

void Channels::open_sender(int peer, const Address& address) {
  Link& link = links_[peer];
  link.dialled = address;
  link.sender = transport_.open_sender(link.dialled, stream_name(link, roster_.rank, peer),
                                       {stream_options(peer), options_.urgent});
  for (const Payload& message : link.unanswered) link.sender->send(message);
}

SendStream* Channels::sender(int peer) {
  Link& link = links_[peer];
  if (!link.sender && may_open(link)) {
    link.wants_sender = true;
    const std::optional<Address> address = roster_.directory.dialled(peer);
    address && !roster_.is_held() ? open_sender(peer, *address) : defer();
    timer_.fire_by(transport_.awake() + kInvitationInterval);
  }
  return if_working(link.sender);
}

ReceiveStream* Channels::receiver(int peer) {
  Link& link = links_[peer];
  if (!link.receiver && may_open(link)) {
    link.wants_receiver = true;
    timer_.fire_by(transport_.awake() + kInvitationInterval);
    if (roster_.is_held()) {
      defer();
      return nullptr;
    }
    ReceiverOptions options{stream_options(peer), options_.window};
    options.prompt_commits = true;
    const std::optional<Address> address = roster_.directory.listed(peer);
    if (options_.shared_memory_window && address && transport_.shares_memory_with(*address))
      options.window = *options_.shared_memory_window;
    link.receiver = transport_.open_receiver(stream_name(link, peer, roster_.rank), options);
  }
  return if_working(link.receiver);
}

void Channels::defer() {
  retry_interval_ = std::max(retry_interval_, kFirstRetry);
  retry_timer_.fire_by(transport_.awake() + retry_interval_);
}

void Channels::open_deferred() {
  retry_interval_ = std::min(2 * retry_interval_, kInvitationInterval);
  for (const auto& [peer, link] : links_) {
    if (link.wants_sender) sender(peer);
    if (link.wants_receiver) receiver(peer);
  }
}

void Channels::open(int peer) {
  sender(peer);
  if (!std::exchange(links_[peer].is_awaited, true)) timer_.fire_by(transport_.awake() + kInvitationInterval);
  receiver(peer);
}

void Channels::listen(int peer) {
  if (!links_[peer].receiver) links_[peer].is_awaited = false;
  receiver(peer);
}

void Channels::invite_unawaited(int peer) {
  Link& link = links_[peer];
  if (link.is_awaited || !is_opening(link.receiver.get())) return;
  if (const std::optional<Address> address = roster_.directory.dialled(peer))
    transport_.invite(*address, stream_name(link, peer, roster_.rank));
}

void Channels::check_links() {
  const Time now = transport_.awake();
  std::optional<int> stalled;
  for (auto& [peer, link] : links_) {
    const bool invites = invite(peer, link);
    const bool is_slow = link.sender ? is_opening(link.sender.get()) : link.wants_sender;
    if (is_slow || invites) timer_.fire_by(now + kInvitationInterval);
    if (is_slow && link.sender) redirect(peer, link);
    if (is_slow) roster_.on_slow_to_open(peer);
    if (!link.stalled_since) continue;
    const Time limit = *link.stalled_since + roster_.silence;
    now < limit ? timer_.fire_by(limit) : void(stalled = peer);
  }
  if (stalled) roster_.on_stalled(*stalled, status(*stalled).stall_cause);
}

// A stalled stream is not named, or a rank of an earlier attempt could draw a later one's stream to itself.
bool Channels::invite(int peer, Link& link) {
  const bool names_stream = link.is_awaited && is_opening(link.receiver.get());
  if (!names_stream && !is_stalled(link.receiver.get())) return false;
  if (const std::optional<Address> address = roster_.directory.dialled(peer))
    transport_.invite(*address, names_stream ? stream_name(link, peer, roster_.rank) : "");
  return true;
}

void Channels::redirect(int peer, Link& link) {
  Directory& directory = roster_.directory;
  if (const std::optional<Address> found = link.sender->misdirection()) directory.divert(peer, *found);
  if (directory.is_named(peer)) directory.review(peer, roster_.is_silent(peer));
  const Address address = directory.dialled(peer).value();
  if (address == link.dialled) return;
  link.sender->abort(kWithdrawn);
  link.sender.reset();
  open_sender(peer, address);
}

void Channels::send(int peer, Payload message) {
  SendStream* stream = sender(peer);
  Link& link = links_[peer];
  ++link.sent;
  if (link.sender ? is_opening(stream) : link.wants_sender) link.unanswered.push_back(message);
  if (stream) stream->send(std::move(message));
}

void Channels::post(int peer, std::span<std::byte> buffer) {
  ReceiveStream* stream = receiver(peer);
  if (Link& link = links_[peer]; link.receiver && !link.has_received) link.posted.push_back(buffer);
  if (stream) stream->post(buffer);
}

void Channels::withdraw(int peer) {
  if (ReceiveStream* stream = receiver(peer)) stream->withdraw();
  links_[peer].posted.clear();
}

Bytes Channels::arrived(int peer) {
  const ReceiveStream* stream = receiver(peer);
  return stream ? stream->arrived() : Bytes();
}

std::optional<Message> Channels::receive(int peer) {
  ReceiveStream* stream = receiver(peer);
  std::optional<Message> message = stream ? stream->receive() : std::nullopt;
  if (!message) return message;
  Link& link = links_[peer];
  link.uncommitted = message->end;
  if (!std::exchange(link.has_received, true)) link.posted = {};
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
  if (link == links_.end()) return true;
  if (!link->second.sender) return link->second.unanswered.empty();
  return link->second.sender->acknowledged().messages >= messages;
}

// A peer closes both streams together, but cannot abort one that is still opening.
bool Channels::has_nothing_to_deliver(int peer, const Link& link) const {
  return !if_working(link.sender) || (link.receiver && !if_working(link.receiver)) || is_done_with_all(peer);
}

bool Channels::all_senders(bool (*is_excused)(const SendStream&)) const {
  return std::ranges::all_of(links_, [&](const auto& entry) {
    return has_nothing_to_deliver(entry.first, entry.second) || is_excused(*entry.second.sender);
  });
}

bool Channels::all_delivered() const {
  return all_senders([](const SendStream&) { return false; }) && unmet().empty();
}

std::vector<int> Channels::unmet() const {
  std::vector<int> peers;
  for (const auto& [peer, link] : links_) {
    if (link.awaits_meeting) peers.push_back(peer);
  }
  return peers;
}

bool Channels::settled() const {
  return std::ranges::all_of(links_, [this](const auto& entry) { return is_settled(entry.first); });
}

bool Channels::is_settled(int peer) const {
  const auto link = links_.find(peer);
  return link == links_.end() || has_nothing_to_deliver(peer, link->second) || is_stalled(link->second.sender.get());
}

StreamStatus Channels::status(int peer) {
  const Link& link = links_[peer];
  if (link.receiver && !if_working(link.receiver) && !has_met_a_restart(link.receiver.get()))
    return link.receiver->status();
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

bool Channels::is_from_the_join(int peer) const {
  const auto link = links_.find(peer);
  return link != links_.end() && (link->second.is_from_the_join || link->second.awaits_meeting);
}

bool Channels::has_met(int peer) const {
  const auto entry = links_.find(peer);
  if (entry == links_.end() || !entry->second.wants_sender) return true;
  const Link& link = entry->second;
  if ((link.sender && !if_working(link.sender)) || (link.receiver && !if_working(link.receiver))) return true;
  return link.sender && !is_opening(link.sender.get()) && link.receiver && !is_opening(link.receiver.get());
}

bool Channels::refuse_newcomer(int peer, std::string_view reason) {
  std::unique_ptr<ReceiveStream>& stream = links_[peer].receiver;
  if (!has_met_a_restart(stream.get())) return false;
  stream.reset();  // The newcomer is kept waiting until the stream is opened afresh.
  receiver(peer)->abort(reason);
  return true;
}

// The abort of a stream that has not opened waits for another end, which may be that of a later group of this name.
// Only the notices are sure to meet the right one, so they alone carry the farewell then.
void Channels::close(int peer) {
  Link& link = links_[peer];
  const auto may_stray = [&](const Stream* stream) {
    return link.is_from_the_join && !options_.watches_peers && is_opening(stream);
  };
  if (link.sender) link.sender->abort(may_stray(link.sender.get()) ? kWithdrawn : roster_.farewell);
  if (link.receiver && !may_stray(link.receiver.get())) link.receiver->abort(roster_.farewell);
  link = {.closed = true};
}

void Channels::close_stalled() {
  for (const auto& [peer, link] : links_) {
    if (is_stalled(link.sender.get())) close(peer);
  }
}

void Channels::close_receivers(bool awaits_meetings) {
  closed_ = true;
  for (auto& [peer, link] : links_) {
    link.awaits_meeting = awaits_meetings && !has_met(peer);
    if (!link.awaits_meeting) close_receiver(peer, link);
  }
}

void Channels::close_receiver(int peer, Link& link) {
  if (!link.sender || (link.receiver && !if_working(link.receiver))) close(peer);
  if (link.receiver) link.receiver->abort(roster_.farewell);
  link.receiver.reset();
  link.awaits_meeting = false;
}

void Channels::close_all() {
  for (const auto& [peer, link] : links_) close(peer);
  links_.clear();
  closed_ = true;
}

}  // namespace taketurns::collective
