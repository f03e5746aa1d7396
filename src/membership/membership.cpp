#include "membership/membership.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;
using Kind = Notice::Kind;

/// A silent rank may have succeeded and exited. The others get this long to end the operation that it had finished.
constexpr Duration kGracePeriod = 50ms;
/// A rank that another process claims shows within this time that it is still there.
constexpr Duration kTimeToBeReplaced = 1500ms;
/// Such a process greets several times within this, and so receives its refusal.
constexpr Duration kTimeToRefuse = 500ms;
/// In a larger group, a witness of every rank would take too many descriptors.
constexpr int kMaxRanksToWitnessAll = 64;
constexpr size_t kMaxNoticeText = 16 << 10;

Notice notice_of(Kind kind, const Error& error, uint64_t collectives = 0) {
  const std::span<const int> blamed = error.failed_ranks();
  return {kind,        static_cast<uint16_t>(error.code()),     blamed.empty() ? 0 : blamed.front(),
          collectives, shortened(error.what(), kMaxNoticeText), !blamed.empty()};
}

Error error_in(const Notice& notice) {
  return {static_cast<ErrorCode>(notice.code), notice.text, std::vector(notice.blames ? 1 : 0, notice.rank)};
}

}  // namespace

Membership::Membership(Environment& environment, const GroupOptions& options, const Charter* charter,
                       Callbacks callbacks)
    : Attendance(options),
      environment_(environment),
      silence_(options.silence),
      has_charter_(charter != nullptr),
      callbacks_(std::move(callbacks)),
      directory_(environment.transport, options, charter, environment.look_up),
      roster_{.transport = environment.transport,
              .name = options.name,
              .rank = options.rank,
              .members = options.members,
              .directory = directory_,
              .seat_of = std::bind_front(&Membership::seat_of, this),
              .describe = std::bind_front(&Membership::describe, this),
              .on_failed = std::bind_front(&Membership::on_stream_failed, this),
              .on_stuck = std::bind_front(&Membership::on_stream_stuck, this),
              .on_blocked = std::bind_front(&Membership::on_stream_blocked, this)},
      subscription_(environment.monitor, options.members.size(), options.silence, options.trust_closed_ports,
                    {.route_to = std::bind_front(&Directory::route_to, &directory_),
                     .describe = roster_.describe,
                     .on_change = std::bind_front(&Membership::on_peer_change, this),
                     .on_unreachable = std::bind_front(&Membership::on_unreachable, this),
                     .on_vanished = callbacks_.on_vanished}),
      meeting_(environment, roster_, options, charter,
               {.on_met = std::bind_front(&Membership::on_met, this),
                .on_notice = std::bind_front(&Membership::on_notice, this),
                .on_refused = std::bind_front(&Membership::on_farewell, this),
                .on_claimed = std::bind_front(&Membership::on_claimed, this),
                .on_stranger = std::bind_front(&Membership::on_stranger, this),
                .on_missing =
                    [this](int rank, bool has_ended) {
                      complaints_.suspect(rank);
                      has_ended ? record_death(rank, end_of(rank))
                                : time_out({ErrorCode::peer_silent, describe_unreached(rank), {rank}});
                    }}),
      neighbours_(roster_, *this, environment.monitor, subscription_, callbacks_.on_change),
      inquiry_(roster_, meeting_, neighbours_, callbacks_.collectives_called),
      timer_(environment.transport, [this] { check_deadlines(); }),
      seats_(options.members.size()) {
  seats_.front() = meeting_.own_seat();
  set_timeout(options.timeout);
  if (options.all_listening) watch_known_processes(charter);
}

void Membership::watch_known_processes(const Charter* charter) {
  if (charter != nullptr) {
    // The newcomers come last. Their applications have disproved all earlier news of them.
    for (int rank = roster_.size() - 1; rank >= 0; --rank) {
      if (charter->members[rank].previous) subscription_.believe_earlier_news();
      if (rank != roster_.rank) subscription_.add(rank, charter->members[rank].profile.card);
    }
    for (const int rank : meeting_.unmet()) subscription_.watch(rank, Watch::neighbour);
    return;
  }
  // A card whose witness has ended already may be that of a process before the present one.
  for (const int rank : meeting_.unmet()) {
    const auto known = environment_.known_cards.find(roster_.members[rank]);
    if (known == environment_.known_cards.end()) continue;
    if (environment_.monitor.sight_of(known->second) == Witness::Sight::connected)
      subscription_.add(rank, known->second);
    watch(rank);
  }
}

