#include "collective/mailbox.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "collective/note.h"
#include "collective/planner.h"

namespace taketurns::collective {
namespace {

/// Copying less than this costs less than a round trip.
constexpr size_t kParcelLimit = 240'000;
/// Bounds the memory that receivers spend on messages which they have not asked for.
constexpr size_t kMostParcelBytes = 4 << 20;
/// How often an operation that is near its timeout, and that nobody waits for, is looked at.
constexpr Duration kWaiterCheck = std::chrono::milliseconds(50);

}  // namespace

/// A failure empties the mailbox, so it is raised only once nothing points into that.
template <class Action>
void Mailbox::guarded(Action action) {
  try {
    action();
  } catch (const Error& error) {
    membership_.fail(error);
  }
  on_change_();
}

Mailbox::Mailbox(const std::vector<Lane>& lanes, const GroupOptions& options, Membership& membership,
                 std::function<void()> on_change)
    : transport_(*lanes[0].transport),
      rank_(options.rank),
      size_(static_cast<int>(options.members.size())),
      membership_(membership),
      on_change_(std::move(on_change)),
      notes_(transport_, {.name = options.name + "/offers",
                          .rank = rank_,
                          .members = options.members,
                          .urgent = true,
                          .on_change = [this](int peer) { guarded([&] { read_notes(peer); }); }}),
      parcels_(transport_, {.name = options.name + "/parcels",
                            .rank = rank_,
                            .members = options.members,
                            .on_change = [this](int peer) { guarded([&] { read_parcels(peer); }); }}),
      freight_(lanes, options, [this](const Error& error) { membership_.fail(error); }),
      alarm_(transport_, [this] { guarded([&] { check_deadlines(); }); }) {}

Mailbox::Pending Mailbox::pending(int peer, int tag, ElementType type, Ticket ticket) {
  alarm_.ring_by(transport_.now() + ticket.timeout - Membership::inquiry_lead(ticket.timeout));
  return {peer, tag, type, std::move(ticket)};
}

void Mailbox::connect(const std::vector<std::vector<Address>>& members, Striping striping) {
  freight_.connect(members);
  striping_ = striping;
}

void Mailbox::send(Input data, int destination, int tag, ElementType type, Ticket ticket) {
  const uint64_t number = offers_made_++;
  const bool is_small = data.size() <= kMostQuickBytes;
  const int lanes = striping_.lanes_for(data.size());
  const bool as_parcel =
      !is_small && lanes == 1 && data.size() < kParcelLimit && parcel_bytes_ + data.size() <= kMostParcelBytes;
  if (as_parcel) parcel_bytes_ += data.size();
  sends_.emplace(number, Send{pending(destination, tag, type, std::move(ticket)), data, as_parcel});
  guarded([&] {
    check_present(destination, "send to");
    notes_.open(destination);
    notes_.send(destination, write_note(Head{Word::offer, tag, number, data.size(), as_parcel ? 0 : lanes, type},
                                        is_small ? data : Input()));
    if (as_parcel) parcels_.send(destination, Payload::copy_of(data));
  });
}

void Mailbox::receive(Output data, int source, int tag, ElementType type, Ticket ticket) {
  const auto receive = receives_.insert(receives_.end(), {pending(source, tag, type, std::move(ticket)), data});
  guarded([&] {
    check_present(source, "receive from");
    const auto offer = std::find_if(offers_.begin(), offers_.end(), [&](const Offer& made) {
      return made.head.tag == tag && (source == Group::kAnySource || made.peer == source);
    });
    if (offer != offers_.end()) {
      match(receive, *offer);
      offers_.erase(offer);
    } else if (source != Group::kAnySource) {
      read_notes(source);
    } else {
      for (int peer = 0; peer < size_; ++peer) {
        if (peer == rank_) continue;
        notes_.listen(peer);
        read_notes(peer);
      }
    }
  });
}

void Mailbox::read_notes(int peer) {
  while (const std::optional<Message> message = notes_.receive(peer)) {
    membership_.expect(peer);
    Payload note = message->payload;
    const auto head = read_head<Head>(note.bytes);
    if (head.word == Word::offer) {
      arriving_[peer].push_back({peer, head, std::move(note)});
    } else if (const auto entry = sends_.find(head.number); entry != sends_.end()) {
      if (head.word == Word::wanted) {
        on_wanted(entry->second, head);
      } else {
        entry->second.taken = true;
        complete_if_done(head.number);
      }
    }
  }
  notes_.commit(peer);
  finish_receipts(peer);
  read_parcels(peer);
}

void Mailbox::read_parcels(int peer) {
  for (std::deque<Offer>& arriving = arriving_[peer]; !arriving.empty(); arriving.pop_front()) {
    Offer& offer = arriving.front();
    if (offer.head.announces_parcel()) {
      const std::optional<Message> parcel = parcels_.receive(peer);
      if (!parcel) return;
      parcels_.commit(peer);
      offer.data = parcel->payload;
    }
    on_offer(std::move(offer));
  }
}

void Mailbox::on_wanted(Send& send, const Head& head) {
  if (head.lanes < 1 || head.lanes > freight_.lanes())
    throw Error(ErrorCode::incompatible, "a peer asked for a message on lanes that were not offered");
  send.in_transit = true;
  freight_.send(send.peer, send.data, static_cast<int>(head.lanes), [this, number = head.number] {
    sends_.at(number).in_transit = false;
    complete_if_done(number);
  });
}

void Mailbox::on_offer(Offer offer) {
  const auto receive = std::find_if(receives_.begin(), receives_.end(), [&](const Receive& waiting) {
    return !waiting.number && waiting.tag == offer.head.tag &&
           (waiting.peer == Group::kAnySource || waiting.peer == offer.peer);
  });
  if (receive == receives_.end()) return offers_.push_back(std::move(offer));
  match(receive, offer);
}

void Mailbox::match(Receives::iterator receive, const Offer& offer) {
  if (offer.head.size != receive->data.size()) {
    throw Error(ErrorCode::incompatible,
                fmt::format("{} sent {} bytes with tag {}, but {} expects {}", membership_.name(offer.peer),
                            offer.head.size, offer.head.tag, membership_.name(rank_), receive->data.size()));
  }
  if (!receive->type.goes_with(offer.head.type)) {
    throw Error(ErrorCode::incompatible,
                fmt::format("{} sent {} with tag {}, but {} expects {}", membership_.name(offer.peer),
                            offer.head.type.name(), offer.head.tag, membership_.name(rank_), receive->type.name()));
  }
  receive->peer = offer.peer;
  receive->number = offer.head.number;
  if (offer.data.bytes.size() == offer.head.size) {
    std::copy(offer.data.bytes.begin(), offer.data.bytes.end(), receive->data.begin());
    return complete(receive);
  }
  // A rank that is still joining has only the first lane.
  const auto lanes = static_cast<int>(std::clamp<int64_t>(offer.head.lanes, 1, freight_.lanes()));
  freight_.receive(offer.peer, receive->data, lanes, [this, receive] { guarded([&] { complete(receive); }); });
  notes_.send(offer.peer, write_note(Head{.word = Word::wanted, .number = offer.head.number, .lanes = lanes}));
}

void Mailbox::complete(Receives::iterator receive) {
  notes_.send(receive->peer, write_note(Head{.word = Word::taken, .number = *receive->number}));
  receipts_[receive->peer].push_back({notes_.messages_sent(receive->peer), std::move(receive->ticket)});
  receives_.erase(receive);
}

void Mailbox::finish_receipts(int peer) {
  auto& receipts = receipts_[peer];
  for (; !receipts.empty() && notes_.delivered(peer, receipts.front().notes_sent); receipts.pop_front())
    receipts.front().ticket.finish(std::nullopt, peer);
}

void Mailbox::complete_if_done(uint64_t send_number) {
  const Send& send = sends_.at(send_number);
  if (!send.taken || send.in_transit) return;
  if (send.as_parcel) parcel_bytes_ -= send.data.size();
  send.ticket.finish(std::nullopt, rank_);
  sends_.erase(send_number);
}

void Mailbox::on_departure(int rank) {
  guarded([&] {
    notes_.close(rank);
    finish_receipts(rank);
    parcels_.close(rank);
    freight_.release(rank);
    arriving_.erase(rank);
    offers_.remove_if([&](const Offer& offer) { return offer.peer == rank; });
    for (const auto& [number, send] : sends_) {
      if (!send.taken) check_present(send.peer, "send to");
    }
    for (const Receive& receive : receives_) check_present(receive.peer, "receive from");
  });
}

void Mailbox::release_taken() {
  std::set<int> peers;
  for (const auto& [number, send] : sends_) {
    if (send.taken) peers.insert(send.peer);
  }
  for (const int peer : peers) freight_.release(peer);
}

void Mailbox::check_present(int peer, std::string_view verb) const {
  if (peer == Group::kAnySource) return;
  if (membership_.has_died(peer)) throw membership_.death_of(peer);
  if (!membership_.has_left(peer)) return;
  throw Error(ErrorCode::aborted, fmt::format("{} has left the group, so {} cannot {} it", membership_.name(peer),
                                              membership_.name(rank_), verb));
}

void Mailbox::check_deadlines() {
  for (auto& [number, send] : sends_) check_deadline(send, "send to");
  for (Receive& receive : receives_) check_deadline(receive, "receive from");
}

void Mailbox::check_deadline(Pending& operation, std::string_view verb) {
  const Duration before = std::exchange(operation.waited, operation.ticket.waited());
  const Duration left = operation.ticket.timeout - operation.waited;
  const Duration until_inquiry = left - Membership::inquiry_lead(operation.ticket.timeout);
  if (operation.waited == before) return alarm_.ring_by(transport_.now() + std::max(until_inquiry, kWaiterCheck));
  if (until_inquiry > Duration(0)) return alarm_.ring_by(transport_.now() + until_inquiry);
  if (left > Duration(0)) {
    membership_.inquire(0);
    return alarm_.ring_by(transport_.now() + left);
  }
  const std::string findings = membership_.findings(0);
  throw Error(
      ErrorCode::deadline,
      fmt::format("{} waited {} to {} {} with tag {}{}{}", membership_.name(rank_), to_string(operation.ticket.timeout),
                  verb, operation.peer == Group::kAnySource ? "any rank" : membership_.name(operation.peer),
                  operation.tag, findings.empty() ? "" : ": ", findings));
}

void Mailbox::stop(const Error& error, std::function<void()> on_stopped) {
  for (const auto& [peer, receipts] : std::exchange(receipts_, {})) {
    for (const Receipt& receipt : receipts) receipt.ticket.finish(std::nullopt, peer);
  }
  offers_.clear();
  arriving_.clear();
  freight_.stop([error, sends = std::exchange(sends_, {}), receives = std::exchange(receives_, {}),
                 on_stopped = std::move(on_stopped)] {
    for (const auto& [number, send] : sends) send.ticket.finish(error, -1);
    for (const Receive& receive : receives) receive.ticket.finish(error, -1);
    on_stopped();
  });
}

}  // namespace taketurns::collective
