#include "membership/membership.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/despite_exceptions.h"
#include "membership/control_message.h"
#include "membership/farewell.h"
#include "membership/unreachable.h"
#include "plan/ring.h"

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxInquiryTime = 2s;
constexpr Duration kSlowPeerCheck = 1s;
/// No further rank is sought while so many neighbours outside the gap do not answer.
constexpr int kMaxUnanswering = 32;
/// A silent rank may have succeeded and exited. The others get this long to end the operation that it had finished.
constexpr Duration kGracePeriod = 50ms;
/// A second process that claims a rank retries several times within this, and so receives its refusal.
constexpr Duration kTimeToRefuse = 500ms;
constexpr size_t kMaxNamed = 8;

}  // namespace

Membership::Membership(Environment& environment, const GroupOptions& options, Callbacks callbacks)
    : transport_(environment.transport),
      environment_(environment),
      options_(options),
      callbacks_(std::move(callbacks)),
      directory_(transport_, options, environment.look_up),
      roster_{.transport = transport_,
              .name = options.name,
              .rank = options.rank,
              .members = options.members,
              .directory = directory_,
              .is_held = std::bind_front(&Membership::is_held, this),
              .is_silent =
                  [this](int peer) {
                    const std::optional<Address> address = directory_.dialled(peer);
                    return !address || environment_.silent_flows.include(transport_, *address);
                  },
              .on_replaced = [this](int peer) { announce_death(peer, restart_of(peer)); },
              .on_claimed = std::bind_front(&Membership::on_claimed, this),
              .on_failed = std::bind_front(&Membership::on_data_failed, this),
              .on_stalled = std::bind_front(&Membership::on_data_stalled, this),
              .on_slow_to_open =
                  [this](int peer) {
                    slow_peers_.insert(peer);
                    slow_peers_timer_.fire_by(transport_.awake() + kSlowPeerCheck);
                  }},
      neighbours_(roster_, options.trust_closed_ports ? &environment : nullptr,
                  {.on_notice =
                       [this](Input body) {
                         const auto header = take_header<Header>(body);
                         on_notice(header, {reinterpret_cast<const char*>(body.data()), body.size()});
                       },
                   .on_failed = std::bind_front(&Membership::on_notices_failed, this),
                   .on_stall =
                       [this] {
                         if (transport_.awake() < inquiry_ends_) report_silence();
                       },
                   .on_silence = std::bind_front(&Membership::on_silence, this),
                   .on_death =
                       [this](int peer) {
                         announce_death(
                             peer, {ErrorCode::peer_silent,
                                    fmt::format("{} at {} is dead or cut off: it is silent, and its port is closed",
                                                name(peer), directory_.describe(peer))});
                       },
                   .on_suspect = std::bind_front(&Membership::seek, this),
                   .on_duplicate = [this](int peer) { fail(restart_of(peer)); },
                   .on_stranger = std::bind_front(&Membership::on_stranger, this),
                   .on_change = callbacks_.on_change}),
      timer_(transport_,
             [this] {
               if (pending_failure_) {
                 const auto& [time, error] = *pending_failure_;
                 transport_.awake() < time ? timer_.fire_by(time) : fail(error);
               }
               check_accusations();
               if (transport_.awake() < refusing_until_) timer_.fire_by(refusing_until_);
               callbacks_.on_change();
             }),
      slow_peers_timer_(transport_, [this] { check_slow_peers(); }),
      states_(options.members.size()),
      others_present_(states_.size() - 1) {
  set_timeout(options.timeout);
  if (options.all_listening) neighbours_.expect_all();
}

Membership::~Membership() {
  if (lingering_name_) environment_.lingering.erase(*lingering_name_);
  if (failure_ || has_left(options_.rank)) despite_exceptions([this] { neighbours_.channels().close_all(); });
}

std::string Membership::name(int rank) const {
  return fmt::format("rank {}", options_.job_ranks.empty() ? rank : options_.job_ranks[rank]);
}

std::string Membership::names(std::span<const int> ranks) const {
  const size_t named = ranks.size() > kMaxNamed ? kMaxNamed - 1 : ranks.size();
  std::vector<std::string> parts;
  for (const int rank : ranks.first(named)) parts.push_back(name(rank));
  if (named < ranks.size()) parts.push_back(fmt::format("{} more", ranks.size() - named));
  return fmt::to_string(fmt::join(parts, ", "));
}