const Seat& Membership::gathered_seat(int rank) const {
  return seats_[(rank + seats_.size() - roster_.rank) % seats_.size()];
}

std::optional<Seat> Membership::seat_of(int rank) const {
  return has_seats_ || rank == roster_.rank ? gathered_seat(rank) : meeting_.seat_of(rank);
}

void Membership::on_met(int rank) {
  const Seat seat = meeting_.seat_of(rank).value();
  if (is_present(rank)) subscription_.add(rank, seat.card);
  neighbours_.on_met(rank, seat);
  callbacks_.on_change();
}

bool Membership::may_join() {
  for (int rank = 0; !has_seats_ && rank < roster_.size(); ++rank) {
    if (rank == roster_.rank || !is_present(rank)) continue;
    subscription_.add(rank, gathered_seat(rank).card);
    // Only the lower rank of a pair dials, so that they share one connection.
    if (roster_.size() <= kMaxRanksToWitnessAll) subscription_.witness(rank, rank > roster_.rank);
  }
  has_seats_ = true;
  return !subscription_.is_connecting();
}

// A process that was lost before the join may be the predecessor of a member.
void Membership::on_joined() {
  roster_.has_joined = true;
  for (int rank = 0; rank < roster_.size(); ++rank)
    environment_.known_cards[roster_.members[rank]] = gathered_seat(rank).card;
  subscription_.forget_first_loss();
  meeting_.on_joined();
  neighbours_.on_joined();
}

void Membership::keep_in_sight(int rank) {
  if (has_seats_ && (has_deaths() || !neighbours_.unanswering().empty())) neighbours_.watch_briefly(rank);
}

void Membership::set_timeout(Duration timeout) {
  timeout_ = timeout;
  roster_.silence = std::min(silence_, timeout - inquiry_lead(timeout) / 2);
  subscription_.set_silence(roster_.silence);
}

// A rank that has left still passes a failure on, since those beyond it may hear of it in no other way.
void Membership::fail(const Error& error) {
  if (failure_) return;
  neighbours_.flood(notice_of(Kind::failure, error, callbacks_.collectives_passed()), true);
  // The others see a silence for themselves.
  if (!has_left(roster_.rank) && error.code() != ErrorCode::peer_silent) neighbours_.spread_failure();
  fail_alone(error);
}

void Membership::abort(const Error& error) {
  if (!failure_) neighbours_.insist_on_failure();
  fail(error);
}

void Membership::fail_alone(const Error& error) {
  if (failure_) return;
  failure_ = explain(error);
  for (const int rank : error.failed_ranks()) {
    for (const int suspect : rank == roster_.rank ? neighbours_.unanswering() : std::vector{rank})
      complaints_.suspect(suspect);
  }
  complaints_.on_failure(roster_.transport.awake(), roster_.silence);
  meeting_.on_ended();
  if (has_left(roster_.rank)) return;
  if (error.code() == ErrorCode::peer_restarted && !claims_.empty())
    refusing_until_ = roster_.transport.awake() + kTimeToRefuse;
  roster_.farewell = to_reason(error.code() == ErrorCode::excluded ? Error(ErrorCode::aborted, error.what()) : error);
  callbacks_.on_failure(*failure_);
}

void Membership::limit_calls(uint64_t collectives) {
  if (collectives < call_limit_)
    neighbours_.flood({.kind = Kind::last_call, .number = call_limit_ = collectives}, true);
}

void Membership::leave(uint64_t collectives) {
  mark_left(roster_.rank);
  if (!failure_) {
    meeting_.on_ended();
    roster_.farewell = to_reason(collectives);
  }
  neighbours_.leave(collectives, !failure_ && has_joined());
}

