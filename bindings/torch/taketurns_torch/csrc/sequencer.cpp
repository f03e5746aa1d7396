#include "sequencer.h"

#include <algorithm>
#include <utility>

#include "completer.h"
#include "turn.h"

namespace taketurns::pytorch {
namespace {

/// A round is watched in these steps. Counting them leaves out the time in which the process was frozen.
constexpr Duration kRoundStep = std::chrono::milliseconds(10);
/// The other ranks are summoned after one step, and then at most this far apart.
constexpr Duration kMaxSummonsInterval = std::chrono::milliseconds(250);
/// A rank may have done its part in a round, and then exited.
constexpr Duration kLastMessages = std::chrono::milliseconds(500);

}  // namespace

std::shared_ptr<Sequencer> Sequencer::open(std::shared_ptr<GroupEndpoint> endpoint, GroupOptions options) {
  auto self = std::make_shared<Sequencer>();
  const std::lock_guard lock(self->mutex_);
  self->options_ = options;
  options.on_summons = [weak = std::weak_ptr(self)](uint64_t round) {
    if (const std::shared_ptr<Sequencer> summoned = weak.lock()) summoned->on_summons(round);
  };
  self->program_ = std::make_unique<Group>(*endpoint, std::move(options));
  self->endpoint_ = std::move(endpoint);
  return self;
}

void Sequencer::close() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<GroupEndpoint> endpoint = std::move(endpoint_);
  const std::unique_ptr<Group> program = std::move(program_);
  const std::unique_ptr<Group> callbacks = std::move(callbacks_);
  for (const Call& call : std::exchange(waiting_, {}))
    call.operations->cancel(Error(ErrorCode::cancelled, "the group was closed"));
  end_hold();
  lock.unlock();
}

bool Sequencer::submit(const Call& call, const std::function<void()>& then) {
  const std::lock_guard lock(mutex_);
  if (!program_) return false;
  if (call.is_collective && !call.permit) note_call_of_program(call);
  if (!call.is_collective) {
    start(call, *program_);
  } else if (waiting_.empty() && (!call.permit || program_->error())) {
    start_in_program(call);
  } else {
    Position& position = waiting_.emplace_back(call).position;
    position.calls_before = called_;
    position.is_racing = blocking_ && !blocking_->has_ended() && last_caller_ != std::this_thread::get_id();
    start_unobstructed();
    negotiate_if_due();
  }
  if (call.is_collective && !call.permit) end_hold();
  then();
  return true;
}

void Sequencer::note_call_of_program(const Call& call) {
  ++called_;
  last_caller_ = std::this_thread::get_id();
  blocking_ = call.is_blocking ? call.operations : nullptr;
}

uint64_t Sequencer::calls_before_attachment() const {
  const std::thread::id caller = last_caller_;
  return caller == std::thread::id() || caller == std::this_thread::get_id() ? called_.load() : UINT64_MAX;
}

bool Sequencer::start(const Call& call, Group& group) const {
  const bool has_own_timeout = call.timeout && call.timeout != options_.timeout;
  if (has_own_timeout) group.set_timeout(*call.timeout);
  const bool has_begun = call.operations->start(group);
  if (has_own_timeout) group.set_timeout(options_.timeout);
  return has_begun;
}

void Sequencer::start_in_program(const Call& call) {
  if (start(call, *program_)) {
    ++started_;
  } else if (!call.permit) {
    --called_;
  }
}

void Sequencer::move_on() {
  waited_ = {};
  is_checked_ = false;
  waiting_.pop_front();
  start_unobstructed();
}

void Sequencer::start_unobstructed() {
  for (auto call = waiting_.begin(); call != waiting_.end();) {
    if (!call->permit) {
      start_in_program(*call);
      call = waiting_.erase(call);
    } else if (call->permit->mark.outermost_name == passed_) {
      ++call;
    } else {
      return;
    }
  }
}

bool Sequencer::hold(const Operations& operations, Duration limit) {
  const std::lock_guard lock(mutex_);
  const std::optional<Operation> last = operations.last();
  if (last && !last->hold(limit)) return false;
  held_ = last;
  holder_ = std::this_thread::get_id();
  return is_held_ = true;
}

void Sequencer::release() {
  const std::lock_guard lock(mutex_);
  end_hold();
}