Error Membership::all_deaths() const {
  Error first = death_of(dead_.front());
  if (dead_.size() == 1) return first;
  return {first.code(),
          fmt::format("{}; {} ended without a goodbye too", first.what(), names(std::span(dead_).subspan(1)))};
}

Error Membership::all_absences(std::string_view effect) const {
  std::vector<int> ranks;
  for (int rank = 0; rank < std::ssize(states_); ++rank) {
    if (has_left(rank)) ranks.push_back(rank);
  }
  if (ranks.empty()) return all_deaths();
  const std::string departures = fmt::format("{} {} left the group", names(ranks), ranks.size() == 1 ? "has" : "have");
  if (!has_deaths())
    return {ErrorCode::aborted, effect.empty() ? departures : fmt::format("{}, and {}", departures, effect)};
  const Error deaths = all_deaths();
  return {deaths.code(), fmt::format("{}; {}", deaths.what(), departures)};
}

Error Membership::restart_of(int rank) const {
  return {ErrorCode::peer_restarted, fmt::format("{} has restarted, or two processes claim that rank", name(rank))};
}

Duration Membership::inquiry_lead(Duration timeout) { return std::min(timeout / 4, kMaxInquiryTime); }

void Membership::on_joined(uint64_t attempt) {
  roster_.attempt = attempt;
  neighbours_.on_joined();
}

void Membership::set_timeout(Duration timeout) {
  roster_.silence = std::min(options_.silence, timeout - inquiry_lead(timeout) / 2);
}

void Membership::fail(const Error& error) {
  if (failure_ || has_left(options_.rank)) return;
  flood({Notice::failure, static_cast<uint16_t>(error.code())}, error.what());
  // The others see a silence for themselves, and in a wide cut every rank would dial every other.
  error.code() != ErrorCode::peer_silent ? neighbours_.spread_failure() : neighbours_.check_soon();
  failure_ = error;
  roster_.farewell = to_reason(error);
  refuse_newcomers();
  callbacks_.on_failure(error);
}

void Membership::leave(uint64_t collectives) {
  states_[options_.rank] = RankState::left;
  if (!failure_) roster_.farewell = to_reason(collectives);
  flood({Notice::departure, 0, options_.rank, collectives});
  if (!failure_) neighbours_.seek_heir();
}

// A rank that never came within the timeout, or was never reached, is not waited for again. Nor does a group keep its
// place after such a fault or a restart, since a new process cannot know how many groups it has missed. It loses the
// place instead, since a rank that is only late may still make this group.
Duration Membership::linger() {
  const bool keeps_place = !has_joined() && (!failure_ || failure_->code() == ErrorCode::aborted);
  if (!has_joined() && !keeps_place) {
    for (const int peer : first_neighbours(options_.rank, static_cast<int>(states_.size()))) {
      if (!neighbours_.channels().has_met(peer)) environment_.lost_places.add(roster_.name, roster_.members[peer]);
    }
  }
  neighbours_.linger(keeps_place);
  lingering_name_ = environment_.lingering.insert(roster_.name);
  if (has_joined()) return roster_.silence;
  const bool gave_up =
      failure_ && (failure_->code() == ErrorCode::deadline || failure_->code() == ErrorCode::peer_silent);
  return gave_up ? Duration(0) : options_.timeout;
}

void Membership::make_way_for(const GroupOptions& later) {
  const std::vector<int> unmet = neighbours_.channels().unmet();
  neighbours_.make_way_for(later);
  const std::vector<int> kept = neighbours_.channels().unmet();
  for (const int peer : unmet) {
    if (!std::ranges::binary_search(kept, peer)) environment_.lost_places.add(roster_.name, roster_.members[peer]);
  }
}

void Membership::end_lingering() {
  for (const int peer : neighbours_.channels().unmet())
    environment_.lost_places.add(roster_.name, roster_.members[peer]);
}

