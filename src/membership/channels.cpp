#include "membership/channels.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/stream_plumbing.h"
#include "durable/digest.h"

namespace taketurns::collective {
namespace {

/// This is far longer than a stream takes to open if both its ends are there.
constexpr Duration kInvitationInterval = std::chrono::milliseconds(200);
/// A stream also stays unopened while its peer has yet to make the call, so it counts as stuck only after this time.
constexpr Duration kTimeToOpen = std::chrono::seconds(1);
/// A sender that has not opened is closed with this reason if the receiver should wait for another.
constexpr std::string_view kWithdrawn = "it has withdrawn its offer";

bool is_opening(const Stream* stream) { return stream != nullptr && stream->state() == StreamState::opening; }

bool is_stalled(const Stream* stream) { return stream != nullptr && stream->state() == StreamState::stalled; }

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

// A stream's name has room for 48 bits of the seats.
std::string Channels::stream_name(int from, int to) const {
  const Seat sender = roster_.seat_of(from).value();
  const Seat receiver = roster_.seat_of(to).value();
  const std::array seats{sender.card.id, sender.serial, receiver.card.id, receiver.serial};
  return fmt::format("{}/{:012x}/{}/{}>{}", roster_.name, extend_crc(0, std::as_bytes(std::span(seats))) >> 16,
                     options_.kind, from, to);
}

StreamOptions Channels::stream_options(int peer) {
  return {.timeout = kForever, .on_change = [this, peer] { on_change(peer); }, .sleeps_when_idle = true};
}

// Either call may close the link, and destroy the stream that has changed.
void Channels::on_change(int peer) {
  if (const auto opened = links_.find(peer); opened != links_.end()) follow_opening(peer, opened->second);
  options_.on_change(peer);
  const auto entry = links_.find(peer);
  if (entry == links_.end()) return;
  Link& link = entry->second;
  if (link.sender && link.sender->state() == StreamState::flowing) link.blocked_since.reset();
  if (is_stalled(link.sender.get()) && !link.blocked_since) timer_.fire_by(transport_.awake());
  for (const Stream* stream : std::array<const Stream*, 2>{link.receiver.get(), link.sender.get()}) {
    if (stream != nullptr && stream->state() == StreamState::failed)
      return roster_.on_failed(peer, stream->status().error.value());
  }
}

// The abort of a sender that has been opened again can reach this rank too, if it answers at both addresses.
void Channels::follow_opening(int peer, Link& link) {
  if (link.sender && !is_opening(link.sender.get())) end_turn(link);
  if (link.sender && !is_opening(link.sender.get()) && !link.unanswered.empty()) {
    link.unanswered = {};
    roster_.directory.settle(peer);
  }
  if (!link.receiver || if_working(link.receiver) || link.has_received) return;
  const Error error = link.receiver->status().error.value();
  if (error.code() != ErrorCode::peer_restarted && !std::string_view(error.what()).ends_with(kWithdrawn)) return;
  link.receiver.reset();
  const std::vector<std::span<std::byte>> posted = std::exchange(link.posted, {});
  for (const std::span<std::byte> buffer : posted) post(peer, buffer);
  receiver(peer);
}

void Channels::open_sender(int peer, const Address& address) {
  Link& link = links_[peer];
  link.dialled = address;
  const std::string name = stream_name(roster_.rank, peer);
  const SenderOptions options{stream_options(peer), options_.urgent};
  link.sender = options_.dealer != nullptr ? options_.dealer->open_sender(address, name, options)
                                           : transport_.open_sender(address, name, options);
  for (const Payload& message : link.unanswered) link.sender->send(message);
}

void Channels::take_turn(Link& link) {
  link.turn = Turn::taken;
  link.wanted_since = transport_.awake();
  ++turns_taken_;
}

void Channels::end_turn(Link& link) {
  if (std::exchange(link.turn, Turn::over) != Turn::taken) return;
  for (--turns_taken_; !waiting_.empty() && turns_taken_ < options_.max_opening; waiting_.pop_front()) {
    Link& next = links_.at(waiting_.front());
    if (next.turn != Turn::waiting) continue;
    take_turn(next);
    sender(waiting_.front());
  }
}

SendStream* Channels::sender(int peer) {
  Link& link = links_[peer];
  if (!link.sender && may_open(link)) {
    if (link.turn == Turn::none) {
      link.turn = Turn::waiting;
      waiting_.empty() && turns_taken_ < options_.max_opening ? take_turn(link) : waiting_.push_back(peer);
    }
    if (link.turn == Turn::waiting) return nullptr;
    const std::optional<Address> address = roster_.directory.dialled(peer);
    if (address && roster_.seat_of(peer)) open_sender(peer, *address);
    timer_.fire_by(transport_.awake() + kInvitationInterval);
  }
  return if_working(link.sender);
}

ReceiveStream* Channels::receiver(int peer) {
  Link& link = links_[peer];
  if (!link.receiver && may_open(link)) {
    link.wants_receiver = true;
    timer_.fire_by(transport_.awake() + kInvitationInterval);
    if (!roster_.seat_of(peer)) return nullptr;
    ReceiverOptions options{stream_options(peer), options_.window};
    options.prompt_commits = !options_.urgent;
    const std::optional<Address> address = roster_.directory.listed(peer);
    if (options_.shared_memory_window && address && transport_.shares_memory_with(*address))
      options.window = *options_.shared_memory_window;
    const std::string name = stream_name(peer, roster_.rank);
    const auto dialled = [this, peer] { return roster_.directory.dialled(peer); };
    link.receiver = options_.dealer != nullptr ? options_.dealer->open_receiver(dialled, name, options)
                                               : transport_.open_receiver(name, options);
  }
  return if_working(link.receiver);
}

void Channels::open_deferred() {
  for (const auto& [peer, link] : links_) {
    if (link.turn == Turn::taken) sender(peer);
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

// A report may close any link, so it comes last.
void Channels::check_links() {
  open_deferred();
  invite_some();
  std::vector<std::function<void()>> reports;
  for (auto& [peer, link] : links_) {
    if (check_sender(peer, link, reports))
      timer_.fire_by(transport_.awake() + kInvitationInterval + 2 * roster_.transport.patience());
  }
  for (const auto& report : reports) report();
}

bool Channels::check_sender(int peer, Link& link, std::vector<std::function<void()>>& reports) {
  const Time now = transport_.awake();
  const bool opens = is_opening(link.sender.get());
  if (opens) redirect(peer, link);
  const bool is_peer_ready = options_.is_asked_for || (link.receiver && !is_opening(link.receiver.get()));
  const bool is_blocked =
      is_stalled(link.sender.get()) || (opens && is_peer_ready && roster_.transport.is_unanswered(link.dialled));
  link.blocked_since = is_blocked ? std::optional(link.blocked_since.value_or(now)) : std::nullopt;
  const bool is_new = opens ? !options_.is_asked_for : !link.sender && link.turn == Turn::taken && roster_.has_joined;
  if (is_new ? now >= link.wanted_since + kTimeToOpen : is_blocked)
    reports.emplace_back([=, this] { roster_.on_stuck(peer, !is_new); });
  if (link.blocked_since && now >= *link.blocked_since + roster_.silence) {
    const std::string cause = opens ? "it cannot be dialled" : link.sender->status().stall_cause;
    reports.emplace_back([=, this] { roster_.on_blocked(peer, cause); });
  }
  return opens || is_blocked;
}

void Channels::invite_some() {
  std::vector<int> peers;
  for (const auto& [peer, link] : links_) {
    if (link.is_awaited && is_opening(link.receiver.get())) peers.push_back(peer);
  }
  for (size_t left = std::min(peers.size(), options_.max_opening); left > 0; --left) {
    const int peer = peers[invitations_++ % peers.size()];
    if (const std::optional<Address> address = roster_.directory.dialled(peer))
      transport_.invite(*address, stream_name(peer, roster_.rank));
  }
  if (!peers.empty()) timer_.fire_by(transport_.awake() + kInvitationInterval + 2 * roster_.transport.patience());
}

void Channels::remind(int peer) {
  const auto link = links_.find(peer);
  if (link == links_.end() || !if_working(link->second.receiver) || is_opening(link->second.receiver.get())) return;
  if (const std::optional<Address> address = roster_.directory.dialled(peer)) transport_.invite(*address, "");
}

void Channels::redirect(int peer, Link& link) {
  Directory& directory = roster_.directory;
  if (const std::optional<Address> found = StreamPlumbing::of(*link.sender).misdirection())
    directory.divert(peer, *found);
  if (directory.is_named(peer)) directory.review(peer, roster_.transport.is_unanswered(link.dialled));
  const Address address = directory.dialled(peer).value();
  if (address == link.dialled) return;
  link.sender->abort(kWithdrawn);
  link.sender.reset();
  open_sender(peer, address);
}

void Channels::send(int peer, Payload message, FlowSplit split, bool is_patient) {
  SendStream* stream = sender(peer);
  Link& link = links_[peer];
  ++link.sent;
  if (link.sender ? is_opening(stream) : link.turn != Turn::none) link.unanswered.push_back(message);
  if (stream == nullptr) return;
  stream->set_split(split);
  StreamPlumbing::of(*stream).set_patient(is_patient);
  stream->send(std::move(message));
}

void Channels::post(int peer, std::span<std::byte> buffer) {
  ReceiveStream* stream = receiver(peer);
  if (Link& link = links_[peer]; link.receiver && !link.has_received) link.posted.push_back(buffer);
  if (stream) stream->post(buffer);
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

void Channels::commit(int peer, bool is_awaited) {
  Link& link = links_[peer];
  if (link.uncommitted && if_working(link.receiver)) {
    link.receiver->commit(*link.uncommitted);
    if (is_awaited) hurry(peer);
  }
  link.uncommitted.reset();
}

void Channels::hurry(int peer) {
  if (ReceiveStream* stream = if_working(links_[peer].receiver)) StreamPlumbing::of(*stream).hurry_commits();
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
bool Channels::settled() const {
  return std::ranges::all_of(links_, [this](const auto& entry) {
    const auto& [peer, link] = entry;
    return !if_working(link.sender) || (link.receiver && !if_working(link.receiver)) || is_done_with_all(peer) ||
           is_stalled(link.sender.get());
  });
}

void Channels::close(int peer) {
  Link& link = links_[peer];
  if (link.sender) link.sender->abort(roster_.farewell_to(peer));
  if (link.receiver) link.receiver->abort(roster_.farewell_to(peer));
  end_turn(link);
  link = {.closed = true};
}

void Channels::close_stalled() {
  for (const auto& [peer, link] : links_) {
    if (is_stalled(link.sender.get())) close(peer);
  }
}

void Channels::close_all() {
  waiting_.clear();
  for (const auto& [peer, link] : links_) close(peer);
  links_.clear();
  closed_ = true;
}

}  // namespace taketurns::collective
