#include "collective/point_to_point.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "collective/control_message.h"
#include "collective/plan.h"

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

PointToPoint::PointToPoint(Transport& transport, const GroupOptions& options, Membership& membership,
                           std::function<void()> on_progress, std::function<void()> on_change)
    : transport_(transport),
      rank_(options.rank),
      size_(static_cast<int>(options.members.size())),
      membership_(membership),
      on_progress_(std::move(on_progress)),
      on_change_(std::move(on_change)),
      control_(transport, {.name = options.name + "/p2p-control",
                           .rank = rank_,
                           .members = options.members,
                           .urgent = true,
                           .on_change = [this](int peer) { guarded([&] { read_control(peer); }); }}),
      eager_(transport, {.name = options.name + "/p2p-eager",
                         .rank = rank_,
                         .members = options.members,
                         .on_change = [this](int peer) { guarded([&] { read_eager(peer); }); }}),
      rendezvous_(transport, {.name = options.name + "/p2p-bulk",
                              .rank = rank_,
                              .members = options.members,
                              .window = Bytes(0),
                              .on_change = [this](int peer) { guarded([&] { advance_rendezvous(peer); }); }}),
      timer_(transport, [this] { guarded([&] { check_deadlines(); }); }) {}

PointToPoint::Pending PointToPoint::pending(int peer, int tag, ElementType type, Completion completion) {
  timer_.fire_by(transport_.now() + completion.timeout - Membership::inquiry_lead(completion.timeout));
  return {peer, tag, type, std::move(completion)};
}

PointToPoint::Protocol PointToPoint::protocol_for(size_t size) const {
  if (size <= kMaxEagerBytes) return Protocol::inlined;
  return size < kMinRendezvousBytes && eager_bytes_ + size <= kMaxUnreceivedEagerBytes ? Protocol::eager
                                                                                       : Protocol::rendezvous;
}

void PointToPoint::send(Input data, int destination, int tag, ElementType type, Completion completion) {
  const Header request{Kind::request_to_send, tag, sends_made_++, data.size(), protocol_for(data.size()), type};
  if (request.protocol == Protocol::eager) eager_bytes_ += data.size();
  sends_.emplace(request.number, Send{pending(destination, tag, type, std::move(completion)), data, request.protocol});
  guarded([&] {
    check_present(destination, "send to");
    control_.open(destination);
    control_.send(destination, encode_message(request, request.protocol == Protocol::inlined ? data : Input()));
    if (request.protocol == Protocol::eager) eager_.send(destination, Payload::copy_of(data));
  });
}

void PointToPoint::receive(Output data, int source, int tag, ElementType type, Completion completion) {
  const auto receive = receives_.insert(receives_.end(), {pending(source, tag, type, std::move(completion)), data});
  guarded([&] {
    check_present(source, "receive from");
    const auto request = std::ranges::find_if(unmatched_, [&](const Request& made) {
      return made.header.tag == tag && (source == Group::kAnySource || made.peer == source);
    });
    if (request != unmatched_.end()) {
      match(receive, *request);
      unmatched_.erase(request);
    } else if (source != Group::kAnySource) {
      read_control(source);
    } else {
      for (int peer = 0; peer < size_; ++peer) {
        if (peer == rank_) continue;
        control_.listen(peer);
        read_control(peer);
      }
    }
  });
}

bool PointToPoint::withdraw(uint64_t id) {
  return receives_.remove_if([id](const Receive& receive) { return receive.completion.id == id && !receive.number; }) >
         0;
}

void PointToPoint::read_control(int peer) {
  while (std::optional<Message> message = control_.receive(peer)) {
    membership_.expect(peer);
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
    on_progress_();
    receive->missing -= piece->payload.bytes.size();
    if (receive->missing > 0) continue;
    receives.pop_front();
    send_receipt(receive);
  }
  rendezvous_.commit(peer);
  for (auto& sends = peers_[peer].rendezvous_sends; !sends.empty(); sends.pop_front()) {
    Send& send = sends_.at(sends.front());
    if (!rendezvous_.delivered(peer, send.messages_sent)) break;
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
  on_progress_();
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
  for (; !receipts.empty() && control_.delivered(peer, receipts.front().messages_sent); receipts.pop_front())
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
    for (const auto& [number, send] : sends_) {
      if (!send.has_receipt) check_present(send.peer, "send to");
    }
    for (const Receive& receive : receives_) check_present(receive.peer, "receive from");
  });
}

bool PointToPoint::awaits_any_source() const {
  return std::ranges::any_of(receives_, [](const Receive& receive) { return receive.peer == Group::kAnySource; });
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

void PointToPoint::check_present(int peer, std::string_view verb) const {
  if (peer == Group::kAnySource) return;
  if (membership_.has_died(peer)) throw membership_.death_of(peer);
  if (!membership_.has_left(peer)) return;
  throw Error(ErrorCode::aborted, fmt::format("{} has left the group, so {} cannot {} it", membership_.name(peer),
                                              membership_.name(rank_), verb));
}

void PointToPoint::check_deadlines() {
  for (auto& [number, send] : sends_) check_deadline(send, "send to");
  for (Receive& receive : receives_) check_deadline(receive, "receive from");
}

void PointToPoint::check_deadline(Pending& operation, std::string_view verb) {
  const Duration before = std::exchange(operation.waited, operation.completion.attention().waited);
  const Duration left = operation.completion.timeout - operation.waited;
  const Duration until_inquiry = left - Membership::inquiry_lead(operation.completion.timeout);
  if (operation.waited == before) return timer_.fire_by(transport_.now() + std::max(until_inquiry, kWaiterCheck));
  if (until_inquiry > Duration(0)) return timer_.fire_by(transport_.now() + until_inquiry);
  if (left > Duration(0)) {
    membership_.inquire(0);
    return timer_.fire_by(transport_.now() + left);
  }
  const std::string findings = membership_.findings(0);
  throw Error(ErrorCode::deadline,
              fmt::format("{} waited {} to {} {} with tag {}{}{}", membership_.name(rank_),
                          to_string(operation.completion.timeout), verb,
                          operation.peer == Group::kAnySource ? "any rank" : membership_.name(operation.peer),
                          operation.tag, findings.empty() ? "" : ": ", findings));
}

// The control streams stay open, so that receipts which are on their way still arrive.
void PointToPoint::stop(const Error& error) {
  rendezvous_.close_all();
  unmatched_.clear();
  for (const auto& [rank, peer] : std::exchange(peers_, {})) {
    for (const Receipt& receipt : peer.receipts) receipt.completion.finish(std::nullopt, rank);
  }
  for (const auto& [number, send] : std::exchange(sends_, {})) send.completion.finish(error, -1);
  for (const Receive& receive : std::exchange(receives_, {})) receive.completion.finish(error, -1);
}

}  // namespace taketurns::collective