bool Membership::is_held() const {
  if (has_joined()) return false;
  const auto [first, end] = environment_.lingering.equal_range(roster_.name);
  return (first != end && first != lingering_name_) || environment_.lost_places.obstacle_to(options_);
}

void Membership::inquire(uint64_t sequence) { on_notice({Notice::inquiry, 0, 0, sequence}); }

std::string Membership::findings(uint64_t sequence, bool needs_any_rank) {
  const std::string answered = answers(sequence);
  if (needs_any_rank && !is_whole()) return answered + (answered.empty() ? "" : "; ") + all_absences().what();
  return answered.empty() && has_deaths() ? all_deaths().what() : answered;
}

std::string Membership::answers(uint64_t sequence) {
  if (const auto obstacle = environment_.lost_places.obstacle_to(options_); obstacle && !has_joined()) return *obstacle;
  report_silence();
  for (const Notice notice : {Notice::silent, Notice::late}) {
    std::vector<int> ranks;
    for (const auto& [about, seen] : recent_notices_.all()) {
      const auto [kind, rank, number] = about;
      const bool applies = kind == static_cast<uint16_t>(notice) && (notice == Notice::silent || number == sequence);
      if (applies && transport_.awake() - seen.time <= kMaxInquiryTime + 2 * RecentNotices::kMinInterval)
        ranks.push_back(rank);
    }
    if (ranks.empty()) continue;
    const bool one = ranks.size() == 1;
    if (notice == Notice::silent) {
      std::string unreached;
      for (const int neighbour : neighbours_.unanswering()) {
        if (unreached.empty()) unreached = describe_unreached(neighbour);
      }
      return fmt::format("{} {} not answering{}{}", names(ranks), one ? "is" : "are", unreached.empty() ? "" : "; ",
                         unreached);
    }
    return fmt::format("{} {} not called it", names(ranks), one ? "has" : "have");
  }
  return {};
}

std::optional<Error> Membership::interpret(int peer, const Error& error, Source source) {
  const std::optional<Farewell> farewell = find_farewell(error);
  if (farewell && std::holds_alternative<uint64_t>(*farewell))
    record_departure(peer, std::get<uint64_t>(*farewell), source);
  if (has_left(peer)) return std::nullopt;
  if (farewell) return std::get<Error>(*farewell);
  return Error(error.code(), fmt::format("{} lost {}: {}", name(options_.rank), name(peer), error.what()));
}

// The abort of a data stream can overtake the rank's last notices. So its streams of notices stay open, and the others
// are not told, until the news comes by those too.
void Membership::record_departure(int rank, uint64_t collectives, Source source) {
  if (rank == options_.rank) return;
  if (source == Source::notices) {
    neighbours_.on_goodbye(rank);
    if (announced_departures_.insert(rank).second) flood({Notice::departure, 0, rank, collectives});
  }
  if (has_left(rank)) return;
  set_state(rank, RankState::left);
  neighbours_.on_gone(rank);
  callbacks_.on_departure(rank, collectives);
}

void Membership::announce_death(int rank, const Error& error) {
  on_notice({Notice::death, static_cast<uint16_t>(error.code()), rank, UINT64_MAX}, error.what());
  callbacks_.on_change();
}

// A rank cannot have finished a collective whose closing barrier another has not entered. Telling the others so spares
// them the wait for a rank that is busy. A restart says more than a silence, so it replaces that as the cause.
void Membership::record_death(const Header& header, std::string_view text) {
  const int rank = header.rank;
  const Error error(static_cast<ErrorCode>(header.code), std::string(text));
  if (has_left(rank)) return;
  if (rank == options_.rank) return fail(error);
  const uint64_t limit = std::min(header.number, callbacks_.collectives_closing());
  const auto [entry, is_new] = deaths_.try_emplace(rank, Death{error, limit});
  Death& death = entry->second;
  const bool is_restart = error.code() == ErrorCode::peer_restarted && death.error.code() != error.code();
  if (!is_new && !is_restart && limit >= death.collectives) return;
  death = {is_restart ? error : death.error, std::min(limit, death.collectives)};
  flood({Notice::death, static_cast<uint16_t>(death.error.code()), rank, death.collectives}, death.error.what());
  if (is_new) {
    set_state(rank, RankState::dead);
    neighbours_.on_gone(rank);
    callbacks_.on_death(rank, error);
  }
  callbacks_.on_limit(rank, death.collectives);
}

