#include "faults/search/delivery_checker.h"

#include <algorithm>
#include <utility>

namespace taketurns::faults {
namespace {

bool reaches(const Cursor& a, const Cursor& b) {
  return std::tie(a.bytes, a.ended, a.messages) >= std::tie(b.bytes, b.ended, b.messages);
}

}  // namespace

bool DeliveryChecker::lies_in(const Source& source, const Cursor& place) const {
  Cursor with_digest = place;
  if (!stream_.durable) with_digest.digest = source.own_form_of(place).digest;
  return source.passes_through(with_digest, stream_.varies_boundaries);
}

// A sender that had saved the end need only be given the same bytes, however its messages part them.
bool DeliveryChecker::is_own(const Incarnation& sender, const Cursor& place) const {
  const bool had_ended = place.ended && place == sender.start;
  return had_ended ? sender.source->own_form_of(place) == place : lies_in(*sender.source, place);
}

bool DeliveryChecker::is_remembered() const {
  return stream_.durable && !stream_.repairable() && !stream_.ends[kSender].lost_state();
}

void DeliveryChecker::on_opened(Incarnation& end, const Cursor& start) {
  const auto require = [&](bool condition, std::string_view promise) {
    findings_.require(condition, end.label, promise);
  };
  const auto& [sender, receiver] = stream_.ends;
  end.start = end.handed_over = end.acknowledged = start;
  if (!stream_.durable) return require(start == Cursor{}, "an ephemeral stream starts at nothing");
  require((end.role == kSender ? committed_ends_ : commits_asked_).contains(key(start)),
          "a stream resumes at a place that was committed");
  if (start.messages > 0) findings_.reach(end.role == kSender ? "sender resumed" : "receiver resumed");
  if (start.ended) findings_.reach("resumed after the end");
  if (end.role == kSender && !sender.lost_state()) {
    require(reaches(start, sender.acknowledged), "an acknowledgement is saved before it is shown");
    require(start.bytes >= receiver.acknowledged.bytes, "a receiver is told only what the sender has saved");
  } else if (end.role == kReceiver && !receiver.lost_position) {
    require(reaches(start, committed_), "a commit is saved before it is shown");
    require(reaches(start, sender.acknowledged), "a commit is saved before it is acknowledged");
  }
}

void DeliveryChecker::on_seek_request(const Incarnation& sender, const Cursor& place, const Cursor& acknowledged) {
  findings_.require(acknowledged.bytes <= place.bytes, sender.label, "what is known to be lost is not acknowledged");
  EndCase& end = stream_.ends[kSender];
  const EndCase& receiver = stream_.ends[kReceiver];
  // The request may be older than the receiver's present state.
  end.knows_of_loss |= place.bytes < end.acknowledged.bytes && !end.lost_state() && !receiver.had_two_at_once &&
                       receiver.incarnations.back().handed_over.bytes < end.acknowledged.bytes;
}

// Attempts hold whatever the peer has forgotten. A peer that has itself been replaced may go on with the elder.
bool DeliveryChecker::keeps_order(Role role) const {
  const EndCase& peer = stream_.ends[other(role)];
  if (stream_.statement == Statement::attempts) return !peer.had_two_at_once;
  return !peer.lost_state() && (stream_.statement == Statement::none || !stream_.ends[role].had_two_at_once);
}

void DeliveryChecker::replace_elders(const Incarnation& successor) {
  if (!stream_.durable || successor.superseded) return;
  for (Incarnation& end : stream_.ends[successor.role].incarnations) {
    if (end.is_over() || end.replaced_at_byte || !end.superseded) continue;
    end.replaced_at_byte = furthest_byte_asked_;
    findings_.reach("replaced while alive");
  }
}

void DeliveryChecker::on_first_flow(Incarnation& end) {
  end.first_flowed_at_byte = furthest_byte_asked_;
  for (Incarnation& earlier : stream_.ends[end.role].incarnations) {
    if (earlier.first_flowed < end.opened && !earlier.fenced_at_byte) earlier.fenced_at_byte = furthest_byte_asked_;
  }
}

void DeliveryChecker::on_received(Incarnation& receiver, const Message& message) {
  const auto require = [&](bool condition, std::string_view promise) {
    findings_.require(condition, receiver.label, promise);
  };
  const Cursor before = std::exchange(receiver.handed_over, message.end);
  const ByteSpan bytes = message.payload.bytes;
  uncommitted_ends_[&receiver].push_back(key(message.end));
  require(
      !before.ended && message.end.messages == before.messages + 1 && message.end.bytes == before.bytes + bytes.size(),
      "messages come in order");
  require(!is_remembered() || message.end.messages > stream_.ends[kSender].acknowledged.messages,
          "an acknowledged message is not handed over again");

  const EndCase& sender = stream_.ends[kSender];
  // An untrue statement can let in an elder that had never attached, but not one that had.
  const bool is_ordered = keeps_order(kReceiver) || (!sender.lost_state() && receiver.fenced_at_byte);
  require(!stream_.durable || !is_ordered || !receiver.is_overtaken,
          "a receiver hands nothing over after its successor has");
  for (Incarnation& earlier : stream_.ends[kReceiver].incarnations)
    earlier.is_overtaken |= earlier.opened < receiver.opened;
  if (stream_.durable && !sender.lost_state() && before.bytes < sender.acknowledged.bytes &&
      !stream_.ends[kReceiver].had_two_at_once) {
    const ByteSpan earlier = sender.acknowledged_source->bytes().first(sender.acknowledged.bytes).subspan(before.bytes);
    const size_t common = std::min(earlier.size(), bytes.size());
    require(std::ranges::equal(earlier.first(common), bytes.first(common)), "a repair brings the acknowledged bytes");
  }

  // A digest covers all earlier bytes. Without one, the checker must track which sources still match, message by
  // message.
  std::vector<const Source*>& sources = possible_sources_[&receiver];
  if (stream_.durable || before.messages == 0) {
    sources.clear();
    for (const Source& source : stream_.sources) sources.push_back(&source);
  }
  std::erase_if(sources, [&](const Source* source) {
    return !lies_in(*source, message.end) ||
           !std::ranges::equal(bytes, source->bytes().first(message.end.bytes).subspan(before.bytes));
  });
  require(!sources.empty(), "all that is received is the start of one source, intact");
}

void DeliveryChecker::on_commit_asked(const Incarnation& receiver, const Cursor& place) {
  for (const Place& end : std::exchange(uncommitted_ends_[&receiver], {})) committed_ends_.insert(end);
  commits_asked_.insert(key(place));
  furthest_byte_asked_ = std::max(furthest_byte_asked_, place.bytes);
}

void DeliveryChecker::on_committed(const Incarnation& receiver, const Cursor& place) {
  findings_.require(commits_asked_.contains(key(place)), receiver.label, "only the application commits");
  if (reaches(place, committed_)) committed_ = place;
  EndCase& sender = stream_.ends[kSender];
  if (place.bytes >= sender.acknowledged.bytes) sender.knows_of_loss = false;
}

void DeliveryChecker::on_acknowledged(Incarnation& end, const Cursor& place) {
  const auto require = [&](bool condition, std::string_view promise) {
    findings_.require(condition, end.label, promise);
  };
  if (place == end.acknowledged || (end.role == kReceiver && place.messages <= end.start.messages)) return;
  const Cursor before = std::exchange(end.acknowledged, place);
  const bool is_lost = end.role == kSender && stream_.ends[kReceiver].lost_position;
  require(reaches(place, before) || is_lost, "acknowledgements go back only for a receiver that lost them");
  // A seek goes back to what the receiver was handed, all of which an earlier commit covered.
  if (!reaches(place, before) && !commits_asked_.contains(key(place))) return on_flushed(end, place);
  require(committed_ends_.contains(key(place)), "only what was committed is acknowledged");
  if (stream_.durable && end.fenced_at_byte && !stream_.ends[other(end.role)].lost_state()) {
    require(place.bytes <= *end.fenced_at_byte, "an incarnation that was succeeded acknowledges nothing new");
  }
  require(!keeps_order(end.role) || place.bytes <= end.replaced_at_byte.value_or(place.bytes),
          "a process that was replaced delivers nothing");
  if (end.role == kSender) {
    require(is_own(end, place), "what is acknowledged to a sender is its own bytes");
  } else if (is_remembered()) {
    for (uint64_t message = before.messages; message < place.messages; ++message) {
      require(delivered_.insert(message).second, "no two incarnations deliver one message");
    }
  }
  require(!end.seeks_absent_receiver, "only a stream's own receiver acknowledges");
  if (end.first_flowed != kNever && place.bytes > end.first_flowed_at_byte) replace_elders(end);
  EndCase& own = stream_.ends[end.role];
  if (!reaches(place, own.acknowledged)) return;
  own.acknowledged = place;
  own.acknowledged_source = end.source;
}

void DeliveryChecker::on_flushed(const Incarnation& sender, const Cursor& place) {
  findings_.reach("flushed");
  const bool committed = std::ranges::any_of(committed_ends_, [&](const Place& asked) {
    const Cursor commit{get<0>(asked), get<1>(asked), get<2>(asked), get<3>(asked)};
    return commit.bytes >= place.bytes && (commit.ended || !place.ended) &&
           (stream_.varies_boundaries || commit.ended || commit.messages >= place.messages) && is_own(sender, commit);
  });
  findings_.require(committed, sender.label, "a flush returns only once the sender's own bytes were committed");
}

void DeliveryChecker::on_commit_held(const Incarnation& receiver, const Cursor& place) {
  findings_.require(reaches(receiver.acknowledged, place) || !stream_.durable, receiver.label,
                    "a commit returns only once it is acknowledged");
  findings_.require(!place.ended || receiver.state == StreamState::finished, receiver.label,
                    "the commit of the end returns only once the stream is finished");
}

}  // namespace taketurns::faults
