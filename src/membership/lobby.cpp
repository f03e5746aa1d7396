#include "membership/lobby.h"

#include "membership/farewell.h"

namespace taketurns::collective {
namespace {

constexpr size_t kMaxFarewells = 1024;

}  // namespace

Lobby::Lobby(PeerMonitor& monitor) : monitor_(monitor) {
  monitor.set_handlers({std::bind_front(&Lobby::on_message, this), std::bind_front(&Lobby::on_greeting, this)});
}

uint64_t Lobby::enter(const Ticket& ticket, Callbacks callbacks) {
  serials_[{ticket.name, ticket.generation, ticket.rank}] = ++last_serial_;
  open_.emplace(last_serial_, Entry{ticket, std::move(callbacks)});
  return last_serial_;
}

void Lobby::leave(uint64_t serial, const std::string& farewell) {
  const auto entry = open_.extract(serial);
  if (entry.empty()) return;
  const Ticket& ticket = entry.mapped().ticket;
  serials_.erase({ticket.name, ticket.generation, ticket.rank});
  if (!ticket.generation) {
    Series& series = series_of(ticket);
    series.on_closed(farewell);
    archive_->store(ticket.series(), series);
  }
  if (farewells_.size() >= kMaxFarewells) farewells_.erase(farewells_.begin());
  farewells_[serial] = farewell;
}

Series& Lobby::series_of(const Ticket& ticket) {
  const auto [entry, is_new] = series_.try_emplace(ticket.series());
  if (is_new) entry->second = archive_->find(entry->first).value_or(Series());
  return entry->second;
}

Blob Lobby::on_greeting(PeerId sender, const Address& from, bool is_reply, ByteSpan bytes) {
  std::optional<Greeting> greeting = take_record<Greeting>(bytes);
  if (!greeting) return registry_.on_greeting(sender, from, is_reply, bytes);
  greeting->seat.card.id = sender;
  const auto serial = serials_.find({std::string(greeting->name), greeting->generation, greeting->to});
  const auto open = serial != serials_.end() ? open_.find(serial->second) : open_.end();
  const bool is_for_it = open != open_.end() && (greeting->generation || open->second.ticket.list == greeting->list);
  if (!is_for_it && !greeting->is_refusal()) {
    if (const std::optional<std::string> reason = refusal_of(*greeting)) return encode(greeting->refusal(*reason));
  }
  return open != open_.end() ? open->second.callbacks.on_greeting(*greeting, from, is_reply) : Blob();
}

std::optional<std::string> Lobby::refusal_of(const Greeting& greeting) {
  if (greeting.generation) {
    const auto latest = latest_generations_.find(greeting.name);
    if (latest == latest_generations_.end() || *greeting.generation >= latest->second) return std::nullopt;
    return to_reason(uint64_t{0});
  }
  const auto entry = series_.find({std::string(greeting.name), greeting.list, greeting.to});
  if (entry == series_.end()) return std::nullopt;
  // A process that no group of this one's has seen may be waiting for this one's own successor.
  Series& series = entry->second;
  const auto rank = static_cast<int>(greeting.from);
  if (series.partner(rank) == 0) series.on_seen(rank, greeting.seat.card.id);
  return series.partner(rank) == greeting.seat.card.id ? series.refusal(greeting) : std::nullopt;
}

void Lobby::on_message(PeerId sender, ByteSpan bytes) {
  const std::optional<Envelope> envelope = take_record<Envelope>(bytes);
  if (!envelope) return;
  const Notice& notice = envelope->notice;
  if (notice.kind >= Notice::Kind::knowledge) return registry_.on_message(sender, *envelope);
  if (const auto open = open_.find(envelope->to); open != open_.end())
    return open->second.callbacks.on_notice({{sender}, envelope->from}, static_cast<int>(envelope->sender), notice);
  const auto farewell = farewells_.find(envelope->to);
  if (farewell == farewells_.end() || notice.kind > Notice::Kind::claimed) return;
  monitor_.send(sender, encode(Envelope{envelope->from,
                                        envelope->to,
                                        static_cast<uint32_t>(notice.rank),
                                        {.kind = Notice::Kind::farewell, .text = farewell->second}}));
}

}  // namespace taketurns::collective
