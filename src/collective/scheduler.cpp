#include "collective/scheduler.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <utility>

namespace taketurns::collective {
namespace {

/// Bounds the work of one pass over the collectives. Later ones wait in a queue.
constexpr size_t kMaxActive = 1024;
/// Small steps pass bulk data and count toward no burst, so only a few collectives at a time may send them.
constexpr size_t kMaxEagerRunning = 16;
/// See Channels::remind().
constexpr Duration kFirstReminder = std::chrono::seconds(1);
constexpr Duration kReminderInterval = std::chrono::milliseconds(200);

}  // namespace

const Footprint& Scheduler::Collective::footprint() {
  if (!cached_footprint) cached_footprint.emplace(plan);
  return *cached_footprint;
}

bool Scheduler::Collective::holds_result() const {
  for (size_t index = 0; index < kSizeClasses; ++index) {
    if (bulk_left[index] && (!runs[index] || !runs[index]->has_result())) return false;
  }
  return true;
}

/// A failure empties the lists of collectives, so it is raised only after the stack has unwound.
template <class Action>
void Scheduler::guarded(Action action) {
  try {
    if (!failure_) action();
  } catch (const Error& error) {
    membership_.fail(error);
  }
  on_change_();
}

template <class Action>
void Scheduler::for_each_channels(Action action) {
  action(eager_.channels());
  for (const auto& runner : runners_) {
    action(runner->channels());
    runner->review_links();
  }
}

Scheduler::Scheduler(Environment& environment, Membership& membership, Backlog& backlog,
                     std::function<void()> on_change)
    : environment_(environment),
      transport_(environment.transport),
      rank_(membership.roster().rank),
      membership_(membership),
      backlog_(backlog),
      on_change_(std::move(on_change)),
      survey_(environment, membership),
      eager_(membership,
             [this](int peer) {
               environment_.local_events += expects_message_soon() ? 1 : 0;
               guarded([&] {
                 eager_.read(peer);
                 advance();
               });
             }),
      timer_(transport_, [this] { guarded([this] { check_oldest(); }); }) {
  for (size_t index = 0; index < kSizeClasses; ++index) {
    // The smallest transfers would be over before another shard had woken.
    Dealer* const dealer = index > 0 ? environment.dealer : nullptr;
    runners_[index] = std::make_unique<BulkRunner>(environment, membership.roster(), fmt::format("bulk{}", index),
                                                   dealer, [this, index] { on_bulk_change(index); });
  }
}

void Scheduler::submit(Plan plan, Completion completion) {
  if (failure_)
    return backlog_.repeat(
        [this, completion = std::move(completion)] { return completion.finish(failure_, -1), false; });
  assert((submitted_ == 0) == (plan.call.kind == CallKind::join));
  queued_.push_back({submitted_++, std::move(plan), std::move(completion)});
  guarded([this] { advance(); });
}

void Scheduler::resume() {
  if (!membership_.has_joined()) eager_.channels().open_deferred();
  guarded([this] { advance(); });
}

bool Scheduler::expects_message_soon() const {
  return layout_ && !layout_->topology().crossing().is_long() && !active_.empty() && active_.front().bulk_left.none();
}

// This runs for every chunk, so it looks at the other collectives only when one's steps are done.
void Scheduler::on_bulk_change(size_t size_class) {
  guarded([&] {
    BulkRunner& runner = *runners_[size_class];
    const bool has_news = runner.take_news();
    if (runner.is_idle() && !has_news) return;
    environment_.local_events += layout_->topology().host_count() == 1 && runner.width() == 1 ? 1 : 0;
    runner.advance();
    if (runner.take_news() || has_news) advance();
  });
}

// Starting one collective's large steps can bring an earlier one's to their end.
void Scheduler::advance() {
  do {
    pass();
  } while (std::ranges::count_if(runners_, [](const auto& runner) { return runner->take_news(); }) > 0);
  check_oldest();
}

// A collective depends only on earlier ones, so one pass in order does all that is possible.
void Scheduler::pass() {
  Earlier earlier;
  for (auto collective = active_.begin();;) {
    if (collective == active_.end()) {
      if (!admit()) break;
      collective = std::prev(active_.end());
    }
    if (advance(*collective, earlier) && collective == active_.begin() &&
        eager_.has_delivered_tokens(collective->eager)) {
      succeed_oldest();
      collective = active_.begin();
      continue;
    }
    for (size_t index = 0; index < kSizeClasses; ++index) {
      if (collective->bulk_left[index] && !collective->runs[index]) earlier.unstarted.set(index);
    }
    if (!collective->eager.is_verified()) earlier.unverified |= collective->bulk_left;
    earlier.eager_running += collective->state == Collective::State::running ? 1 : 0;
    const bool rest_is_blocked = earlier.eager_running >= kMaxEagerRunning && collective->sequence >= started_;
    collective = rest_is_blocked ? active_.end() : std::next(collective);
  }
}

bool Scheduler::admit() {
  const size_t limit = succeeded_ == 0 ? 1 : kMaxActive;
  if (queued_.empty() || active_.size() >= limit || membership_.is_about_to_fail()) return false;
  const auto collective = queued_.begin();
  if (!rates_.is_ready_for(collective->plan.call)) return false;
  active_.splice(active_.end(), queued_, collective);
  layout_ ? lay_out(*collective) : survey_.add_steps(collective->plan);
  for (size_t index = 0; index < kSizeClasses; ++index)
    collective->bulk_left[index] = !collective->plan.bulk[index].steps.empty();
  find_prerequisite(collective);
  eager_.open(collective->eager, collective->sequence, collective->plan);
  return true;
}

void Scheduler::lay_out(Collective& collective) {
  Plan& plan = collective.plan;
  collective.timer = rates_.enter(plan, layout_->topology());
  layout_->add_steps(plan);
  if (collective.completion.staging != nullptr) plan.load_from(*collective.completion.staging);
  if (collective.timer != nullptr) collective.timer->restart(plan.bulk_for(plan.call.size).split.part);
  if (plan.megabits == RateBook::kNotAgreed) plan.call.route = Signature::kNoRoute;
}

void Scheduler::find_prerequisite(Collectives::iterator collective) {
  const auto blocker = std::find_if(std::reverse_iterator(collective), active_.rend(), [&](Collective& earlier) {
    return collective->plan.call.kind == CallKind::barrier ||
           collective->footprint().conflicts_with(earlier.footprint());
  });
  collective->prerequisites = blocker == active_.rend() ? 0 : blocker->sequence + 1;
}

/// Returns whether the collective has done all its work.
bool Scheduler::advance(Collective& collective, const Earlier& earlier) {
  using State = Collective::State;
  Staging* const staging = collective.completion.staging;
  if (collective.state == State::blocked && collective.prerequisites <= succeeded_ &&
      earlier.eager_running < kMaxEagerRunning &&
      (staging == nullptr || staging->loaded() >= collective.plan.eager_loads)) {
    collective.state = State::running;
    started_ = std::max(started_, collective.sequence + 1);
  }
  if (collective.state == State::running && !layout_) survey_.measure();
  if (collective.state == State::running) eager_.run_steps(collective.eager);
  eager_.flush(collective.eager);
  if (collective.state == State::blocked) return false;
  if (collective.state == State::running && eager_.has_run_steps(collective.eager)) {
    collective.state = State::eager_done;
    if (staging != nullptr) collective.plan.store_eager_results(*staging);
  }
  for (size_t index = 0; index < kSizeClasses; ++index) {
    if (collective.bulk_left[index] && !earlier.unstarted[index]) advance_bulk(collective, index, earlier);
  }
  if (collective.state == State::eager_done && may_close(collective)) {
    collective.state = State::closing;
    hurry_acknowledgements(collective);
    if (collective.timer != nullptr) collective.eager.barrier().state_rate(collective.timer->megabits());
  }
  return collective.state == State::closing && eager_.pass_barrier(collective.eager) && collective.bulk_left.none() &&
         !is_abandoned(collective);
}

// A barrier need not wait for its signatures, since a rank that has made another call sends no token without them.
bool Scheduler::may_close(const Collective& collective) {
  const CallKind kind = collective.plan.call.kind;
  if (kind == CallKind::barrier) return true;
  if (!collective.eager.is_verified() || !collective.holds_result()) return false;
  if (kind != CallKind::join) return true;
  const bool may_join = membership_.may_join();  // It takes the seats, which the survey needs.
  survey_.conclude();
  return may_join;
}

void Scheduler::advance_bulk(Collective& collective, size_t size_class, const Earlier& earlier) {
  BulkRunner& runner = *runners_[size_class];
  std::unique_ptr<BulkRun>& run = collective.runs[size_class];
  if (!run) {
    run = std::make_unique<BulkRun>(collective.plan.bulk[size_class], collective.plan.kernel, collective.eager,
                                    layout_->topology(), collective.timer, collective.completion.staging);
    // Only in a short call on a short path does each reply count.
    runner.start(*run, size_class == 0 && !layout_->topology().crossing().is_long());
  }
  runner.on_loaded(*run);
  runner.on_signatures(*run, !earlier.unverified[size_class]);
  runner.advance();
  if (!run->is_done()) return;
  run.reset();
  collective.bulk_left.reset(size_class);
}

// A patient sender's chunks are acknowledged with its token, if that is still to come.
void Scheduler::hurry_acknowledgements(const Collective& collective) {
  for (const BulkStep& step : collective.plan.bulk[0].steps) {
    if (step.kind == BulkStep::Kind::receive && !collective.eager.barrier().awaits(step.peer))
      runners_[0]->channels().hurry(step.peer);
  }
}

void Scheduler::succeed_oldest() {
  oldest_since_.reset();
  oldest_reporter_ = {};
  Collectives finished;
  finished.splice(finished.end(), active_, active_.begin());
  const Collective& collective = finished.front();
  eager_.close(collective.eager);
  if (collective.timer != nullptr) rates_.on_timed(collective.plan.call, collective.eager.barrier().known().megabits);
  if (!layout_) eager_.set_topology(layout_.emplace(survey_.result()).topology());
  if (collective.plan.call.route != 0) survey_.warn_of_unstated_sites();
  if (succeeded_++ == 0) membership_.on_joined();
  collective.completion.finish(std::nullopt, -1);
}

void Scheduler::check_oldest() {
  if (active_.empty()) return;
  const Collective& oldest = active_.front();
  if (earliest_departure_ && earliest_departure_->collectives <= oldest.sequence) {
    if (membership_.has_died(earliest_departure_->rank)) throw membership_.death_of(earliest_departure_->rank);
    throw Error(ErrorCode::aborted,
                fmt::format("{} left the group without finishing {}", membership_.name(earliest_departure_->rank),
                            describe(oldest.plan.call)));
  }
  for (const int rank : dead_) {
    if (oldest.eager.barrier().awaits(rank)) throw membership_.death_of(rank);
  }
  check_deadline(oldest);
}

void Scheduler::check_deadline(const Collective& oldest) {
  const Time now = transport_.awake();
  if (!oldest_since_) next_reminder_ = oldest_since_.emplace(now) + kFirstReminder;
  if (now >= next_reminder_) {
    next_reminder_ = now + environment_.lobby.paced(kReminderInterval) + membership_.roster().transport.patience();
    eager_.remind(oldest.eager);
  }
  timer_.fire_by(next_reminder_);
  const Duration waited = now - *oldest_since_;
  oldest_reporter_.check(waited, membership_, oldest.sequence, [&oldest] {
    return oldest.sequence == 0 ? "to join"
                                : fmt::format("in collective {}, {}", oldest.sequence, describe(oldest.plan.call));
  });
  timer_.fire_by(now + oldest_reporter_.time_left(waited));
  const Duration timeout = oldest.completion.timeout;
  const Time deadline = *oldest_since_ + timeout;
  const Time inquiry = deadline - Membership::inquiry_lead(timeout);
  if (now < inquiry) return timer_.fire_by(inquiry);
  if (now < deadline) {
    membership_.inquire(oldest.sequence);
    return timer_.fire_by(deadline);
  }
  const std::string findings = membership_.findings(oldest.sequence);
  throw Error(ErrorCode::deadline,
              fmt::format("{} timed out on {} after {}{}{}", describe(oldest.plan.call), membership_.name(rank_),
                          to_string(timeout), findings.empty() ? "" : ": ", findings));
}

// A rank that has taken this one for dead may have succeeded without delivering its token.
void Scheduler::on_departure(int rank, uint64_t collectives) {
  on_finished_elsewhere(collectives);
  on_loss(rank, collectives);
}

void Scheduler::on_finished_elsewhere(uint64_t collectives) {
  for (Collective& collective : active_) {
    if (collective.sequence < collectives) collective.eager.barrier().excuse_all();
  }
  finished_elsewhere_ = std::max(finished_elsewhere_, collectives);
}

void Scheduler::on_loss(int rank, uint64_t collectives) {
  if (!earliest_departure_ || collectives < earliest_departure_->collectives) earliest_departure_ = {rank, collectives};
  for_each_channels([&](Channels& channels) { channels.close(rank); });
  resume();
}

uint64_t Scheduler::passed() const {
  uint64_t count = std::max(succeeded_, finished_elsewhere_);
  for (const Collective& collective : active_) {
    const bool has_passed = collective.state == Collective::State::closing && collective.eager.barrier().is_passed();
    if (collective.sequence == count && has_passed && count > 0 && !is_abandoned(collective)) ++count;
  }
  return count;
}

bool Scheduler::is_abandoned(const Collective& collective) const {
  return earliest_departure_ && earliest_departure_->collectives <= collective.sequence;
}

uint64_t Scheduler::closing() const {
  const auto open = std::ranges::find_if(
      active_, [](const Collective& collective) { return collective.state != Collective::State::closing; });
  return open != active_.end() ? open->sequence : submitted_ - queued_.size();
}

std::vector<uint64_t> Scheduler::closing_ids() const {
  std::vector<uint64_t> ids;
  for (const Collective& collective : active_) {
    if (collective.state != Collective::State::closing) break;
    ids.push_back(collective.completion.id);
  }
  return ids;
}

void Scheduler::release_stalled_peers() {
  for_each_channels([](Channels& channels) { channels.close_stalled(); });
  resume();
}

// A collective that lacks only acknowledgements succeeds.
void Scheduler::stop(const Error& error) {
  finished_elsewhere_ = passed();
  failure_ = error;
  eager_.channels().close_all();
  for (const auto& runner : runners_) runner->stop();
  active_.splice(active_.end(), queued_);
  backlog_.drain(std::exchange(active_, {}), [this](const Collective& collective) {
    const bool is_whole = collective.state == Collective::State::closing && collective.sequence < finished_elsewhere_;
    collective.completion.finish(is_whole ? std::nullopt : failure_, -1);
  });
}

}  // namespace taketurns::collective