bool Membership::deliver_last_notices() {
  return neighbours_.deliver_last_notices() && meeting_.unmet().empty() && roster_.transport.awake() >= refusing_until_;
}

void Membership::close() {
  meeting_.close();
  neighbours_.close();
  subscription_.clear();
  claims_.clear();
}

// The newcomer may be the next program of a rank that has finished. It then has only to wait for the others' next
// group, so it is turned away only if this one fails for a restart.
std::optional<std::string> Membership::on_claimed(int rank) {
  const bool is_new = !claims_.contains(rank) && !has_left(rank) && !has_left(roster_.rank);
  if (is_new && (!failure_ || has_died(rank))) {
    timer_.fire_by(claims_[rank] = roster_.transport.awake() + kTimeToBeReplaced);
    if (has_died(rank)) {
      record_death(rank, restart_of(rank));
    } else if (environment_.monitor.sight_of(seat_of(rank).value().card) == Witness::Sight::ended) {
      subscription_.report_replaced(rank);
    } else {
      neighbours_.tell(rank, {.kind = Kind::claimed, .rank = rank});
    }
  }
  if (!failure_ || failure_->code() != ErrorCode::peer_restarted || !claims_.contains(rank)) return std::nullopt;
  return to_reason(restart_of(rank));
}

void Membership::on_peer_change(int rank, PeerState state) {
  if (state == PeerState::ended || state == PeerState::replaced)
    return record_death(rank, state == PeerState::replaced || claims_.contains(rank) ? restart_of(rank) : end_of(rank));
  if (state == PeerState::lost) {
    record_loss(silence_of(rank));
    if (has_charter_ && !has_joined()) time_out(silence_of(rank));
  }
  if (state == PeerState::silent) inquiry_.on_silence();
  neighbours_.on_state_change();
}

// Without a witness, a rank that has finished and exited cannot be told from one that is frozen or cut off. If it is
// one of those, it fails the group itself when it hears of its death.
void Membership::on_unreachable(int rank, bool may_have_ended) {
  complaints_.suspect(rank);
  const Error error = silence_of(rank);
  has_joined() && may_have_ended ? record_death(rank, error) : time_out(error);
}

// A notice tells a failure in full, where a stream's reason may be cut short, so it is given time to arrive.
void Membership::on_stream_failed(int peer, const Error& error) {
  if (error.code() == ErrorCode::peer_restarted) return subscription_.report_replaced(peer);
  const std::optional<Farewell> farewell = find_farewell(error);
  if (farewell && std::holds_alternative<uint64_t>(*farewell)) record_departure(peer, std::get<uint64_t>(*farewell));
  if (has_left(peer)) return;
  // The process that this rank has met spoke its wire version, so another one is at that address.
  if (!farewell && error.code() == ErrorCode::incompatible && roster_.seat_of(peer))
    return subscription_.report_replaced(peer);
  if (!farewell) {
    const bool is_lost = error.code() != ErrorCode::system && error.code() != ErrorCode::message_too_large;
    return fail_after_grace(
        {error.code(), fmt::format("{} {} {}: {}", name(roster_.rank), is_lost ? "lost" : "has a failed stream with",
                                   name(peer), error.what())});
  }
  const Error told = as_told_by(peer, std::get<Error>(*farewell));
  const bool accuses = told.code() == ErrorCode::peer_silent && !told.failed_ranks().empty() &&
                       told.failed_ranks().front() != peer && !has_died(told.failed_ranks().front());
  if (!accuses || is_reached(peer)) return fail_after_grace(told);
  // This rank may not have been watching the sender, and so cannot know yet whether that one is deaf.
  if (!accusations_.try_emplace(peer, roster_.transport.awake() + PeerMonitor::kSilentAfter, told).second) return;
  neighbours_.watch_briefly(peer);
  check_accusations();
}

void Membership::check_accusations() {
  const Time now = roster_.transport.awake();
  if (pending_failure_ || failure_ || has_left(roster_.rank)) return;
  for (const auto& [sender, accusation] : accusations_) {
    const auto& [due, error] = accusation;
    if (is_reached(sender) || has_died(error.failed_ranks().front())) return fail_after_grace(error);
    if (now >= due) return fail_after_grace(deafness_of(sender, error));
    timer_.fire_by(now + kGracePeriod);
  }
}