// The newcomer may be the next program of a rank that has finished, or the same process in its next group of this name.
// It then has only to wait, so it is turned away only if the group fails for a restart.
void Membership::on_claimed(int peer) {
  if (has_left(peer) || has_left(options_.rank) || (failure_ && !has_died(peer) && !claimed_.contains(peer))) return;
  claimed_.insert(peer);
  has_died(peer) ? announce_death(peer, restart_of(peer)) : neighbours_.on_claimed(peer);
  refuse_newcomers();
}

void Membership::refuse_newcomers() {
  if (!failure_ || failure_->code() != ErrorCode::peer_restarted) return;
  for (const int peer : claimed_) {
    if (!neighbours_.channels().refuse_newcomer(peer, to_reason(restart_of(peer)))) continue;
    refusing_until_ = transport_.awake() + kTimeToRefuse;
    timer_.fire_by(refusing_until_);
  }
}

void Membership::on_stranger(int peer) {
  fail(Error(ErrorCode::incompatible,
             fmt::format("{} lists {} at {}, but a process at {} with another list of members answers for it; it may "
                         "be left over from an earlier launch",
                         name(options_.rank), name(peer), directory_.describe(peer),
                         to_string(neighbours_.channels().status(peer).peer.value_or(Address())))));
}

// A rank that is leaving too closes its streams with its goodbye. Any other reason is that of a member.
void Membership::on_notices_failed(int peer, const Error& error) {
  const std::optional<Farewell> farewell = find_farewell(error);
  if (!farewell || std::holds_alternative<Error>(*farewell)) neighbours_.on_heir();
  if (const std::optional<Error> failure = interpret(peer, error, Source::notices)) fail(*failure);
}

// A notice tells the cause in full, where a stream's reason may be cut short, so it is given time to arrive.
void Membership::on_data_failed(int peer, const Error& error) {
  if (const std::optional<Error> failure = interpret(peer, error, Source::data))
    fail_after_grace(*failure, std::nullopt);
  callbacks_.on_change();
}

void Membership::on_silence(int neighbour) {
  const std::string silence = to_string(roster_.silence);
  if (const std::string unreached = describe_unreached(neighbour); !unreached.empty()) {
    on_lasting_silence(neighbour, neighbour, unreached);
  } else if (neighbours_.are_all_silent()) {
    on_lasting_silence(neighbour, options_.rank,
                       fmt::format("{} is cut off: for {} it has heard neither {} nor any other", name(options_.rank),
                                   silence, name(neighbour)));
  } else {
    on_lasting_silence(neighbour, neighbour,
                       fmt::format("{} at {} is dead or cut off: {} has not heard it for {}", name(neighbour),
                                   directory_.describe(neighbour), name(options_.rank), silence));
  }
}

void Membership::on_data_stalled(int peer, const std::string& cause) {
  on_lasting_silence(peer, std::nullopt,
                     fmt::format("{} at {} is cut off from {}, whose data has not reached it for {}: {}", name(peer),
                                 directory_.describe(peer), name(options_.rank), to_string(roster_.silence), cause));
  callbacks_.on_change();
}

// Without a witness, a rank that has finished and exited cannot be told from one that is frozen or cut off. If it is
// one of those, it fails the group itself when it hears of its death.
void Membership::on_lasting_silence(int peer, std::optional<int> culprit, const std::string& text) {
  if (has_joined() && neighbours_.may_have_ended(peer)) return announce_death(peer, {ErrorCode::peer_silent, text});
  if (failure_ && culprit) {
    if (*culprit != options_.rank) accuse(*culprit, text);
    return callbacks_.on_death(*culprit, {ErrorCode::peer_silent, text});
  }
  on_notice({Notice::timed_out, 0, culprit.value_or(0), culprit ? 1U : 0U}, text);
}

// A denial answers only the silences before it, so each later one opens the next round.
void Membership::accuse(int neighbour, std::string_view text) {
  const std::optional<Time> since = neighbours_.silent_since(neighbour);
  if (std::exchange(accused_silences_[neighbour], since) == since) return;
  const Accusation& last = accusations_[neighbour];
  if (last.round == 0 || last.is_denied) on_accusation({Notice::accusation, 0, neighbour, last.round + 1}, text);
}

