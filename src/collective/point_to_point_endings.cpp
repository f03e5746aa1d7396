// How sends and receives end that can no longer be matched. Their data moves in point_to_point.cpp.
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "collective/point_to_point.h"

namespace taketurns::collective {
namespace {

/// How often an operation that is near its timeout, and that nobody waits for, is looked at.
constexpr Duration kWaiterCheck = std::chrono::milliseconds(50);
constexpr Duration kDeadlockCheck = std::chrono::milliseconds(250);
/// A change waits this long at most for a peer to say which messages it has matched, since that one may be cut off.
constexpr Duration kTimeToConfirm = std::chrono::seconds(2);

}  // namespace

void PointToPoint::on_departure(int rank) {
  guarded([&] {
    control_.close(rank);
    finish_receives(rank);
    close_rendezvous(rank);
    const Peer& peer = peers_[rank];
    std::deque<Ticket> matched;
    for (const auto* queue : {&peer.queues[kSmall].receives, &peer.queues[kLarge].receives, &peer.early_receives}) {
      for (const Receives::iterator receive : *queue) matched.push_back(receive->first);
    }
    peers_.erase(rank);
    for (const Ticket request : announced_.all_of(rank)) take_unmatched(request);
    if (!matched.empty()) fail_receives(std::move(matched), absence(rank, "receive from").value());
    backlog_.repeat([this, rank, error = absence(rank, "send to")] {
      const auto send = sends_.lower_bound({rank, 0});
      if (send == sends_.end() || send->second.peer != rank) return false;
      take_send(send).finish(error.value(), -1);
      return true;
    });
    for (const int source : {rank, Group::kAnySource}) end_receives_from(source);
    ask_if_ended(Group::kAnySource);
    deadlock_search_.on_departure();
  });
  if (!first_death_ && membership_.has_deaths()) first_death_ = transport_.awake();
  if (posted_.has(Group::kAnySource)) timer_.fire_by(transport_.awake());
}

void PointToPoint::end_receives_from(int source) {
  if (const std::optional<Error> error = obstacle_to_receive(source)) end_receives_from(source, *error);
}

void PointToPoint::end_receives_from(int source, const Error& error) {
  fail_receives(posted_.take_all_of(source), error);
}

// One may be withdrawn before its turn.
void PointToPoint::fail_receives(std::deque<Ticket> tickets, const Error& error) {
  backlog_.drain(std::move(tickets), [this, error = std::optional(error)](Ticket ticket) {
    if (const auto receive = receives_.find(ticket); receive != receives_.end())
      take_receive(receive).finish(error, -1);
  });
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

// Once a rank has died, one that asks for a change has probably given up the step whose message is awaited.
std::optional<Error> PointToPoint::obstacle_to_receive(int source) {
  if (std::optional<Error> error = absence(source, "receive from")) return error;
  if (source != Group::kAnySource)
    return last_calls_.has_ended(source) ? std::optional(last_calls_.doom(source, "receive from it")) : std::nullopt;
  if (!is_change_near_ || (last_calls_.first_active() && !membership_.has_deaths())) return std::nullopt;
  return last_calls_.doom(source, "receive from any rank");
}

void PointToPoint::end_calls(const std::vector<int>& excluded) {
  if (last_calls_.has_ended()) return;
  excluded_ = {excluded.begin(), excluded.end()};
  timer_.fire_by(confirmations_due_ = transport_.awake() + kTimeToConfirm);
  last_calls_.end();
  while (!unmatched_.empty()) refuse(take_unmatched(unmatched_.begin()->first));
  is_change_near_ = true;
  ask_awaited_peers();
}

void PointToPoint::on_change_elsewhere() {
  if (!std::exchange(is_change_near_, true)) guarded([&] { ask_awaited_peers(); });
}

void PointToPoint::ask_awaited_peers() {
  if (!has_joined_) return;
  std::set<int> peers;
  for (const auto& [key, send] : sends_) peers.insert(send.peer);
  for (const auto& [ticket, receive] : receives_) peers.insert(receive.peer);
  for (const int peer : peers) ask_if_ended(peer);
}

// For any source, one rank that may still send is enough.
void PointToPoint::ask_if_ended(int peer) {
  if (!is_change_near_ || !has_joined_) return;
  if (peer == Group::kAnySource) {
    end_receives_from(peer);
    if (!posted_.has(peer)) return;
    timer_.fire_by(transport_.awake() + kDeadlockCheck);
    return last_calls_.ask(last_calls_.first_active().value());
  }
  last_calls_.ask(peer);
  if (last_calls_.has_ended()) last_calls_.announce_to(peer);
}

bool PointToPoint::has_ended_calls(int rank) {
  if (rank == rank_) return last_calls_.has_ended();
  if (membership_.is_present(rank)) ask_if_ended(rank);
  return last_calls_.has_ended(rank);
}

void PointToPoint::refuse(const Request& request) { signal(request.peer, Kind::refusal, request.header.number); }

void PointToPoint::on_signal(int peer, const Header& header) {
  switch (header.kind) {
    case Kind::last_call:
      ++activity_;
      last_calls_.on_announced(peer);
      signal(peer, Kind::confirmation);
      end_receives_from(peer);
      return std::exchange(is_change_near_, true) ? ask_if_ended(Group::kAnySource) : ask_awaited_peers();
    case Kind::confirmation:
      return last_calls_.on_confirmed(peer);
    case Kind::refusal:
      if (const auto send = sends_.find({peer, header.number}); send != sends_.end())
        take_send(send).finish(last_calls_.doom(peer, "send to it"), -1);
      return;
    case Kind::question:
      deadlock_search_.on_question(peer);
      return signal(peer, Kind::answer, activity_if_blocked().value_or(0));
    case Kind::answer:
      return deadlock_search_.on_answer(peer, header.number > 0 ? std::optional(header.number) : std::nullopt);
    default:
      throw Error(ErrorCode::incompatible, fmt::format("{} sent a message of an unknown kind", membership_.name(peer)));
  }
}

bool PointToPoint::is_drained() const {
  if (membership_.has_deaths()) return true;
  const bool is_patient = transport_.awake() < confirmations_due_;
  const auto may_be_matched = [&](const auto& entry) {
    const int peer = entry.second.peer;
    if (peer == Group::kAnySource || excluded_.contains(peer)) return false;
    return last_calls_.has_ended(peer) || (is_patient && !last_calls_.has_confirmed(peer));
  };
  const auto is_busy = [&](const auto& entry) { return !entry.second.is_idle() && !excluded_.contains(entry.first); };
  return std::ranges::none_of(sends_, may_be_matched) && std::ranges::none_of(receives_, may_be_matched) &&
         std::ranges::none_of(peers_, is_busy);
}

bool PointToPoint::is_empty() const { return sends_.empty() && receives_.empty() && are_peers_idle(); }

bool PointToPoint::are_peers_idle() const {
  return std::ranges::all_of(peers_, [](const auto& entry) { return entry.second.is_idle(); });
}

std::optional<uint64_t> PointToPoint::activity_if_blocked() {
  const auto blocks = [](const auto& entry) { return entry.second.completion.attention().blocks_process; };
  const bool is_blocked =
      last_calls_.has_ended() || std::ranges::any_of(sends_, blocks) || std::ranges::any_of(receives_, blocks);
  if (!is_blocked || !are_peers_idle()) return std::nullopt;
  bool are_requests_read = true;
  for (const auto& [key, send] : sends_) {
    last_calls_.ask(send.peer);  // It reads no request until it has opened its streams.
    are_requests_read &= control_.is_done_with(send.peer, send.requests_sent);
  }
  return are_requests_read ? std::optional(activity_) : std::nullopt;
}

std::optional<uint64_t> PointToPoint::activity_if_blocked_by_any_source() {
  const bool is_blocked = std::ranges::any_of(posted_.all_of(Group::kAnySource), [&](Ticket ticket) {
    return receives_.at(ticket).completion.attention().blocks_process;
  });
  return is_blocked ? activity_if_blocked() : std::nullopt;
}

void PointToPoint::on_deadlock() {
  if (!is_change_near_) throw membership_.all_absences("every other rank is waiting for a message");
  end_receives_from(Group::kAnySource, last_calls_.doom(Group::kAnySource, "receive from any rank"));
}

void PointToPoint::check_deadlines() {
  next_check_ = transport_.awake() + kWaiterCheck;
  for (auto& [key, send] : sends_) check_deadline(send, "send to");
  for (auto& [ticket, receive] : receives_) check_deadline(receive, "receive from");
  if (transport_.awake() < confirmations_due_) timer_.fire_by(confirmations_due_);
  if (!posted_.has(Group::kAnySource) || (membership_.is_whole() && !is_change_near_)) return;
  timer_.fire_by(transport_.awake() + kDeadlockCheck);
  if (has_joined_ && transport_.awake() >= next_search_) {
    next_search_ = transport_.awake() + kDeadlockCheck;
    deadlock_search_.advance();
  }
}

std::string PointToPoint::describe(const Pending& operation, std::string_view verb) const {
  return fmt::format("{} {} with tag {}", verb,
                     operation.peer == Group::kAnySource ? "any rank" : membership_.name(operation.peer),
                     operation.tag);
}

void PointToPoint::check_deadline(Pending& operation, std::string_view verb) {
  const auto [waited, waited_at_all, _] = operation.completion.attention();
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

}  // namespace taketurns::collective