void Sequencer::yield_hold_to_callbacks() {
  if (holder_ != std::this_thread::get_id()) return;
  const std::lock_guard lock(mutex_);
  hold_yields_ = is_held_;
}

void Sequencer::end_hold() {
  if (!std::exchange(is_held_, false)) return;
  hold_yields_ = false;
  holder_ = std::thread::id();
  if (const std::optional<Operation> held = std::exchange(held_, std::nullopt)) held->release();
  released_.notify_all();
}

void Sequencer::on_summons(uint64_t round) {
  const std::lock_guard lock(mutex_);
  summoned_to_ = std::max(summoned_to_, round);
  negotiate_if_due();
}

void Sequencer::negotiate_if_due() {
  if (!is_round_due() || is_negotiating_) return;
  Completer::run(&rounds_, [self = shared_from_this()] { self->negotiate(); });
  is_negotiating_ = true;
}

void Sequencer::negotiate() {
  std::unique_lock lock(mutex_);
  while (is_round_due()) {
    std::optional<std::string> failure;
    try {
      failure = run_round(lock);
    } catch (const std::exception& error) {
      failure = error.what();
    }
    if (!failure || waiting_.empty()) continue;
    lock.unlock();
    abort(*failure);
    lock.lock();
  }
  is_negotiating_ = false;
}

std::optional<std::string> Sequencer::run_round(std::unique_lock<std::mutex>& lock) {
  if (std::optional<std::string> failure = await_release(lock); failure || !program_) return failure;
  ++rounds_;
  if (!callbacks_) {
    GroupOptions options = options_;
    options.name += " callbacks";
    options.all_listening = false;  // A slow rank has the whole timeout to get here.
    callbacks_ = std::make_unique<Group>(*endpoint_, options);
  }
  const auto all = std::make_shared<std::vector<Standing>>(options_.members.size(), standing());
  const std::vector<Output> blocks = split_evenly(std::as_writable_bytes(std::span(*all)), program_->size());
  const Operation round = callbacks_->all_gather(blocks[options_.rank], blocks);
  round.notify([all] {});
  if (std::optional<std::string> failure = await(round, lock)) return failure;
  const auto caller = std::ranges::find(*all, true, &Standing::has_call);
  sought_ = caller != all->end() ? std::optional(caller->attachment) : std::nullopt;
  if (waiting_.empty()) return std::nullopt;
  if (std::optional<std::string> failure = await_release(lock)) return failure;
  return waiting_.empty() ? std::nullopt : act_on(*all);
}

// A call that started now would change its tensors under the signal's handler.
std::optional<std::string> Sequencer::await_release(std::unique_lock<std::mutex>& lock) {
  for (Duration waited{}; !released_.wait_for(lock, kRoundStep, [this] { return !is_held_; }); waited += kRoundStep) {
    if (hold_yields_) end_hold();
    if (waited >= options_.timeout)
      return "a signal handler has held back a callback's collective for the timeout of " + to_string(options_.timeout);
  }
  return std::nullopt;
}

// A Group cannot tell a lost rank from a late one until it has joined, but the program's Group can.
std::optional<std::string> Sequencer::await(const Operation& round, std::unique_lock<std::mutex>& lock) {
  const auto ends_within = [&](Duration limit) {
    lock.unlock();
    const bool has_ended = round.wait_for(limit);
    lock.lock();
    return has_ended;
  };
  const Duration summons_at = waited_ + std::clamp(waited_, kRoundStep, kMaxSummonsInterval);
  while (!ends_within(kRoundStep)) {
    if (!program_) continue;
    std::optional<std::string> loss;
    if (const std::optional<Error> error = program_->error()) loss = error->what();
    for (int rank = 0; rank < program_->size() && !loss; ++rank) loss = loss_of(rank);
    if (loss && !ends_within(kLastMessages)) return loss;
    if (loss || waiting_.empty()) continue;
    waited_ += kRoundStep;
    if (waited_ >= summons_at && std::exchange(summoned_to_, std::max(summoned_to_, rounds_)) < rounds_)
      program_->summon(rounds_);
  }
  const std::optional<Error> error = round.error();
  return error ? std::optional<std::string>(error->what()) : std::nullopt;
}

