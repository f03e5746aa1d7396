#include "collective/point_to_point.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "membership/control_message.h"
#include "plan/plan.h"

namespace taketurns::collective {
namespace {

/// From this size on, copying a message costs more than the round trip of a rendezvous.
constexpr size_t kMinRendezvousBytes = 240'000;
/// Bounds the memory that receivers spend on eager messages which they have not asked for.
constexpr size_t kMaxUnreceivedEagerBytes = 4 << 20;
/// A rendezvous is cut into pieces that are well within a stream's limit on one message.
constexpr size_t kMaxPieceBytes = 64 << 20;
/// How often an operation that is near its timeout, and that nobody waits for, is looked at.
constexpr Duration kWaiterCheck = std::chrono::milliseconds(50);

template <class Buffer, class Action>
void for_each_piece(Buffer buffer, Action action) {
  for (size_t start = 0; start < buffer.size(); start += kMaxPieceBytes)
    action(buffer.subspan(start, std::min(kMaxPieceBytes, buffer.size() - start)));
}

}  // namespace

/// A failure empties the lists of operations, so it is raised only after the stack has unwound.
template <class Action>
void PointToPoint::guarded(Action action) {
  try {
    action();
  } catch (const Error& error) {
    membership_.fail(error);
  }
  on_change_();
}

PointToPoint::PointToPoint(Membership& membership, Duration timeout_after_death, std::function<void()> on_change)
    : timeout_after_death_(timeout_after_death),
      transport_(membership.roster().transport),
      rank_(membership.roster().rank),
      size_(static_cast<int>(membership.roster().members.size())),
      membership_(membership),
      on_change_(std::move(on_change)),
      control_(
          membership.roster(),
          {.kind = "p2p", .urgent = true, .on_change = [this](int peer) { guarded([&] { read_control(peer); }); }}),
      eager_(membership.roster(),
             {.kind = "p2p-eager", .on_change = [this](int peer) { guarded([&] { read_eager(peer); }); }}),
      rendezvous_(membership.roster(), {.kind = "p2p-bulk",
                                        .window = Bytes(0),
                                        .on_change = [this](int peer) { guarded([&] { advance_rendezvous(peer); }); }}),
      timer_(transport_, [this] { guarded([&] { check_deadlines(); }); }) {}

PointToPoint::Pending PointToPoint::pending(int peer, int tag, ElementType type, Completion completion) {
  timer_.fire_by(transport_.awake() + completion.timeout - Membership::inquiry_lead(completion.timeout));
  timer_.fire_by(transport_.awake() + WaitReporter().time_left({}));
  return {peer, tag, type, std::move(completion), {}, {}, transport_.now() - transport_.awake()};
}

PointToPoint::Protocol PointToPoint::protocol_for(size_t size) const {
  if (size <= kMaxEagerBytes) return Protocol::inlined;
  return size < kMinRendezvousBytes && eager_bytes_ + size <= kMaxUnreceivedEagerBytes ? Protocol::eager
                                                                                       : Protocol::rendezvous;
}

void PointToPoint::send(Input data, int destination, int tag, ElementType type, Completion completion) {
  if (const std::optional<Error> error = absence(destination, "send to")) return completion.finish(error, -1);
  const Protocol protocol = protocol_for(data.size());
  if (protocol == Protocol::eager) eager_bytes_ += data.size();
  const auto send =
      sends_.emplace(sends_made_++, Send{pending(destination, tag, type, std::move(completion)), data, protocol}).first;
  if (has_joined_) guarded([&] { announce(send->first, send->second); });
}

void PointToPoint::announce(uint64_t number, const Send& send) {
  const Header request{Kind::request_to_send, send.tag, number, send.data.size(), send.protocol, send.type};
  open(send.peer);
  control_.send(send.peer, encode_message(request, send.protocol == Protocol::inlined ? send.data : Input()));
  if (send.protocol == Protocol::eager) eager_.send(send.peer, Payload::copy_of(send.data));
}

void PointToPoint::receive(Output data, int source, int tag, ElementType type, Completion completion) {
  if (const std::optional<Error> error = absence(source, "receive from")) return completion.finish(error, -1);
  const auto receive = receives_.insert(receives_.end(), {pending(source, tag, type, std::move(completion)), data});
  if (!has_joined_) return;
  guarded([&] {
    const auto request = std::ranges::find_if(unmatched_, [&](const Request& made) {
      return made.header.tag == tag && (source == Group::kAnySource || made.peer == source);
    });
    if (request != unmatched_.end()) {
      match(receive, *request);
      unmatched_.erase(request);
    }
    listen_to(source);
  });
  if (source == Group::kAnySource && first_death_) timer_.fire_by(transport_.awake());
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
    for (const auto& [number, send] : sends_) announce(number, send);
    for (const Receive& receive : receives_) listen_to(receive.peer);
  });
}

bool PointToPoint::withdraw(uint64_t id) {
  return receives_.remove_if([id](const Receive& receive) { return receive.completion.id == id && !receive.number; }) >
         0;
}

