#include "collective/communicator.h"

#include <fmt/format.h>

#include <utility>

#include "plan/planner.h"

namespace taketurns::collective {
namespace {

/// Closing drains for this long at most, and then waits as long again for its departure to be acknowledged.
constexpr Duration kDrainTime = std::chrono::seconds(1);

}  // namespace

Communicator::Communicator(Environment& environment, const GroupOptions& options, Callbacks callbacks,
                           const Charter* charter)
    : environment_(environment),
      rank_(options.rank),
      callbacks_(std::move(callbacks)),
      meter_(environment.transport, options),
      backlog_(environment.transport, std::bind_front(&Communicator::on_backlog_change, this)),
      membership_(environment, options, charter,
                  {.on_failure = [this](const Error& error) { stop(error); },
                   .on_departure = [this](int rank, uint64_t collectives) { on_departure(rank, collectives); },
                   .on_death = [this](int rank, const Error& error) { on_death(rank, error); },
                   .on_lost = callbacks_.on_death,
                   .on_limit = [this](int rank, uint64_t collectives) { scheduler_.on_loss(rank, collectives); },
                   .collectives_closing = [this] { return scheduler_.closing(); },
                   .collectives_passed = [this] { return scheduler_.passed(); },
                   .on_passed = [this](uint64_t collectives) { scheduler_.on_finished_elsewhere(collectives); },
                   .on_grace_period = std::bind_front(&Communicator::on_grace_period, this),
                   .collectives_called = [this] { return scheduler_.submitted(); },
                   .on_change = [this] { membership_.has_joined() ? continue_closing() : scheduler_.resume(); },
                   .on_awaited = [this](int rank) { stopped_ ? void() : point_to_point_.on_awaited(rank); },
                   .on_call_limit =
                       [this] {
                         point_to_point_.on_change_elsewhere();
                         scheduler_.resume();
                       },
                   .on_vanished = std::bind_front(&CallMeter::on_vanished, &meter_)}),
      point_to_point_(membership_, backlog_, options.timeout_after_death,
                      [this] {
                        continue_ending_calls();
                        continue_closing();
                      }),
      scheduler_(environment, membership_, backlog_, [this] { on_scheduler_change(); }),
      order_(backlog_, std::bind_front(&Scheduler::submit, &scheduler_)),
      succession_(environment, membership_, options, charter,
                  {.own_progress = [this] { return progress(); },
                   .on_progress = std::bind_front(&Communicator::on_progress_elsewhere, this),
                   .on_end = std::bind_front(&Communicator::on_outcome, this)}),
      timer_(environment.transport, [this] {
        check_held_calls();
        continue_closing();
      }) {
  Plan join = Planner(rank_, options.members).join(membership_.seats());
  join.call.root = options.anchor.value_or(-1);
  submit(std::move(join), {options.timeout, [](const std::optional<Error>&, int) {}});
}

void Communicator::submit(Plan plan, Completion completion, CallOrder::Id place) {
  if (succession_.is_ready() && !stopped_) abort("it called a collective after asking for the next generation");
  completion = meter_.collective(plan, std::move(completion));
  order_.add(place, std::move(plan), std::move(completion));
  check_held_calls();
}

void Communicator::give_up_place(CallOrder::Id place) {
  held_since_.reset();
  order_.give_up(place);
  on_backlog_change();
}

void Communicator::on_backlog_change() {
  continue_ending_calls();
  succession_.on_change();
  check_held_calls();
  report_closed();
}

void Communicator::send(Input data, int destination, int tag, const MessageTerms& terms, Completion completion,
                        std::optional<CallOrder::Id> place) {
  check_overtaking({true, tag, destination}, place, completion.id);
  if (stopped_) return completion.finish(stopped_, -1);
  point_to_point_.send(data, destination, tag, terms, meter_.message(destination, data.size(), std::move(completion)));
}

void Communicator::receive(Output data, int source, int tag, const MessageTerms& terms, Completion completion,
                           std::optional<CallOrder::Id> place) {
  check_overtaking({false, tag, source}, place, completion.id);
  if (stopped_) return completion.finish(stopped_, -1);
  point_to_point_.receive(data, source, tag, terms, meter_.message(source, data.size(), std::move(completion)));
}

void Communicator::check_overtaking(const CallOrder::Mailbox& mailbox, std::optional<CallOrder::Id> place,
                                    CallOrder::Id call) {
  if (stopped_ || !place || order_.add_message(*place, call, mailbox)) return;
  fail_locally(
      {ErrorCode::invalid_argument,
       fmt::format("a callback's {0} with tag {1} was overtaken by a later {0} of its caller's, so the two may have "
                   "been swapped. Give a callback's messages tags of their own",
                   mailbox.sends ? "send" : "receive", mailbox.tag)});
}

bool Communicator::withdraw(uint64_t id) {
  const bool is_withdrawn = point_to_point_.withdraw(id);
  if (is_withdrawn) meter_.on_withdrawn(id);
  return is_withdrawn;
}

void Communicator::on_loaded() {
  if (stopped_) return;
  point_to_point_.on_loaded();
  scheduler_.resume();
}

void Communicator::abort(std::string_view reason) {
  meter_.on_abort();
  succession_.stop_awaiting_newcomers();
  membership_.abort(
      Error(ErrorCode::aborted, fmt::format("{} aborted the group: {}", membership_.name(rank_), reason)));
}

// A message that a change has doomed must not abort the collectives that the change lets finish. And the error
// that has stopped this rank, such as its exclusion, may not be true of the others.
void Communicator::fail(const Error& error) {
  if (!stopped_ && !LastCalls::is_doom(error)) membership_.fail(error);
}

void Communicator::fail_locally(const Error& error) {
  membership_.abort(Error(error.code(), fmt::format("on {}, {}", membership_.name(rank_), error.what())));
}

void Communicator::on_departure(int rank, uint64_t collectives) {
  meter_.on_departure(rank);
  callbacks_.on_departure(rank);
  scheduler_.on_departure(rank, collectives);
  point_to_point_.on_departure(rank);
  succession_.on_change();
}

void Communicator::on_death(int rank, const Error& error) {
  meter_.on_death(rank);
  callbacks_.on_death(rank, error);
  if (stopped_) return;
  scheduler_.on_death(rank);
  point_to_point_.on_departure(rank);
}

void Communicator::on_grace_period() {
  scheduler_.release_stalled_peers();
  point_to_point_.release_received_sends();
}

void Communicator::on_scheduler_change() {
  if (membership_.has_joined() && !stopped_) point_to_point_.on_joined();
  if (membership_.has_joined() && !std::exchange(has_joined_, true)) {
    const Roster& roster = membership_.roster();
    if (!stopped_)
      job_ = roster.transport.join_job(
          {rank_, roster.size(), [&roster](int rank) { return roster.directory.dialled(rank); }});
    callbacks_.on_joined();
  }
  if (!stopped_ && !scheduler_.is_empty() &&
      scheduler_.succeeded() >= std::min(elsewhere_.held, membership_.call_limit())) {
    membership_.fail(
        {ErrorCode::aborted, fmt::format("{} called collective {}, where another rank shrinks or grows the group",
                                         membership_.name(rank_), scheduler_.succeeded())});
  }
  continue_ending_calls();
  succession_.on_change();
  check_held_calls();
  continue_closing();
}

void Communicator::end_collectives() {
  is_limit_due_ = true;
  continue_ending_calls();
}

void Communicator::end_calls(Completion completion) {
  if (!last_call_) last_call_.emplace();
  awaiting_idle_.push_back(std::move(completion));
  continue_ending_calls();
}

bool Communicator::has_ended_calls(int rank) { return point_to_point_.has_ended_calls(rank); }

// The callbacks that have a place in the order may still make calls.
void Communicator::continue_ending_calls() {
  if (!order_.is_empty()) return;
  if (std::exchange(is_limit_due_, false) && !stopped_) {
    membership_.limit_calls(scheduler_.submitted());
    point_to_point_.on_change_elsewhere();
  }
  if (!last_call_) return;
  if (!stopped_) point_to_point_.end_calls(*last_call_);
  succession_.on_change();
  if (awaiting_idle_.empty()) return;  // A change of this group tells the limit by itself.
  if (!stopped_) membership_.limit_calls(scheduler_.submitted());
  if (!backlog_.is_empty() || (!stopped_ && !(scheduler_.is_empty() && point_to_point_.is_empty()))) return;
  for (const Completion& completion : std::exchange(awaiting_idle_, {})) completion.finish(std::nullopt, -1);
}

std::optional<Progress> Communicator::progress() const {
  if (!backlog_.is_empty()) return std::nullopt;
  if (stopped_) {
    const uint64_t held = std::min(held_at_stop_, mismatched_collective(*stopped_).value_or(UINT64_MAX));
    return Progress{held, std::min(held, scheduler_.passed())};
  }
  if (!scheduler_.is_empty() || !order_.is_empty() || !point_to_point_.is_drained()) return std::nullopt;
  return Progress{scheduler_.succeeded(), scheduler_.succeeded()};
}

void Communicator::on_progress_elsewhere(const Progress& progress) {
  point_to_point_.on_change_elsewhere();
  if (std::exchange(elsewhere_, progress) == progress) return;
  scheduler_.on_finished_elsewhere(progress.passed);
  scheduler_.resume();
}

void Communicator::change(const ChangeOptions& options, std::function<void(const Succession::Outcome&)> on_outcome) {
  if (outcome_) return on_outcome(*outcome_);
  on_outcome_ = std::move(on_outcome);
  meter_.begin_call();
  succession_.request(options);
  last_call_ = options.excluded;
  continue_ending_calls();
}

void Communicator::skip(std::function<void(const Succession::Outcome&)> on_outcome,
                        std::function<void()> on_joined_elsewhere) {
  if (outcome_) return on_outcome(*outcome_);
  on_skipped_ = std::move(on_outcome);
  succession_.request_provisionally([this, report = std::move(on_joined_elsewhere)] {
    on_skipped_ = nullptr;
    report();
  });
}

void Communicator::give_up_on_newcomer(int rank) {
  succession_.give_up_on(rank);
  membership_.fail(
      {ErrorCode::peer_silent, membership_.name(rank) + " has stopped asking to join, and its port is closed", {rank}});
}

void Communicator::on_outcome(const Succession::Outcome& outcome) {
  outcome_ = outcome;
  if (const auto* error = std::get_if<Error>(&outcome)) meter_.on_stopped(*error);
  if (const auto* next = std::get_if<Succession::Next>(&outcome)) {
    membership_.fail_alone(
        {ErrorCode::aborted, fmt::format("the group has gone on as generation {}", next->charter.generation)});
    const uint64_t dropped = held_at_stop_ - std::min(held_at_stop_, next->charter.collectives + 1);
    ids_in_doubt_.resize(ids_in_doubt_.size() - std::min<size_t>(dropped, ids_in_doubt_.size()));
    callbacks_.on_settled(ids_in_doubt_);
  } else if (const auto& error = std::get<Error>(outcome); succession_.is_bound()) {
    membership_.fail_alone(error);
  } else if (phase_ == Phase::open) {
    leave(error);
  }
  if (succession_.is_bound()) finish_closing();
  if (on_skipped_) std::exchange(on_skipped_, nullptr)(outcome);
  if (!on_outcome_) return;
  meter_.end_call();
  std::exchange(on_outcome_, nullptr)(outcome);
}

// The scheduler has no deadline for calls that it has not been given.
void Communicator::check_held_calls() {
  const Completion* held = scheduler_.is_empty() ? order_.first_held() : nullptr;
  if (held == nullptr) return held_since_.reset();
  const Time now = environment_.transport.awake();
  if (!held_since_) {
    held_since_ = now;
    held_reporter_ = {};
  }
  held_reporter_.check(now - *held_since_, membership_, 0, [] { return "for an earlier callback to return"; });
  timer_.fire_by(now + held_reporter_.time_left(now - *held_since_));
  if (now < *held_since_ + held->timeout) return timer_.fire_by(*held_since_ + held->timeout);
  membership_.fail(
      Error(ErrorCode::deadline, fmt::format("on {}, a collective has waited {} for an earlier callback to return",
                                             membership_.name(rank_), to_string(held->timeout))));
}

void Communicator::stop(const Error& error) {
  if (stopped_) return;
  stopped_ = error;
  if (error.code() == ErrorCode::aborted) succession_.stop_awaiting_newcomers();
  job_.reset();
  meter_.on_stopped(error);
  held_at_stop_ = scheduler_.closing();
  ids_in_doubt_ = scheduler_.closing_ids();
  callbacks_.on_failure(error);
  point_to_point_.stop(error);
  scheduler_.stop(error);
  order_.stop();
  continue_ending_calls();
  succession_.on_change();
}

void Communicator::close(std::function<void()> on_closed) {
  on_closed_ = std::move(on_closed);
  if (phase_ != Phase::open) return report_closed();
  phase_ = Phase::draining;
  closing_since_ = environment_.transport.awake();
  succession_.withdraw(closed_error());
  continue_closing();
}

void Communicator::continue_closing() {
  const auto waits_until = [this](Time limit) {
    if (environment_.transport.awake() >= limit) return false;
    timer_.fire_by(limit);
    return true;
  };
  if (phase_ == Phase::draining) {
    // The others need this rank to join even if it has nothing to do. And the notice of a departure travels by many
    // routes, so it could overtake the receipt for a message.
    const bool is_needed = scheduler_.succeeded() == 0 || !point_to_point_.settled();
    if (!stopped_ && is_needed && waits_until(closing_since_ + kDrainTime)) return;
    leave(closed_error());
  }
  if (phase_ == Phase::leaving && (membership_.deliver_last_notices() || !waits_until(closing_since_ + 2 * kDrainTime)))
    finish_closing();
}

void Communicator::leave(const Error& error) {
  if (std::exchange(phase_, Phase::leaving) == Phase::open)
    timer_.fire_by(closing_since_ = environment_.transport.awake());
  membership_.leave(scheduler_.passed());
  stop(error);
}

void Communicator::finish_closing() {
  phase_ = Phase::closed;
  point_to_point_.close();
  membership_.close();
  report_closed();
}

void Communicator::report_closed() {
  if (phase_ == Phase::closed && backlog_.is_empty() && on_closed_)
    environment_.post(std::exchange(on_closed_, nullptr));
}

}  // namespace taketurns::collective
