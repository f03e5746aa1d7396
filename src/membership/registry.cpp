#include "membership/registry.h"

#include "base/wildcard.h"

namespace taketurns::collective {
namespace {

constexpr size_t kMaxRemembered = 1024;
constexpr size_t kWelcomePart = MessagePipe::kMaxMessageSize / 2;

std::string text_of(ByteSpan bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

}  // namespace

void Registry::on_message(PeerId sender, const Envelope& envelope) {
  const Notice& notice = envelope.notice;
  if (notice.kind == Notice::Kind::welcome) return on_welcome(sender, envelope);
  const Voter voter(envelope.to, notice.rank);
  const auto rank = static_cast<int>(envelope.sender);
  const std::optional<Knowledge> knowledge = parse_knowledge(std::as_bytes(std::span(notice.text)));
  if (const auto open = voters_.find(voter); open != voters_.end()) {
    if (notice.kind == Notice::Kind::probe) return open->second.on_probe(sender, rank);
    return knowledge ? open->second.on_knowledge(sender, rank, *knowledge) : void();
  }
  const auto former = former_voters_.find(voter);
  if (former == former_voters_.end()) return;
  if (notice.code == 0) tell(voter, sender, rank, former->second.last_knowledge, true);
  if (!knowledge || std::cmp_greater_equal(rank, knowledge->size) || !knowledge->left[rank]) return;
  former->second.late_leavers.insert(rank);
  for (const auto& [other, callbacks] : voters_) {
    if (callbacks.predecessor == voter) callbacks.on_late_leaver();
  }
}

std::set<int> Registry::late_leavers(const Voter& voter) const {
  return former_voters_.contains(voter) ? former_voters_.at(voter).late_leavers : std::set<int>();
}

void Registry::leave(const Voter& voter, Blob last) {
  if (voters_.erase(voter) == 0 || last.empty()) return;
  former_voters_[voter] = {std::move(last)};
  in_order_of_leaving_.push_back(voter);
  if (in_order_of_leaving_.size() <= kMaxRemembered) return;
  former_voters_.erase(in_order_of_leaving_.front());
  in_order_of_leaving_.pop_front();
}

uint64_t Registry::tell(const Voter& from, PeerId process, int rank, ByteSpan knowledge, bool is_last) {
  return monitor_.send(process,
                       encode(Envelope{.to = from.first,
                                       .sender = static_cast<uint32_t>(from.second),
                                       .notice = {Notice::Kind::knowledge, is_last, rank, 0, text_of(knowledge)}}));
}

uint64_t Registry::ask_for_data(const Voter& from, PeerId process, int rank) {
  return monitor_.send(
      process, encode(Envelope{from.first, 0, static_cast<uint32_t>(from.second), {Notice::Kind::probe, 0, rank}}));
}

Blob Registry::on_greeting(PeerId sender, const Address& from, bool is_reply, ByteSpan bytes) {
  if (is_reply) {
    const std::optional<JoinAnswer> answer = take_record<JoinAnswer>(bytes);
    const auto awaited = answer ? awaited_.find(answer->ticket) : awaited_.end();
    if (awaited != awaited_.end() && awaited->second.callbacks.on_answer)
      awaited->second.callbacks.on_answer(*answer, sender, from);
    return {};
  }
  const std::optional<JoinRequest> request = take_record<JoinRequest>(bytes);
  if (!request || request->applicant.card.id != sender || request->applicant.listed.port == 0) return {};
  const auto voter =
      std::ranges::find_if(voters_, [&](const auto& entry) { return entry.second.name == request->name; });
  const bool is_member = voter != voters_.end();
  if (is_member && voter->second.states_site != request->states_site)
    return encode(JoinAnswer{.ticket = request->ticket, .is_refused = true});
  on_request(*request, from);
  return encode(JoinAnswer{request->ticket, is_member, is_member ? voter->second.refer() : std::nullopt});
}

void Registry::on_request(JoinRequest request, const Address& from) {
  forget_silent_applicants();
  Profile& profile = request.applicant;
  if (std::ranges::count(used_tickets_, std::pair(profile.card.id, request.ticket)) > 0) return;
  if (is_wildcard(profile.listed)) {
    profile.routes = {from.with_port(profile.listed.port)};
    if (!is_loopback(from)) profile.listed = profile.route();
  }
  const std::string name(request.name);
  std::erase_if(applicants_, [&](const auto& entry) {
    return entry.first.first == name && entry.second.newcomer.profile.route() == profile.route();
  });
  applicants_[{name, profile.card.id}] = {
      {.profile = profile, .ticket = request.ticket, .public_host = request.public_host},
      request.ahead,
      monitor_.now()};
}

void Registry::forget_silent_applicants() {
  std::erase_if(applicants_,
                [this](const auto& entry) { return entry.second.heard + PeerMonitor::kSilentAfter < monitor_.now(); });
}

std::vector<Registry::Applicant> Registry::applicants(const std::string& name) {
  forget_silent_applicants();
  std::vector<Applicant> found;
  for (const auto& [key, applicant] : applicants_) {
    if (key.first == name) found.push_back(applicant);
  }
  return found;
}

void Registry::forget(const Newcomer& applicant) {
  std::erase_if(applicants_, [&](const auto& entry) { return entry.second.newcomer.is(applicant); });
  if (std::ranges::count(used_tickets_, std::pair(applicant.profile.card.id, applicant.ticket)) > 0) return;
  used_tickets_.emplace_back(applicant.profile.card.id, applicant.ticket);
  if (used_tickets_.size() > kMaxRemembered) used_tickets_.pop_front();
}

uint64_t Registry::welcome(const Newcomer& newcomer, int rank, ByteSpan charter) {
  uint64_t number = 0;
  for (size_t start = 0; start < charter.size(); start += kWelcomePart) {
    const ByteSpan part = charter.subspan(start, std::min(kWelcomePart, charter.size() - start));
    const bool is_last = start + part.size() == charter.size();
    number = monitor_.send(newcomer.profile.card.id,
                           encode(Envelope{.to = newcomer.ticket,
                                           .notice = {Notice::Kind::welcome, is_last, rank, start, text_of(part)}}));
  }
  return number;
}

void Registry::on_welcome(PeerId sender, const Envelope& envelope) {
  const auto awaited = awaited_.find(envelope.to);
  if (awaited == awaited_.end()) return;
  const Notice& notice = envelope.notice;
  std::string& text = awaited->second.parts[sender];
  if (notice.number != text.size()) return;
  text += notice.text;
  ByteSpan bytes = std::as_bytes(std::span(text));
  const std::optional<Charter> charter = notice.code != 0 ? take_record<Charter>(bytes) : std::nullopt;
  if (charter && notice.rank < std::ssize(charter->members) &&
      charter->members[notice.rank].profile.card.id == monitor_.card().id) {
    Awaited& request = awaited->second;
    request.parts.erase(sender);
    if (request.entered == charter->id) return;
    const auto enter = request.callbacks.on_welcome;
    if (!enter) return decline(*charter, notice.rank, sender);
    request.entered = charter->id;
    give_up_welcome(envelope.to);
    enter(*charter, notice.rank, sender);
  }
}

void Registry::give_up_welcome(uint64_t ticket) {
  const auto awaited = awaited_.find(ticket);
  if (awaited == awaited_.end() || !std::exchange(awaited->second.callbacks, {}).on_welcome) return;
  given_up_.push_back(ticket);
  if (given_up_.size() <= kMaxRemembered) return;
  awaited_.erase(given_up_.front());
  given_up_.pop_front();
}

void Registry::decline(const Charter& charter, int rank, PeerId member) {
  Knowledge last{.size = static_cast<uint32_t>(charter.members.size())};
  last.left.set(rank);
  const Voter voter(charter.id, rank);
  if (!voters_.try_emplace(voter).second) return;
  leave(voter, encode(last));
  for (int other = 0; other < std::ssize(charter.members); ++other) {
    if (charter.members[other].profile.card.id == member) tell(voter, member, other, encode(last), true);
  }
}

}  // namespace taketurns::collective