// The accuser may be the one that is deaf or cut off. So the others believe it only if the rank does not answer, by any
// route, for a silence of their own.
void Membership::on_accusation(const Header& header, std::string_view text) {
  const Time due = transport_.awake() + roster_.silence;
  Accusation& accusation = accusations_[header.rank];
  if (has_left(options_.rank) || header.number <= accusation.round) return;
  accusation = {.round = header.number, .due = due, .text = std::string(text)};
  flood(header, text);
  timer_.fire_by(due);
  if (header.rank == options_.rank) on_denial({Notice::denial, 0, options_.rank, header.number});
}

void Membership::on_denial(const Header& header) {
  Accusation& accusation = accusations_[header.rank];
  const bool is_news = header.number > accusation.round || (header.number == accusation.round && !accusation.is_denied);
  if (has_left(options_.rank) || !is_news) return;
  accusation.round = header.number;
  accusation.is_denied = true;
  flood(header);
}

void Membership::check_accusations() {
  for (auto& [rank, accusation] : accusations_) {
    if (accusation.is_denied || !accusation.due || has_left(rank)) continue;
    if (transport_.awake() < *accusation.due) {
      timer_.fire_by(*accusation.due);
    } else {
      accusation.due.reset();
      callbacks_.on_death(rank, {ErrorCode::peer_silent, accusation.text});
    }
  }
}

// A stream also stays unopened while its peer has yet to make the call, but then the peer's endpoint answers. One
// behind NAT does not, until it is told to dial out.
//
// In a cut or an overload every pair is silent, and a notice and two neighbours for each would swamp the group. While
// no rank has gone, each has neighbours that would see its death, and one unreachable rank is enough to fail the group.
// So peers are then sought late, and one at a time. Those in a gap are neighbours already, and share one notice.
void Membership::check_slow_peers() {
  std::erase_if(slow_peers_, [this](int peer) {
    return !has_joined() || neighbours_.is_expected(peer) || !roster_.is_silent(peer);
  });
  std::erase_if(silent_since_, [this](const auto& entry) { return !slow_peers_.contains(entry.first); });
  const Time now = transport_.awake();
  auto unanswering = std::ranges::count_if(neighbours_.unanswering(), [this](int peer) { return !is_in_gap(peer); });
  for (const int peer : seek_in_gap(std::exchange(slow_peers_, {}))) {
    const Time since = silent_since_.try_emplace(peer, now - kSlowPeerCheck).first->second;
    if (is_whole() ? unanswering > 0 || now - since < roster_.silence / 10 : unanswering >= kMaxUnanswering) continue;
    seek(peer);
    ++unanswering;
  }
  if (!silent_since_.empty()) slow_peers_timer_.fire_by(now + kSlowPeerCheck);
}

// A rank behind NAT has had no reason to answer so far, so its silence counts from now.
void Membership::seek(int rank) {
  if (states_[rank] != RankState::present || has_left(options_.rank)) return;
  on_notice({Notice::unreached, 0, rank, static_cast<uint64_t>(options_.rank)});
  neighbours_.adopt(rank);
  neighbours_.expect(rank);
}

std::set<int> Membership::seek_in_gap(std::set<int> ranks) {
  if (has_left(options_.rank)) return ranks;
  std::vector<int> sought;
  for (const int rank : ranks) {
    if (is_in_gap(rank) && states_[rank] == RankState::present) sought.push_back(rank);
  }
  if (!sought.empty()) on_notice({Notice::gap, 0, options_.rank, std::bit_cast<uint64_t>(neighbours_.gap())});
  for (const int rank : sought) {
    ranks.erase(rank);
    neighbours_.expect(rank);
  }
  return ranks;
}

bool Membership::is_in_gap(int rank) const {
  return neighbours_.gap().holds(rank, options_.rank, static_cast<int>(states_.size()));
}