Standing Sequencer::standing() const {
  if (waiting_.empty()) {
    return {.attachment = sought_.value_or(Attachment()),
            .started = started_,
            .has_twin = sought_ && Turn::may_run_much_later(*sought_, *this)};
  }
  const Call& next = waiting_.front();
  return {true, next.permit->mark, next.permit->attachment, next.position, is_checked_, started_};
}

std::optional<std::string> Sequencer::act_on(std::span<const Standing> all) {
  const auto late = std::ranges::find(all, false, &Standing::has_call);
  if (late == all.end()) {
    if (!are_same_callback(all) && !are_in_same_position(all)) {
      return "the ranks made their collectives in different orders, some in callbacks of futures. Attach the same "
             "callback at the same place on every rank, or wait for it before the next call";
    }
    if (!are_matched(all) && has_overtaken_any(*waiting_.front().permit, all))
      return "the ranks' callbacks of futures started their collectives in different orders";
    is_checked_ = true;
    if (are_matched(all)) {
      start(waiting_.front(), *callbacks_);
      move_on();
    }
    return std::nullopt;
  }
  // The other ranks may need the program's later calls before their callbacks can run.
  const Permit& permit = *waiting_.front().permit;
  if (std::ranges::any_of(waiting_, [](const Call& call) { return !call.permit; }) &&
      has_twins(permit.attachment, all) &&
      std::ranges::any_of(all, [&](const Standing& each) { return !each.has_call && each.started > started_; })) {
    passed_ = permit.mark.outermost_name;
    start_unobstructed();
  }
  const Duration timeout = waiting_.front().timeout.value_or(options_.timeout);
  if (waited_ < timeout) return std::nullopt;
  return "a collective in a future's callback has passed its timeout of " + to_string(timeout) + ": " +
         rank_name(static_cast<int>(late - all.begin())) + " has not called it. Every rank must start it in a callback";
}

void Sequencer::abort(const std::string& reason) {
  std::vector<Operation> failures;
  std::unique_lock lock(mutex_);
  if (!program_) return;
  for (Group* group : {program_.get(), callbacks_.get()}) {
    if (group == nullptr) continue;
    group->abort(reason);
    failures.push_back(group->barrier());
  }
  for (const Call& call : std::exchange(waiting_, {})) start_in_program(call);  // They take on its error.
  end_hold();
  lock.unlock();
  for (const Operation& failure : failures) failure.wait_for(kForever);
}

void Sequencer::spread_failure(const Error& error) {
  std::unique_lock lock(mutex_);
  if (!callbacks_ || (program_->error() && callbacks_->error())) return;
  lock.unlock();
  abort(error.what());
}

bool Sequencer::has_failed() const {
  const std::lock_guard lock(mutex_);
  return !program_ || program_->error() || (callbacks_ && callbacks_->error());
}

GroupOptions Sequencer::options() const {
  const std::lock_guard lock(mutex_);
  return options_;
}

Duration Sequencer::timeout() const {
  const std::lock_guard lock(mutex_);
  return options_.timeout;
}

void Sequencer::set_timeout(Duration timeout) {
  const std::lock_guard lock(mutex_);
  if (program_) program_->set_timeout(timeout);
  if (callbacks_) callbacks_->set_timeout(timeout);
  options_.timeout = timeout;
}

std::shared_ptr<GroupEndpoint> Sequencer::endpoint() const {
  const std::lock_guard lock(mutex_);
  return endpoint_;
}

std::string Sequencer::rank_name(int rank) const {
  return "rank " + std::to_string(options_.job_ranks.empty() ? rank : options_.job_ranks[rank]);
}

std::optional<std::string> Sequencer::loss_of(int rank) const {
  if (const std::optional<Error> death = program_->death_of(rank)) return death->what();
  return program_->has_left(rank) ? std::optional(rank_name(rank) + " has left the job") : std::nullopt;
}

std::optional<std::string> Sequencer::loss_among(const std::vector<int>& ranks) const {
  const std::lock_guard lock(mutex_);
  std::optional<std::string> loss;
  for (auto rank = ranks.begin(); program_ && !loss && rank != ranks.end(); ++rank) loss = loss_of(*rank);
  return loss;
}

}  // namespace taketurns::pytorch