void Membership::on_stream_stuck(int peer, bool has_opened) {
  neighbours_.watch_briefly(peer);
  if (!has_opened) return;
  subscription_.expect(peer);
  if (is_reached(peer)) complaints_.on_stalled(peer, roster_.transport.awake());
  // A stream shows a stall late, so the probes tell when a rank that can only dial out was last dialled.
  const Time dialled = environment_.monitor.links().contact(seat_of(peer).value().card.id).dialled;
  if (has_joined() && is_reached(peer) && dialled + roster_.silence <= roster_.transport.awake()) {
    complaints_.on_blocked(peer);
    time_out({ErrorCode::peer_silent,
              fmt::format("{} is dead or cut off: {} has been unable to dial it for {}", describe(peer),
                          name(roster_.rank), to_string(roster_.silence)),
              {peer}});
  }
}

bool Membership::is_reached(int rank) const {
  const Time reached = environment_.monitor.links().contact(seat_of(rank).value().card.id).reached;
  return is_present(rank) && reached + PeerMonitor::kSilentAfter >= roster_.transport.awake();
}

// A sender that is back from a short cut is the first to find a death, and is still silent here.
bool Membership::is_hearsay(int sender, const Error& error) const {
  if (error.code() != ErrorCode::peer_silent || error.failed_ranks().empty()) return false;
  const int blamed = error.failed_ranks().front();
  if (blamed < roster_.size() && subscription_.seems_gone(blamed)) return false;
  const PeerState state = subscription_.state(sender);
  return blamed != sender && !has_died(blamed) &&
         (has_died(sender) || state == PeerState::lost || (state == PeerState::silent && !is_reached(sender)));
}

Error Membership::as_told_by(int sender, const Error& error) const {
  const std::span<const int> blamed = error.failed_ranks();
  if (blamed.empty() || blamed.front() >= roster_.size()) return {error.code(), error.what()};
  return is_hearsay(sender, error) ? deafness_of(sender, error) : error;
}

Error Membership::deafness_of(int sender, const Error& accusation) const {
  return {accusation.code(),
          fmt::format("{} is cut off: it has not heard {}, and has missed the probes of {}", name(sender),
                      name(accusation.failed_ranks().front()), name(roster_.rank)),
          {sender}};
}

// The monitor judges a rank that does not answer it. This is for one whose probes pass, but whose data does not.
void Membership::on_stream_blocked(int peer, const std::string& cause) {
  if (!is_reached(peer)) return;
  complaints_.on_blocked(peer);
  if (!has_joined()) return time_out({ErrorCode::peer_silent, describe_unreached(peer), {peer}});
  time_out({ErrorCode::peer_silent,
            fmt::format("{} is cut off from {}, whose data has not reached it for {}: {}", describe(peer),
                        name(roster_.rank), to_string(roster_.silence), cause),
            {peer}});
}

void Membership::on_notice(const Seat& seat, int sender, const Notice& notice) {
  if (std::max(sender, notice.rank) >= roster_.size())
    return fail(Error(ErrorCode::incompatible, "the ranks disagree on the size of the group"));
  if (sender == roster_.rank) return;
  if (notice.kind == Kind::awaited) return callbacks_.on_awaited(sender);
  neighbours_.on_heard(sender, seat);
  if (has_left(roster_.rank)) timer_.fire_by(roster_.transport.awake());
  switch (notice.kind) {
    case Kind::hello:
      return notice.code != 0 ? record_departure(sender, notice.number) : void();
    case Kind::claimed:
      return has_left(roster_.rank) ? void() : fail(restart_of(roster_.rank));
    case Kind::farewell:
      return on_farewell(sender, parse_farewell(notice.text).value_or(uint64_t{0}));
    case Kind::heir:
      return neighbours_.on_heir();
    case Kind::last_call:
      limit_calls(notice.number);
      return callbacks_.on_call_limit();
    case Kind::failure:
      callbacks_.on_passed(notice.number);
      return fail(as_told_by(sender, error_in(notice)));
    case Kind::timed_out:
      return time_out(as_told_by(sender, error_in(notice)));
    case Kind::departure:
      if (notice.rank == sender && !has_left(roster_.rank)) {
        neighbours_.tell(sender, {Kind::heir});
        neighbours_.dismiss(sender);
      }
      return record_departure(notice.rank, notice.number);
    case Kind::death:
      if (is_hearsay(sender, error_in(notice))) return;
      return record_death(notice.rank, error_in(notice), notice.number);
    default:
      return inquiry_.on_notice(notice);
  }
}