void Membership::on_notice(const Header& header, std::string_view text) {
  const auto rank = static_cast<size_t>(header.rank);
  if (rank >= states_.size() || (header.notice == Notice::unreached && header.number >= states_.size()))
    return fail(Error(ErrorCode::incompatible, "the ranks disagree on the size of the group"));
  switch (header.notice) {
    case Notice::failure:
      return fail(Error(static_cast<ErrorCode>(header.code), std::string(text)));
    case Notice::timed_out:
      if (pending_failure_ || has_left(options_.rank)) return;
      flood(header, text);
      return fail_after_grace(Error(ErrorCode::peer_silent, std::string(text)),
                              header.number == 1 ? std::optional(header.rank) : std::nullopt);
    case Notice::departure:
      return record_departure(header.rank, header.number, Source::notices);
    case Notice::death:
      return record_death(header, text);
    case Notice::accusation:
      return on_accusation(header, text);
    case Notice::denial:
      return on_denial(header);
    default:
      return on_passing_notice(header);
  }
}

void Membership::on_passing_notice(const Header& header) {
  const std::optional<uint16_t> round = recent_notices_.admit(
      {static_cast<uint16_t>(header.notice), header.rank, header.number}, header.code, transport_.awake());
  if (!round) return;
  flood({header.notice, *round, header.rank, header.number});
  if (header.notice == Notice::inquiry) {
    inquiry_ends_ = transport_.awake() + kMaxInquiryTime + RecentNotices::kMinInterval;
    report_silence();
    if (callbacks_.collectives_called() <= header.number) on_notice({Notice::late, 0, options_.rank, header.number});
  } else if (header.notice == Notice::unreached && header.rank == options_.rank) {
    neighbours_.adopt(static_cast<int>(header.number));
  } else if (header.notice == Notice::gap) {
    const auto gap = std::bit_cast<Neighbours::Gap>(header.number);
    if (gap.holds(options_.rank, header.rank, static_cast<int>(states_.size()))) neighbours_.adopt(header.rank);
  } else if (header.notice == Notice::summons) {
    callbacks_.on_summons(header.number);
  }
}

void Membership::set_state(int rank, RankState state) {
  if (std::exchange(states_[rank], state) == RankState::present) {
    --others_present_;
  }
  state == RankState::dead ? dead_.push_back(rank) : void(std::erase(dead_, rank));
}

void Membership::fail_after_grace(const Error& error, std::optional<int> silent_rank) {
  if (pending_failure_ || failure_ || has_left(options_.rank)) return;
  pending_failure_ = {transport_.awake() + kGracePeriod, error};
  roster_.farewell = to_reason(error);
  timer_.fire_by(pending_failure_->first);
  callbacks_.on_grace_period(silent_rank, error);
}

// A group that has failed still tells who has gone, since the join of another may be waiting for that rank. A rank that
// is sought must hear of that too, or it would seem to have ended.
void Membership::flood(const Header& header, std::string_view text) {
  const bool is_loss = header.notice == Notice::departure || header.notice == Notice::death ||
                       header.notice == Notice::accusation || header.notice == Notice::denial;
  const bool is_search = header.notice == Notice::unreached || header.notice == Notice::gap;
  if (failure_ && !is_loss && !is_search) return;
  const bool lasts = is_loss || header.notice == Notice::failure;
  neighbours_.flood(encode_message(header, std::as_bytes(std::span(text))), lasts);
}

void Membership::report_silence() {
  if (neighbours_.are_all_silent()) return on_notice({Notice::silent, 0, options_.rank});
  for (const int neighbour : neighbours_.unanswering()) on_notice({Notice::silent, 0, neighbour});
}

std::string Membership::describe_unreached(int neighbour) {
  Channels& channels = neighbours_.channels();
  if (channels.status(neighbour).state != StreamState::opening) return {};
  const std::optional<Address> peer = directory_.listed(neighbour);
  const std::string cause =
      peer ? likely_cause(directory_.listed(options_.rank).value_or(*peer), *peer, channels.heard_from(neighbour),
                          environment_.was_refused(*peer, transport_.now() - 5s))
           : directory_.failure_of(neighbour);
  return fmt::format("{} at {} has never answered {} at {}: {}", name(neighbour), directory_.describe(neighbour),
                     name(options_.rank), directory_.describe(options_.rank), cause);
}

}  // namespace taketurns::collective
