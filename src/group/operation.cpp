#include <cxxabi.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/despite_exceptions.h"
#include "group/endpoint_state.h"
#include "group/only_caller.h"

namespace taketurns {

namespace {

constexpr Duration kThreadCheck = std::chrono::seconds(1);

std::atomic<uint64_t> operations_ended = 0;  // In all the groups of this process.

}  // namespace

Operation::State::State(std::shared_ptr<collective::GroupState> group, Kind kind)
    : group_(std::move(group)), kind_(kind), id_(group_->next_id()) {
  ++group_->operations_not_done;
}

Operation::State::~State() {
  if (phase_ != Phase::done && --group_->operations_not_done == 0) group_->operations_not_done.notify_all();
}

void Operation::State::end(Deliveries& deliveries, const std::optional<Error>& error, int source) noexcept {
  error_ = error;
  source_ = source;
  phase_ = Phase::ended;
  ++operations_ended;
  if (kind_ == Kind::collective) {
    const Pointer previous = std::exchange(group_->last_ended_collective, weak_from_this()).lock();
    if (previous && previous->precede(shared_from_this())) return;
  }
  if (const Pointer due = conclude(shared_from_this())) due->list_on(deliveries);
}

bool Operation::State::precede(Pointer next) {
  const std::lock_guard lock(mutex_);
  if (phase_ == Phase::done) return false;
  next_ = std::move(next);
  return true;
}

Operation::State::Pointer Operation::State::conclude(Pointer operation) {
  while (operation) {
    std::optional<Pointer> next = operation->try_to_conclude();
    if (!next) break;
    operation = std::move(*next);
  }
  return operation;
}

std::optional<Operation::State::Pointer> Operation::State::try_to_conclude() {
  const std::lock_guard lock(mutex_);
  if (!callbacks_.empty()) return std::nullopt;
  phase_ = Phase::done;
  concluded_.notify_all();
  if (--group_->operations_not_done == 0) group_->operations_not_done.notify_all();
  return std::move(next_);
}

void Operation::State::list_on(Deliveries& deliveries) noexcept {
  std::unique_lock lock(mutex_);
  std::shared_ptr<Delivery> delivery = std::move(delivery_);
  lock.unlock();
  deliveries.add(std::move(delivery));
}

void Operation::State::deliver(Pointer operation) {
  std::exception_ptr thrown;
  while (operation) {
    if (std::exception_ptr failure = operation->run_callbacks()) thrown = std::move(failure);
    operation = conclude(std::move(operation));
    // If the endpoint is being destroyed, its list may end with this delivery.
    if (const auto endpoint = operation ? operation->group_->endpoint.lock() : nullptr)
      std::exchange(operation, nullptr)->list_on(endpoint->deliveries());
  }
  if (thrown) std::rethrow_exception(thrown);
}

std::exception_ptr Operation::State::run_callbacks() {
  std::list<std::function<void()>> callbacks;
  {
    const std::lock_guard lock(mutex_);
    callbacks.swap(callbacks_);
    delivery_.reset();
  }
  caller_ = std::this_thread::get_id();
  std::exception_ptr thrown;
  for (; !callbacks.empty(); callbacks.pop_front()) {
    try {
      callbacks.front()();
    } catch (const abi::__forced_unwind&) {  // The thread is being cancelled, or is exiting.
      throw;
    } catch (...) {
      thrown = std::current_exception();
    }
  }
  caller_ = std::thread::id();
  return thrown;
}

void Operation::State::spread_failure() const {
  if (kind_ == Kind::collective || !error_ || error_->code() == ErrorCode::cancelled) return;
  despite_exceptions([this] {  // They have failed the group already, or this is a forked child.
    if (const auto endpoint = group_->endpoint.lock())
      endpoint->post(group_, [error = *error_](collective::Communicator& communicator) { communicator.fail(error); });
  });
}

void Operation::extend_timeout(Duration more) const { state_->attention_.extend(more); }

void Operation::set_blocks_process(bool blocks) const { state_->attention_.set_blocks_process(blocks); }

bool Operation::done() const { return state_->poll(Counted::yes); }

bool Operation::State::poll(Counted counted) {
  if (is_done()) return true;
  if (kind_ != Kind::collective) attention_.poll(operations_ended, counted);
  return false;
}

bool Operation::wait_for(Duration limit, Counted counted) const { return state_->wait_for(limit, counted); }

bool Operation::State::wait_for(Duration limit, Counted counted) {
  if (limit > Duration(0) && !is_done()) block(std::min(limit, kForever), counted);
  if (!(limit <= Duration(0) ? poll(counted) : is_done())) return false;
  if (limit > Duration(0) || counted == Counted::yes) spread_failure();
  return true;
}

void Operation::State::block(Duration limit, Counted counted) {
  const Uncancellable uncancellable;
  const Time end = std::chrono::steady_clock::now() + limit;
  group_->home.require_current();
  if (collective::Places::is_in_a_callback())
    throw Error(ErrorCode::invalid_argument, "a callback cannot wait for an operation");
  const collective::AttentionMeter::Wait wait(attention_, counted);
  if (const auto endpoint = group_->endpoint.lock()) {
    const bool may_block_process = kind_ != Kind::collective && limit == kForever;
    endpoint->wait_for(*this, may_block_process ? kThreadCheck : limit);
    while (may_block_process && !has_ended() && !endpoint->failure()) {
      if (collective::is_only_caller()) attention_.set_blocks_process(true);
      endpoint->wait_for(*this, kThreadCheck);
    }
  }
  // Callbacks may still be running after their endpoint has stopped.
  std::unique_lock lock(mutex_);
  concluded_.wait_until(lock, end, [this] { return is_done(); });
}

void Operation::wait(Duration limit) const {
  if (!wait_for(limit))
    throw Error(ErrorCode::deadline, fmt::format("the operation is not done after {}", to_string(limit)));
  if (const std::optional<Error> failure = error()) throw Error(*failure);
}

std::optional<Error> Operation::error() const { return state_->has_ended() ? state_->error_ : std::nullopt; }

bool Operation::took_effect() const {
  if (state_->kind_ != State::Kind::collective)
    throw Error(ErrorCode::invalid_argument,
                "ranks agree only on which collectives took effect, not sends or receives");
  if (!state_->has_ended()) throw Error(ErrorCode::invalid_argument, "the collective has not ended yet");
  if (!state_->error_) return true;
  collective::GroupState& group = *state_->group_;
  const std::lock_guard lock(group.mutex);
  if (!group.settled) {
    throw Error(ErrorCode::invalid_argument,
                "whether a failed collective took effect is known only once the group has shrunk or grown");
  }
  return std::ranges::count(*group.settled, state_->id_) > 0;
}

int Operation::source() const { return state_->has_ended() ? state_->source_ : -1; }

bool Operation::has_label() const { return state_->has_ended() && state_->has_label; }

bool Operation::withdraw() const {
  const auto endpoint = state_->group_->endpoint.lock();
  return endpoint && state_->kind_ == State::Kind::receive && endpoint->withdraw(state_, *state_->group_);
}

bool Operation::redirect(Output data) const {
  const collective::GroupState& group = *state_->group_;
  const auto endpoint = group.endpoint.lock();
  if (!endpoint || state_->kind_ != State::Kind::receive || state_->has_ended()) return false;
  bool is_redirected = false;
  try {
    endpoint->call([&](Transport&) {
      is_redirected = state_->has_begun && group.communicator && group.communicator->redirect(state_->id(), data);
    });
  } catch (const Error&) {
    if (!endpoint->failure()) throw;  // Otherwise the operation ends with that.
  }
  return is_redirected;
}

void Operation::resume() const {
  if (const auto endpoint = state_->group_->endpoint.lock())
    endpoint->post(state_->group_, std::mem_fn(&collective::Communicator::on_loaded));
}

void Operation::on_done(std::function<void()> action) const {
  using collective::Places;
  const bool has_place = state_->kind_ == State::Kind::collective && Places::may_call(*state_->group_);
  state_->on_done(has_place ? Places::Groups{state_->group_} : Places::Groups(), std::move(action));
}

void Operation::State::on_done(const collective::Places::Groups& groups, std::function<void()> action) {
  auto places = std::make_shared<collective::Places>(groups);
  if (kind_ != Kind::collective) attention_.wait_from_now_on();
  auto callback = [this, places, action = std::move(action)] {
    spread_failure();
    places->fill(action);
  };
  if (is_done()) return callback();
  std::exchange(places, nullptr)->keep(*group_, id_);
  attach(std::move(callback));
}

void Operation::notify(std::function<void()> action) const {
  state_->attach([action = std::move(action)] { collective::Places(collective::Places::Groups()).fill(action); });
}

// A collective's callbacks are listed only once those of the one before it have run.
void Operation::await_due_callbacks() const {
  const auto endpoint = state_->group_->endpoint.lock();
  if (!endpoint || endpoint->is_inherited()) return;
  const std::vector<State::Pointer> last = endpoint->last_ended_collectives();
  while (endpoint->deliveries().await_listed() && !std::ranges::all_of(last, &State::is_done)) {
  }
}

void Operation::State::attach(std::function<void()> action) {
  if (is_done()) return action();
  group_->home.require_current();
  if (const auto endpoint = group_->endpoint.lock()) endpoint->deliveries().start();
  std::list<std::function<void()>> callback;
  callback.push_back(std::move(action));
  auto delivery = std::make_shared<Delivery>([state = shared_from_this()] { deliver(state); });
  std::unique_lock lock(mutex_);
  if (is_done()) {
    lock.unlock();
    return callback.front()();
  }
  if (callbacks_.empty()) delivery_ = std::move(delivery);
  callbacks_.splice(callbacks_.end(), callback);
}

}  // namespace taketurns