void Membership::on_farewell(int rank, const Farewell& farewell) {
  neighbours_.dismiss(rank);
  const auto* failure = std::get_if<Error>(&farewell);
  if (failure != nullptr) fail(as_told_by(rank, *failure));
  record_departure(rank, failure != nullptr ? 0 : std::get<uint64_t>(farewell));
}

void Membership::check_deadlines() {
  const Time now = roster_.transport.awake();
  for (const auto& [rank, due] : claims_) {
    const Time reached = environment_.monitor.links().contact(seat_of(rank).value().card.id).reached;
    if (now < due) timer_.fire_by(due);
    if (now >= due && reached + PeerMonitor::kSilentAfter < due) subscription_.report_replaced(rank);
  }
  check_accusations();
  if (pending_failure_) {
    const auto& [due, error] = *pending_failure_;
    now < due ? timer_.fire_by(due) : has_left(roster_.rank) ? void() : fail(error);
  }
  callbacks_.on_change();
}

void Membership::record_departure(int rank, uint64_t collectives) {
  if (rank == roster_.rank || has_left(rank)) return;
  mark_left(rank);
  if (collectives > 0) said_goodbye_.push_back(rank);
  subscription_.excuse(rank);
  meeting_.give_up_on(rank);
  neighbours_.flood({Kind::departure, 0, rank, collectives}, true);
  neighbours_.on_gone();
  callbacks_.on_departure(rank, collectives);
}

// A rank cannot have finished a collective whose closing barrier another has not entered. Telling the others so spares
// them the wait for a rank that is busy. A restart says more than a silence, so it replaces that as the cause.
void Membership::record_death(int rank, const Error& error, uint64_t collectives) {
  if (has_left(rank)) return;
  if (rank == roster_.rank) return fail(error);
  const bool is_new = !has_died(rank);
  const bool is_cause = is_new || (error.code() == ErrorCode::peer_restarted && death_of(rank).code() != error.code());
  uint64_t& limit = limits_.try_emplace(rank, UINT64_MAX).first->second;
  const uint64_t lowest = std::min({limit, collectives, callbacks_.collectives_closing()});
  if (std::exchange(limit, lowest) == lowest && !is_cause) return;
  if (is_cause) {
    mark_dead(rank, error);
    roster_.deaths[rank] = to_reason(error);
  }
  Notice notice = notice_of(Kind::death, death_of(rank), lowest);
  notice.rank = rank;
  notice.blames = true;
  neighbours_.flood(notice, true);
  if (is_new) {
    subscription_.mourn(rank);
    subscription_.remove(rank);
    meeting_.give_up_on(rank);
    neighbours_.dismiss(rank);
    neighbours_.on_gone();
    callbacks_.on_death(rank, error);
  }
  callbacks_.on_limit(rank, lowest);
}

void Membership::record_loss(const Error& error) {
  for (const int rank : error.failed_ranks()) {
    if (mark_lost(rank)) callbacks_.on_lost(rank, error);
  }
}

void Membership::time_out(const Error& error) {
  if (pending_failure_ || failure_ || has_left(roster_.rank)) return;
  neighbours_.flood(notice_of(Kind::timed_out, error), false);
  record_loss(error);
  fail_after_grace(error);
}

void Membership::fail_after_grace(const Error& error) {
  if (pending_failure_ || failure_ || has_left(roster_.rank)) return;
  pending_failure_ = {roster_.transport.awake() + kGracePeriod, error};
  roster_.farewell = to_reason(error);
  timer_.fire_by(pending_failure_->first);
  callbacks_.on_grace_period();
}

}  // namespace taketurns::collective
