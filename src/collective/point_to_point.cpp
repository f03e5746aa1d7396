#include "collective/point_to_point.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "membership/control_message.h"
#include "plan/plan.h"

namespace taketurns::collective {
namespace {

/// A rendezvous is cut into pieces that are well within a stream's limit on one message.
constexpr size_t kMaxPieceBytes = 64 << 20;
/// Asking for so few bytes would take more urgent ones than sending them.
constexpr size_t kMaxTinyBytes = 128;
/// Many senders that each await one small message can keep a queue standing, to which other flows yield. So for a while
/// after a peer's round trip has shown a long one, only so many bytes may bypass congestion control.
constexpr size_t kMaxBytesIntoQueue = 1024;
constexpr Duration kLongQueue = std::chrono::milliseconds(2);
constexpr Duration kQueueMemory = std::chrono::seconds(1);
/// See Channels::remind(). It is long, since a spare receive may stay posted for ever.
constexpr Duration kReceiveReminder = std::chrono::milliseconds(800);

/// A Staging copies some pieces while others travel.
size_t piece_size(bool is_staged) { return is_staged ? kChunkSize : kMaxPieceBytes; }

template <class Buffer, class Action>
void for_each_piece(Buffer buffer, size_t piece, Action action) {
  for (size_t start = 0; start < buffer.size(); start += piece)
    action(buffer.subspan(start, std::min(piece, buffer.size() - start)));
}

}  // namespace

PointToPoint::PointToPoint(Membership& membership, Backlog& backlog, Duration timeout_after_death,
                           std::function<void()> on_change)
    : timeout_after_death_(timeout_after_death),
      transport_(membership.roster().transport),
      rank_(membership.roster().rank),
      size_(static_cast<int>(membership.roster().members.size())),
      membership_(membership),
      backlog_(backlog),
      on_change_(std::move(on_change)),
      control_(
          membership.roster(),
          {.kind = "p2p", .urgent = true, .on_change = [this](int peer) { guarded([&] { read_control(peer); }); }}),
      rendezvous_{make_rendezvous(kSmall), make_rendezvous(kLarge)},
      timer_(transport_, [this] { guarded([&] { check_deadlines(); }); }),
      reminder_timer_(transport_, [this] { remind_peers(); }),
      last_calls_(membership, {.open_streams = [this](int peer) { control_.open(peer); },
                               .announce = [this](int peer) { signal(peer, Kind::last_call); }}),
      deadlock_search_(membership, {.own_count = [this] { return activity_if_blocked_by_any_source(); },
                                    .ask =
                                        [this](int peer) {
                                          last_calls_.ask(peer);
                                          signal(peer, Kind::question);
                                        },
                                    .on_deadlock = [this] { on_deadlock(); }}) {}

size_t PointToPoint::class_of(size_t size) { return size <= kMaxEagerBytes ? kSmall : kLarge; }

Channels PointToPoint::make_rendezvous(size_t size_class) {
  const auto on_change = [this, size_class](int peer) { guarded([&] { advance_rendezvous(peer, size_class); }); };
  return {membership_.roster(),
          {.kind = size_class == kSmall ? "p2p-held" : "p2p-bulk",
           .window = Bytes(0),
           .on_change = on_change,
           .is_asked_for = true}};
}

PointToPoint::Pending PointToPoint::pending(int peer, int tag, const MessageTerms& terms, Completion completion) {
  ++activity_;
  timer_.fire_by(transport_.awake() + completion.timeout - Membership::inquiry_lead(completion.timeout));
  timer_.fire_by(transport_.awake() + WaitReporter().time_left({}));
  reminder_timer_.fire_by(transport_.awake() + kReceiveReminder);
  return {peer, tag, terms, std::move(completion), {}, {}, transport_.now() - transport_.awake()};
}

void PointToPoint::send(Input data, int destination, int tag, const MessageTerms& terms, Completion completion) {
  if (const std::optional<Error> error = absence(destination, "send to")) return completion.finish(error, -1);
  if (last_calls_.has_ended()) return completion.finish(last_calls_.doom(rank_, "send"), -1);
  const auto send = sends_
                        .emplace(std::pair(destination, sends_made_++),
                                 Send{pending(destination, tag, terms, std::move(completion)), data})
                        .first;
  if (Staging* const staging = send->second.completion.staging)
    for_each_piece(data, piece_size(true), [&](Input piece) { send->second.loads.push_back(staging->load(piece)); });
  if (has_joined_) guarded([&] { announce(send->first.second, send->second); });
}

void PointToPoint::signal(int peer, Kind kind, uint64_t number) {
  control_.send(peer, encode_message(Header{.kind = kind, .number = number}));
}

// Data that comes with its request bypasses congestion control, so a stream of small messages must not. None passes one
// that has been held back, since a program may wait only for its last.
bool PointToPoint::must_hold_back(const Send& send) {
  Peer& peer = peers_[send.peer];
  for (; !peer.urgent.empty() && control_.is_done_with(send.peer, peer.urgent.front().first); peer.urgent.pop_front())
    peer.urgent_bytes -= peer.urgent.front().second;
  if (peer.held_back > 0) return !send.data.empty();
  const size_t under_way = peer.urgent_bytes + send.data.size();
  if (send.data.size() <= kMaxTinyBytes || under_way <= kMaxBytesIntoQueue) return false;
  Directory& directory = membership_.roster().directory;
  if (directory.shares_memory_with(send.peer)) return false;
  const std::optional<Address> address = directory.dialled(send.peer);
  const std::optional<UdpPath> path = address ? transport_.path_to(*address) : std::nullopt;
  if (path && path->round_trip > path->least_round_trip + kLongQueue)
    peer.queued_until = transport_.now() + kQueueMemory;
  return under_way > kMaxEagerBytes || transport_.now() < peer.queued_until;
}

// A send is announced at once, to keep its order, so one that is staged cannot bring its data along.
void PointToPoint::announce(uint64_t number, Send& send) {
  const bool is_staged = !send.loads.empty();
  const Header request{Kind::request_to_send, send.tag, number, send.data.size(), send.terms, is_staged ? 1U : 0U};
  open(send.peer);
  Peer& peer = peers_[send.peer];
  const bool is_small = send.data.size() <= kMaxEagerBytes && !is_staged;
  send.is_held_back = is_small && must_hold_back(send);
  peer.held_back += send.is_held_back ? 1 : 0;
  const Input data = is_small && !send.is_held_back ? send.data : Input();
  control_.send(send.peer, encode_message(request, data));
  send.requests_sent = control_.messages_sent(send.peer);
  if (data.size() > kMaxTinyBytes) {
    peer.urgent.emplace_back(send.requests_sent, data.size());
    peer.urgent_bytes += data.size();
  }
  ask_if_ended(send.peer);
}

void PointToPoint::receive(Output data, int source, int tag, const MessageTerms& terms, Completion completion) {
  if (const std::optional<Error> error = absence(source, "receive from")) return completion.finish(error, -1);
  if (last_calls_.has_ended()) return completion.finish(last_calls_.doom(rank_, "receive"), -1);
  const Ticket ticket = next_ticket_++;
  tickets_by_id_.emplace(completion.id, ticket);
  const auto receive = receives_.emplace_hint(receives_.end(), ticket,
                                              Receive{pending(source, tag, terms, std::move(completion)), data});
  if (Staging* const staging = receive->second.completion.staging) receive->second.loads = staging->load({});
  const Ticket request = announced_.first(source, tag);
  if (request == TagIndex::kNone) posted_.add(source, tag, ticket);
  if (!has_joined_) return;
  guarded([&] {
    if (request != TagIndex::kNone) match(receive, take_unmatched(request));
    listen_to(source);
    if (is_change_near_) end_receives_from(source);
    ask_if_ended(source);
  });
  if (source == Group::kAnySource && !membership_.is_whole())
    timer_.fire_by(std::max(transport_.awake(), first_death_ ? next_check_ : next_search_));
}

void PointToPoint::open(int peer) {
  control_.open(peer);
  membership_.watch(peer);
}

void PointToPoint::listen_to(int source) {
  if (source != Group::kAnySource) return open(source);
  if (std::exchange(listens_to_all_, true)) return;
  for (int peer = 0; peer < size_; ++peer) {
    if (peer != rank_) control_.listen(peer);
  }
}

void PointToPoint::on_joined() {
  if (std::exchange(has_joined_, true)) return;
  guarded([&] {
    for (auto& [key, send] : sends_) announce(key.second, send);
    for (const auto& [ticket, receive] : receives_) listen_to(receive.peer);
    for (const int peer : std::exchange(early_askers_, {})) last_calls_.on_asked(peer);
    ask_awaited_peers();
  });
}

void PointToPoint::on_awaited(int peer) {
  has_joined_ ? guarded([&] { last_calls_.on_asked(peer); }) : early_askers_.push_back(peer);
}

PointToPoint::Receives::iterator PointToPoint::unmatched_receive(uint64_t id) {
  const auto entry = tickets_by_id_.lower_bound({id, 0});
  if (entry == tickets_by_id_.end() || entry->first != id) return receives_.end();
  const auto receive = receives_.find(entry->second);
  return receive->second.number ? receives_.end() : receive;
}

bool PointToPoint::withdraw(uint64_t id) {
  const auto receive = unmatched_receive(id);
  if (receive == receives_.end()) return false;
  take_receive(receive);
  return true;
}

bool PointToPoint::redirect(uint64_t id, Output data) {
  const auto receive = unmatched_receive(id);
  if (receive == receives_.end() || receive->second.data.size() != data.size()) return false;
  receive->second.data = data;
  return true;
}

Completion PointToPoint::take_receive(Receives::iterator receive) {
  ++activity_;
  const auto node = receives_.extract(receive);
  posted_.remove(node.mapped().peer, node.mapped().tag, node.key());
  tickets_by_id_.erase({node.mapped().completion.id, node.key()});
  return std::move(node.mapped().completion);
}

PointToPoint::Request PointToPoint::take_unmatched(Ticket ticket) {
  Request request = std::move(unmatched_.extract(ticket).mapped());
  for (const int source : {request.peer, Group::kAnySource}) announced_.remove(source, request.header.tag, ticket);
  return request;
}

void PointToPoint::read_control(int peer) {
  bool is_awaited = false;
  while (std::optional<Message> message = control_.receive(peer)) {
    const auto header = take_header<Header>(message->payload.bytes);
    is_awaited |= header.kind == Kind::receipt;
    peers_[peer].has_spoken = true;
    if (header.kind == Kind::request_to_send) {
      on_request({peer, header, std::move(message->payload)});
    } else if (header.kind == Kind::receipt) {
      on_receipt(peer, header.number);
    } else if (header.kind != Kind::clear_to_send) {
      on_signal(peer, header);
    } else if (const auto send = sends_.find({peer, header.number}); send != sends_.end()) {
      on_clear_to_send(header, send->second);
    }
  }
  control_.commit(peer, is_awaited);
  finish_receives(peer);
}

// The receiver posts buffers in the order in which it clears sends, and the sender queues data in that same order, so
// the data needs no header.
void PointToPoint::on_clear_to_send(const Header& header, Send& send) {
  if (!send.is_held_back && !membership_.roster().directory.shares_memory_with(send.peer))
    transport_.suggest_burst(Bytes(send.data.size()));
  send.piece = piece_size(header.is_staged != 0 || !send.loads.empty());
  const size_t size_class = class_of(send.data.size());
  peers_[send.peer].queues[size_class].cleared_sends.push_back(header.number);
  send_cleared(send.peer, size_class);
}

void PointToPoint::send_cleared(int peer, size_t size_class) {
  Queues& queues = peers_[peer].queues[size_class];
  Channels& rendezvous = rendezvous_[size_class];
  for (auto& cleared = queues.cleared_sends; !cleared.empty(); cleared.pop_front()) {
    Send& send = sends_.at({peer, cleared.front()});
    for (const size_t piece = send.piece; send.queued < send.data.size(); send.queued += piece) {
      if (!send.loads.empty() && send.completion.staging->loaded() < send.loads[send.queued / piece]) return;
      rendezvous.send(peer, {send.data.subspan(send.queued, std::min(piece, send.data.size() - send.queued))});
    }
    send.messages_sent = rendezvous.messages_sent(peer);
    queues.sends.push_back(cleared.front());
  }
}

void PointToPoint::on_loaded() {
  guarded([&] {
    for (auto& [rank, peer] : peers_) {
      for (const size_t size_class : {kSmall, kLarge}) send_cleared(rank, size_class);
      for (const Receives::iterator receive : std::exchange(peer.early_receives, {})) send_receipt(receive);
    }
  });
}

void PointToPoint::advance_rendezvous(int peer, size_t size_class) {
  Queues& queues = peers_[peer].queues[size_class];
  Channels& rendezvous = rendezvous_[size_class];
  while (!queues.receives.empty()) {
    const Receives::iterator entry = queues.receives.front();
    Receive& receive = entry->second;
    if (receive.missing == 0) {
      queues.receives.pop_front();
      send_receipt(entry);
      continue;
    }
    const std::optional<Message> piece = rendezvous.receive(peer);
    if (!piece) break;
    const size_t size = piece->payload.bytes.size();
    if (Staging* const staging = receive.completion.staging)
      staging->store(receive.data.last(receive.missing).first(size));
    receive.missing -= size;
  }
  rendezvous.commit(peer);
  for (auto& sends = queues.sends; !sends.empty(); sends.pop_front()) {
    const auto send = sends_.find({peer, sends.front()});
    if (!rendezvous.is_done_with(peer, send->second.messages_sent)) break;
    send->second.messages_sent = 0;
    finish_send_if_done(send);
  }
}

void PointToPoint::close_rendezvous(int peer) {
  for (const size_t size_class : {kSmall, kLarge}) {
    rendezvous_[size_class].close(peer);
    advance_rendezvous(peer, size_class);
  }
}

void PointToPoint::on_request(Request request) {
  const int tag = request.header.tag;
  const Ticket earliest = std::min(posted_.first(request.peer, tag), posted_.first(Group::kAnySource, tag));
  if (const auto receive = receives_.find(earliest); receive != receives_.end()) {
    posted_.remove(receive->second.peer, tag, earliest);
    return match(receive, request);
  }
  if (last_calls_.has_ended()) return refuse(request);
  for (const int source : {request.peer, Group::kAnySource}) announced_.add(source, tag, next_ticket_);
  unmatched_.emplace(next_ticket_++, std::move(request));
}

void PointToPoint::check_match(const Receive& receive, const Request& request) const {
  const auto mismatch = [&](const auto& sent, const auto& expected) {
    return Error(ErrorCode::incompatible,
                 fmt::format("{} sent {} with tag {}, but {} {}", membership_.name(request.peer), sent,
                             request.header.tag, membership_.name(rank_), expected));
  };
  const MessageTerms& theirs = request.header.terms;
  if (request.header.size != receive.data.size())
    throw mismatch(fmt::format("{} bytes", request.header.size), fmt::format("expects {}", receive.data.size()));
  if (theirs.type != receive.terms.type)
    throw mismatch(collective::describe(theirs.type),
                   fmt::format("expects {}", collective::describe(receive.terms.type)));
}

void PointToPoint::match(Receives::iterator entry, const Request& request) {
  Receive& receive = entry->second;
  check_match(receive, request);
  if (receive.completion.has_label != nullptr) *receive.completion.has_label = request.header.terms.has_label != 0;
  receive.peer = request.peer;
  receive.number = request.header.number;
  const size_t size_class = class_of(receive.data.size());
  auto& under_way = peers_[request.peer].queues[size_class].receives;
  if (request.data.bytes.size() == request.header.size) {
    std::copy_n(request.data.bytes.data(), request.data.bytes.size(), receive.data.data());  // As one memmove.
    if (receive.completion.staging != nullptr) receive.completion.staging->store(receive.data);
    // An empty message cannot be held back, but must not pass those that are.
    return receive.data.empty() && !under_way.empty() ? under_way.push_back(entry) : send_receipt(entry);
  }
  receive.missing = receive.data.size();
  const bool is_staged = receive.completion.staging != nullptr || request.header.is_staged != 0;
  for_each_piece(receive.data, piece_size(is_staged),
                 [&](Output piece) { rendezvous_[size_class].post(request.peer, piece); });
  under_way.push_back(entry);
  const Header clearing{.kind = Kind::clear_to_send, .number = request.header.number, .is_staged = is_staged ? 1U : 0U};
  control_.send(request.peer, encode_message(clearing));
}

// Receives from one peer end in the order of their receipts. A send must not succeed while its receive can still fail.
void PointToPoint::send_receipt(Receives::iterator receive) {
  const int peer = receive->second.peer;
  const Staging* const staging = receive->second.completion.staging;
  if (staging != nullptr && staging->loaded() < receive->second.loads)
    return peers_[peer].early_receives.push_back(receive);
  signal(peer, Kind::receipt, receive->second.number.value());
  peers_[peer].receipts.push_back({control_.messages_sent(peer), take_receive(receive)});
  finish_receives(peer);
}

void PointToPoint::finish_receives(int peer) {
  auto& receipts = peers_[peer].receipts;
  for (; !receipts.empty() && control_.is_done_with(peer, receipts.front().messages_sent); receipts.pop_front())
    receipts.front().completion.finish(std::nullopt, peer);
}

void PointToPoint::on_receipt(int peer, uint64_t number) {
  const auto send = sends_.find({peer, number});
  if (send == sends_.end()) return;
  send->second.has_receipt = true;
  finish_send_if_done(send);
}

void PointToPoint::finish_send_if_done(Sends::iterator send) {
  if (send->second.has_receipt && send->second.messages_sent == 0) take_send(send).finish(std::nullopt, rank_);
}

Completion PointToPoint::take_send(Sends::iterator send) {
  ++activity_;
  if (const auto peer = peers_.find(send->second.peer); peer != peers_.end() && send->second.is_held_back)
    --peer->second.held_back;
  return std::move(sends_.extract(send).mapped().completion);
}

void PointToPoint::release_received_sends() {
  std::set<int> peers;
  for (const auto& [key, send] : sends_) {
    if (send.has_receipt) peers.insert(send.peer);
  }
  for (const int peer : peers) close_rendezvous(peer);
}

void PointToPoint::remind_peers() {
  for (auto& [rank, peer] : peers_) {
    const auto send = sends_.lower_bound({rank, 0});
    const bool is_awaited = posted_.has(rank) || !peer.queues[kSmall].receives.empty() ||
                            !peer.queues[kLarge].receives.empty() ||
                            (send != sends_.end() && send->second.peer == rank);
    if (is_awaited) reminder_timer_.fire_by(transport_.awake() + kReceiveReminder);
    if (!std::exchange(peer.has_spoken, false) && is_awaited) control_.remind(rank);
  }
}

void PointToPoint::close() { control_.close_all(); }

// The control streams stay open until close(), so that receipts which are on their way still arrive.
void PointToPoint::stop(const Error& error) {
  for (Channels& rendezvous : rendezvous_) rendezvous.close_all();
  for (const auto& [rank, peer] : std::exchange(peers_, {})) {
    for (const Receipt& receipt : peer.receipts) receipt.completion.finish(std::nullopt, rank);
  }
  const auto fail = [error = std::optional(error)](const auto& entry) { entry.second.completion.finish(error, -1); };
  backlog_.drain(std::exchange(sends_, {}), fail);
  backlog_.drain(std::exchange(receives_, {}), fail);
  backlog_.discard(std::exchange(unmatched_, {}));
  backlog_.discard(std::exchange(tickets_by_id_, {}));
  for (TagIndex* index : {&posted_, &announced_}) backlog_.discard(index->release());
}

}  // namespace taketurns::collective