void PointToPoint::read_control(int peer) {
  while (std::optional<Message> message = control_.receive(peer)) {
    const auto header = take_header<Header>(message->payload.bytes);
    if (header.kind == Kind::request_to_send) {
      peers_[peer].arriving.push_back({peer, header, std::move(message->payload)});
    } else if (const auto entry = sends_.find(header.number); entry != sends_.end()) {
      if (header.kind == Kind::clear_to_send) {
        on_clear_to_send(header.number, entry->second);
      } else {
        entry->second.has_receipt = true;
        finish_send_if_done(header.number);
      }
    }
  }
  control_.commit(peer);
  finish_receives(peer);
  read_eager(peer);
}

void PointToPoint::read_eager(int peer) {
  for (std::deque<Request>& arriving = peers_[peer].arriving; !arriving.empty(); arriving.pop_front()) {
    Request& request = arriving.front();
    if (request.header.protocol == Protocol::eager) {
      const std::optional<Message> message = eager_.receive(peer);
      if (!message) return;
      eager_.commit(peer);
      request.data = message->payload;
    }
    on_request(std::move(request));
  }
}

// The receiver posts buffers in the order in which it clears sends, and the sender queues data in that same order, so
// the data needs no header.
void PointToPoint::on_clear_to_send(uint64_t number, Send& send) {
  for_each_piece(send.data, [&](Input piece) { rendezvous_.send(send.peer, {piece}); });
  send.messages_sent = rendezvous_.messages_sent(send.peer);
  peers_[send.peer].rendezvous_sends.push_back(number);
}

void PointToPoint::advance_rendezvous(int peer) {
  for (auto& receives = peers_[peer].rendezvous_receives; !receives.empty();) {
    const std::optional<Message> piece = rendezvous_.receive(peer);
    if (!piece) break;
    const Receives::iterator receive = receives.front();
    receive->missing -= piece->payload.bytes.size();
    if (receive->missing > 0) continue;
    receives.pop_front();
    send_receipt(receive);
  }
  rendezvous_.commit(peer);
  for (auto& sends = peers_[peer].rendezvous_sends; !sends.empty(); sends.pop_front()) {
    Send& send = sends_.at(sends.front());
    if (!rendezvous_.is_done_with(peer, send.messages_sent)) break;
    send.messages_sent = 0;
    finish_send_if_done(sends.front());
  }
}

void PointToPoint::on_request(Request request) {
  const auto receive = std::ranges::find_if(receives_, [&](const Receive& waiting) {
    return !waiting.number && waiting.tag == request.header.tag &&
           (waiting.peer == Group::kAnySource || waiting.peer == request.peer);
  });
  if (receive == receives_.end()) return unmatched_.push_back(std::move(request));
  match(receive, request);
}

void PointToPoint::match(Receives::iterator receive, const Request& request) {
  if (request.header.size != receive->data.size()) {
    throw Error(ErrorCode::incompatible,
                fmt::format("{} sent {} bytes with tag {}, but {} expects {}", membership_.name(request.peer),
                            request.header.size, request.header.tag, membership_.name(rank_), receive->data.size()));
  }
  if (!receive->type.goes_with(request.header.type)) {
    throw Error(
        ErrorCode::incompatible,
        fmt::format("{} sent {} with tag {}, but {} expects {}", membership_.name(request.peer),
                    request.header.type.name(), request.header.tag, membership_.name(rank_), receive->type.name()));
  }
  receive->peer = request.peer;
  receive->number = request.header.number;
  if (request.data.bytes.size() == request.header.size) {
    std::copy(request.data.bytes.begin(), request.data.bytes.end(), receive->data.begin());
    return send_receipt(receive);
  }
  receive->missing = receive->data.size();
  for_each_piece(receive->data, [&](Output piece) { rendezvous_.post(request.peer, piece); });
  peers_[request.peer].rendezvous_receives.push_back(receive);
  control_.send(request.peer, encode_message(Header{.kind = Kind::clear_to_send, .number = request.header.number}));
}

void PointToPoint::send_receipt(Receives::iterator receive) {
  control_.send(receive->peer, encode_message(Header{.kind = Kind::receipt, .number = *receive->number}));
  peers_[receive->peer].receipts.push_back({control_.messages_sent(receive->peer), std::move(receive->completion)});
  receives_.erase(receive);
}

void PointToPoint::finish_receives(int peer) {
  auto& receipts = peers_[peer].receipts;
  for (; !receipts.empty() && control_.is_done_with(peer, receipts.front().messages_sent); receipts.pop_front())
    receipts.front().completion.finish(std::nullopt, peer);
}

void PointToPoint::finish_send_if_done(uint64_t number) {
  const Send& send = sends_.at(number);
  if (!send.has_receipt || send.messages_sent > 0) return;
  if (send.protocol == Protocol::eager) eager_bytes_ -= send.data.size();
  send.completion.finish(std::nullopt, rank_);
  sends_.erase(number);
}

void PointToPoint::on_departure(int rank) {
  guarded([&] {
    for (Channels* channels : {&control_, &eager_, &rendezvous_}) channels->close(rank);
    finish_receives(rank);
    advance_rendezvous(rank);
    peers_.erase(rank);
    unmatched_.remove_if([&](const Request& request) { return request.peer == rank; });
    end_abandoned();
  });
  if (!first_death_ && membership_.has_deaths()) timer_.fire_by(*(first_death_ = transport_.awake()));
}

void PointToPoint::end_abandoned() {
  std::erase_if(sends_, [this](const auto& entry) {
    const Send& send = entry.second;
    const std::optional<Error> error = absence(send.peer, "send to");
    if (!error) return false;
    if (send.protocol == Protocol::eager) eager_bytes_ -= send.data.size();
    send.completion.finish(error, -1);
    return true;
  });
  receives_.remove_if([this](const Receive& receive) {
    const std::optional<Error> error = absence(receive.peer, "receive from");
    if (error) receive.completion.finish(error, -1);
    return error.has_value();
  });
}

void PointToPoint::release_received_sends() {
  std::set<int> peers;
  for (const auto& [number, send] : sends_) {
    if (send.has_receipt) peers.insert(send.peer);
  }
  for (const int peer : peers) {
    rendezvous_.close(peer);
    advance_rendezvous(peer);
  }
}

std::optional<Error> PointToPoint::absence(int peer, std::string_view verb) const {
  if (peer == Group::kAnySource) {
    if (!membership_.is_alone()) return std::nullopt;
    const std::string effect =
        fmt::format("{} waits for a message, but no other rank is left in the group", membership_.name(rank_));
    return membership_.explain(membership_.is_whole() ? Error(ErrorCode::aborted, effect)
                                                      : membership_.all_absences(effect));
  }
  if (membership_.has_died(peer)) return membership_.explain(membership_.death_of(peer));
  if (!membership_.has_left(peer)) return std::nullopt;
  return membership_.explain(Error(
      ErrorCode::aborted,
      fmt::format("{} has left the group, so {} cannot {} it", membership_.name(peer), membership_.name(rank_), verb)));
}

void PointToPoint::check_deadlines() {
  for (auto& [number, send] : sends_) check_deadline(send, "send to");
  for (Receive& receive : receives_) check_deadline(receive, "receive from");
}

std::string PointToPoint::describe(const Pending& operation, std::string_view verb) const {
  return fmt::format("{} {} with tag {}", verb,
                     operation.peer == Group::kAnySource ? "any rank" : membership_.name(operation.peer),
                     operation.tag);
}

void PointToPoint::check_deadline(Pending& operation, std::string_view verb) {
  const auto [waited, waited_at_all] = operation.completion.attention();
  operation.reporter.check(waited_at_all, membership_, 0, [&] { return "to " + describe(operation, verb); });
  timer_.fire_by(transport_.awake() + std::max(operation.reporter.time_left(waited_at_all), kWaiterCheck));
  const Duration frozen = transport_.now() - transport_.awake();
  const Duration more = waited - std::exchange(operation.waited_in_all, waited);
  const Duration frozen_since = frozen - std::exchange(operation.process_frozen, frozen);
  operation.waited += more - std::clamp(more, Duration(0), frozen_since);
  if (operation.peer == Group::kAnySource) check_wait_after_death(operation, more > Duration(0));
  const Duration left = operation.completion.timeout - operation.waited;
  const Duration until_inquiry = left - Membership::inquiry_lead(operation.completion.timeout);
  if (more == Duration(0)) return timer_.fire_by(transport_.awake() + std::max(until_inquiry, kWaiterCheck));
  if (until_inquiry > Duration(0)) return timer_.fire_by(transport_.awake() + until_inquiry);
  if (left > Duration(0)) {
    membership_.inquire(0);
    return timer_.fire_by(transport_.awake() + left);
  }
  const std::string findings = membership_.findings(0, true);
  throw Error(ErrorCode::deadline,
              fmt::format("{} waited {} to {}{}{}", membership_.name(rank_), to_string(operation.completion.timeout),
                          describe(operation, verb), findings.empty() ? "" : ": ", findings));
}

// A rank that has died may have failed, or may have finished, so only the program can say how long to wait for another.
void PointToPoint::check_wait_after_death(const Pending& receive, bool is_waited_for) {
  if (!first_death_ || !membership_.has_deaths() || timeout_after_death_ >= receive.completion.timeout) return;
  const Time now = transport_.awake();
  const Duration left = timeout_after_death_ - std::min(receive.waited, now - *first_death_);
  if (left <= Duration(0) && is_waited_for) throw membership_.all_absences();
  timer_.fire_by(now + std::max(left, kWaiterCheck));
}

void PointToPoint::close() { control_.close_all(); }

// The control streams stay open until close(), so that receipts which are on their way still arrive.
void PointToPoint::stop(const Error& error) {
  rendezvous_.close_all();
  eager_.close_all();
  unmatched_.clear();
  for (const auto& [rank, peer] : std::exchange(peers_, {})) {
    for (const Receipt& receipt : peer.receipts) receipt.completion.finish(std::nullopt, rank);
  }
  for (const auto& [number, send] : std::exchange(sends_, {})) send.completion.finish(error, -1);
  for (const Receive& receive : std::exchange(receives_, {})) receive.completion.finish(error, -1);
}

}  // namespace taketurns::collective
