#include "taketurns/group.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <tuple>

#include "group/endpoint_state.h"
#include "group/place.h"
#include "plan/planner.h"

namespace taketurns {

using collective::Communicator;
using collective::Completion;
using collective::GroupState;
using collective::Places;
using collective::Plan;
using collective::Regrouping;
using Kind = Operation::State::Kind;
using OperationState = GroupEndpoint::State::OperationState;

namespace {

void require(bool condition, const std::string& cause) {
  if (!condition) throw Error(ErrorCode::invalid_argument, cause);
}

void require_may_block() {
  require(!Places::is_in_a_callback(),
          "a callback cannot wait for the next generation; use begin_change() or begin_join()");
}

Duration checked_timeout(Duration timeout) {
  require(timeout > Duration(0), "a group's timeouts must be more than zero");
  return std::min(timeout, kForever);
}

GroupOptions checked(GroupOptions options, const Address& own) {
  require(options.members.empty() || options.member_names.empty(), "give either members or member_names, but not both");
  for (const std::string& member : options.member_names) options.members.push_back(collective::identity_of(member));
  require(!options.members.empty(), "a group needs at least one member");
  collective::check_rank(options.rank, static_cast<int>(options.members.size()), "rank");
  if (options.anchor) collective::check_rank(*options.anchor, static_cast<int>(options.members.size()), "anchor");
  require(options.name.size() <= collective::kMaxGroupNameLength,
          fmt::format("a group's name may have {} bytes at most", collective::kMaxGroupNameLength));
  require(options.job_ranks.empty() || options.job_ranks.size() == options.members.size(),
          "job_ranks must have one number for each member");
  options.timeout = checked_timeout(options.timeout);
  options.silence = checked_timeout(options.silence);
  require(options.timeout_after_death >= Duration(0), "timeout_after_death must not be negative");
  require(options.members.size() == 1 || std::ranges::count(options.members, 0, &Address::port) == 0,
          "every member needs a port");
  for (Address& member : options.members) member = collective::in_zone_of(own, member);
  return options;
}

Communicator::Callbacks recording_in(const std::shared_ptr<GroupState>& group) {
  return {.on_failure =
              [group](const Error& error) {
                const std::lock_guard lock(group->mutex);
                group->error = error;
              },
          .on_death =
              [group](int peer, const Error& error) {
                const std::lock_guard lock(group->mutex);
                group->deaths.emplace(peer, error);
              },
          .on_departure =
              [group](int peer) {
                const std::lock_guard lock(group->mutex);
                group->departed.insert(peer);
              },
          .on_settled =
              [group](const std::vector<uint64_t>& ids) {
                const std::lock_guard lock(group->mutex);
                group->settled = ids;
              }};
}

/// Returns how many other threads have made a collective since this one did, or the most that are remembered.
uint32_t note_caller(GroupState& group) {
  static std::atomic<uint64_t> threads = 0;
  thread_local const uint64_t own = ++threads;  // The system gives a new thread the id of one that has ended.
  const std::lock_guard lock(group.mutex);
  auto& callers = group.last_callers;
  const auto last = callers[0] == 0 ? callers.begin() : std::find(callers.begin(), callers.end() - 1, own);
  *last = own;
  std::rotate(callers.begin(), last, last + 1);
  return static_cast<uint32_t>(last - callers.begin());
}

template <class Block>
std::vector<Block> split(Block buffer, int count) {
  if (count < 1 || buffer.size() % count != 0) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("{} bytes do not divide into {} equal blocks", buffer.size(), count));
  }
  const size_t size = buffer.size() / count;
  std::vector<Block> blocks(count);
  for (int index = 0; index < count; ++index) blocks[index] = buffer.subspan(index * size, size);
  return blocks;
}

}  // namespace

std::vector<Input> split_evenly(Input buffer, int blocks) { return split(buffer, blocks); }
std::vector<Output> split_evenly(Output buffer, int blocks) { return split(buffer, blocks); }

/// Hands calls from any thread to the Communicator.
class Group::Implementation {
 public:
  Implementation(const GroupEndpoint& endpoint, const GroupOptions& options, std::shared_ptr<GroupState> group = {},
                 GroupChange change = {})
      : endpoint(endpoint),
        rank(options.rank),
        size(static_cast<int>(options.members.size())),
        first_options(options),
        change(std::move(change)),
        planner(rank, options.members),
        state_(*endpoint.state_),
        group_(group ? std::move(group) : std::make_shared<GroupState>(endpoint.state_)),
        trusts_closed_ports_(options.trust_closed_ports),
        timeout_(options.timeout) {}

  const std::shared_ptr<GroupState>& state() const { return group_; }

  void open(const GroupOptions& options) {
    state_.open(group_, options, recording_in(group_));
    Places::note_opened(group_);
  }

  /// Until the generation has joined, its Group serves only to close it.
  static NextGroup begin(const GroupEndpoint& endpoint, bool wants_witness, std::function<void(Regrouping&)> action) {
    Group next(std::make_unique<Implementation>(endpoint, GroupOptions{.members = {endpoint.address()}}));
    const std::shared_ptr<GroupState>& group = next.implementation_->group_;
    Operation operation = endpoint.state_->open_next(group, wants_witness, recording_in(group), std::move(action));
    Places::note_opened(group);
    return {std::move(next), std::move(operation)};
  }

  std::unique_ptr<Implementation> as_joined() const {
    const std::lock_guard lock(group_->mutex);
    Regrouping::Joined joined = std::exchange(group_->joined, std::nullopt).value();
    return std::make_unique<Implementation>(endpoint, joined.options, group_, std::move(joined.change));
  }

  void check_change(const ChangeOptions& options) const {
    for (const int excluded : options.excluded) collective::check_rank(excluded, size, "excluded rank");
    for (const int unreached : options.unreached) collective::check_rank(unreached, size, "unreached rank");
    require(std::ssize(std::set(options.excluded.begin(), options.excluded.end())) < size,
            "a group cannot exclude all of its ranks");
    require(options.newcomers >= 0 && options.newcomers <= collective::kMaxNewcomers,
            fmt::format("a group can take in 0 to {} newcomers at a time", collective::kMaxNewcomers));
    require(size + options.newcomers <= collective::kMaxRanksToChange,
            fmt::format("a group that shrinks or grows may have {} ranks at most", collective::kMaxRanksToChange));
    require(options.patience >= Duration(0), "the patience must not be negative");
    require(std::ranges::count(options.excluded, first_options.anchor) == 0, "the anchor cannot be excluded");
  }

  NextGroup begin_change(const ChangeOptions& options) {
    check_change(options);
    require(!has_changed_.exchange(true),
            "this generation has been shrunk or grown already; use the one that followed");
    return begin(endpoint, trusts_closed_ports_ && options.newcomers > 0,
                 [last = group_, options](Regrouping& regrouping) { regrouping.change(last->communicator, options); });
  }

  int newcomers_waiting() const {
    size_t count = 0;
    state_.call([&](Transport&) { count = group_->communicator != nullptr ? group_->communicator->applicants() : 0; });
    return static_cast<int>(count);
  }

  bool has_ended_calls(int peer) const {
    collective::check_rank(peer, size, "rank");
    bool has_ended = false;
    state_.call([&](Transport&) {
      has_ended = group_->communicator != nullptr && group_->communicator->has_ended_calls(peer);
    });
    return has_ended;
  }

  /// Callbacks may go on using the group until this returns. One that calls it cannot wait for those behind it.
  void close() noexcept {
    state_.close(group_);
    if (Deliveries::is_callback_thread()) return;
    while (const size_t left = group_->operations_not_done) group_->operations_not_done.wait(left);
  }

  template <class Action>
  Operation start(Kind kind, Action action) {
    return state_.start(std::make_shared<Operation::State>(group_, kind),
                        [&state = state_, group = group_, action = std::move(action), timeout = timeout_.load(),
                         staging = StagingScope::current()](const OperationState& operation) {
                          if (group->communicator == nullptr)
                            return state.finish(operation, Communicator::closed_error());
                          const auto finish = [&state, operation](const std::optional<Error>& error, int source) {
                            state.finish(operation, error, source);
                          };
                          action(*group->communicator,
                                 Completion{timeout, finish, [operation] { return operation->attention(); },
                                            operation->id(), staging, &operation->has_label});
                        });
  }

  Operation submit(Plan plan, ElementType type = {}) {
    for (const Input& input : plan.inputs) collective::check_whole_elements(input.size(), type);
    for (const Output& output : plan.outputs) collective::check_whole_elements(output.size(), type);
    plan.call.element = type;
    plan.call.label = Places::label(*group_);
    plan.call.is_from_callback = Places::is_in_a_callback() ? 1 : 0;
    if (plan.call.is_from_callback == 0 && !first_options.callbacks_keep_their_calls)
      plan.call.thread = note_caller(*group_);
    return start(Kind::collective, [shared = std::make_shared<Plan>(std::move(plan)), place = Places::current(*group_)](
                                       Communicator& communicator, Completion completion) {
      communicator.submit(std::move(*shared), std::move(completion), place);
    });
  }

  collective::MessageTerms terms_of(ElementType type) const {
    return {type, Places::label(*group_)[0] != '\0' ? 1U : 0U};
  }

  void check_peer(int peer, std::string_view role) const {
    collective::check_rank(peer, size, role);
    require(peer != rank, "a rank cannot send to itself or receive from itself");
  }

  void set_timeout(Duration timeout) {
    timeout_ = timeout;
    state_.post(group_, [timeout](Communicator& communicator) { communicator.set_timeout(timeout); });
  }

  void set_label(std::string_view text) {
    collective::Label label{};
    if (text.size() > label.size())
      throw Error(ErrorCode::invalid_argument, fmt::format("a label may have {} bytes at most", label.size()));
    std::ranges::copy(text, label.begin());
    Places::set_label(*group_, label);
  }

  void end_collectives() { state_.post(group_, std::mem_fn(&Communicator::end_collectives)); }

  void abort(std::string_view reason) {
    state_.post(group_, [reason = std::string(reason)](Communicator& communicator) { communicator.abort(reason); });
  }

  std::optional<Error> error() const {
    const std::lock_guard lock(group_->mutex);
    return group_->error ? group_->error : state_.failure();
  }

  std::optional<Error> death_of(int peer) const {
    collective::check_rank(peer, size, "rank");
    const std::lock_guard lock(group_->mutex);
    const auto death = group_->deaths.find(peer);
    return death != group_->deaths.end() ? std::optional(death->second) : std::nullopt;
  }

  bool has_left(int peer) const {
    collective::check_rank(peer, size, "rank");
    const std::lock_guard lock(group_->mutex);
    return group_->departed.contains(peer);
  }

  const GroupEndpoint endpoint;
  const int rank;
  const int size;
  const GroupOptions first_options;
  const GroupChange change;
  const collective::Planner planner;

 private:
  GroupEndpoint::State& state_;
  const std::shared_ptr<GroupState> group_;
  const bool trusts_closed_ports_;
  std::atomic<Duration> timeout_;
  std::atomic<bool> has_changed_ = false;
};

Group::Group(const GroupEndpoint& endpoint, GroupOptions options) {
  options = checked(std::move(options), endpoint.address());
  require(
      !Places::is_in_a_callback() || options.members.size() == 1 || options.generation ||
          options.name != GroupOptions().name,
      "a group that a callback opens needs a name of its own, or it could meet one that another rank opens outside");
  if (options.members.front().port == 0) {  // A group of one may grow.
    options.members = {endpoint.address()};
    options.member_names.clear();
  }
  implementation_ = std::make_unique<Implementation>(endpoint, options);
  implementation_->open(options);
}

Group::Group(std::unique_ptr<Implementation> implementation) : implementation_(std::move(implementation)) {}
Group::Group(Group&& other) noexcept = default;

// The callbacks of the group that is replaced may use this object until it has closed.
Group& Group::operator=(Group&& other) noexcept {
  if (this == &other) return *this;
  close();
  implementation_ = std::move(other.implementation_);
  return *this;
}

Group::~Group() { close(); }

void Group::close() noexcept {
  if (!implementation_) return;
  // A forked child has no network thread to wait for, and the group is still its parent's.
  if (endpoint().state_->is_inherited()) {
    std::ignore = implementation_.release();
  } else {
    implementation_->close();
  }
}

int Group::rank() const { return implementation_->rank; }
int Group::size() const { return implementation_->size; }
const GroupEndpoint& Group::endpoint() const { return implementation_->endpoint; }
const GroupOptions& Group::options() const { return implementation_->first_options; }
uint64_t Group::generation() const { return options().generation.value_or(0); }
const GroupChange& Group::change() const { return implementation_->change; }

Operation Group::barrier() { return implementation_->submit(implementation_->planner.barrier()); }

Operation Group::broadcast(Output data, int root, ElementType type) {
  return implementation_->submit(implementation_->planner.broadcast(data, root), type);
}

Operation Group::all_reduce(Output data, DataType type, Reduction reduction) {
  return implementation_->submit(implementation_->planner.all_reduce(data, type, reduction));
}

Operation Group::reduce(Output data, DataType type, Reduction reduction, int root) {
  return implementation_->submit(implementation_->planner.reduce(data, type, reduction, root));
}

Operation Group::reduce_scatter(const std::vector<Input>& inputs, Output output, DataType type, Reduction reduction) {
  return implementation_->submit(implementation_->planner.reduce_scatter(inputs, output, type, reduction));
}

Operation Group::all_gather(Input input, const std::vector<Output>& outputs, ElementType type) {
  return implementation_->submit(implementation_->planner.all_gather(input, outputs), type);
}

Operation Group::gather(Input input, const std::vector<Output>& outputs, int root, ElementType type) {
  return implementation_->submit(implementation_->planner.gather(input, outputs, root), type);
}

Operation Group::scatter(const std::vector<Input>& inputs, Output output, int root, ElementType type) {
  return implementation_->submit(implementation_->planner.scatter(inputs, output, root), type);
}

Operation Group::all_to_all(const std::vector<Input>& inputs, const std::vector<Output>& outputs, ElementType type) {
  return implementation_->submit(implementation_->planner.all_to_all(inputs, outputs), type);
}

Operation Group::send(Input data, int destination, int tag, ElementType type) {
  implementation_->check_peer(destination, "destination");
  collective::check_whole_elements(data.size(), type);
  const collective::MessageTerms terms = implementation_->terms_of(type);
  const auto place = Places::for_message(*implementation_->state());
  return implementation_->start(Kind::send, [=](Communicator& communicator, Completion completion) {
    communicator.send(data, destination, tag, terms, std::move(completion), place);
  });
}

Operation Group::receive(Output data, int source, int tag, ElementType type) {
  if (source != kAnySource) implementation_->check_peer(source, "source");
  collective::check_whole_elements(data.size(), type);
  const collective::MessageTerms terms = implementation_->terms_of(type);
  const auto place = Places::for_message(*implementation_->state());
  return implementation_->start(Kind::receive, [=](Communicator& communicator, Completion completion) {
    communicator.receive(data, source, tag, terms, std::move(completion), place);
  });
}

void Group::set_timeout(Duration timeout) { implementation_->set_timeout(checked_timeout(timeout)); }
void Group::set_label(std::string_view label) { implementation_->set_label(label); }
void Group::abort(std::string_view reason) { implementation_->abort(reason); }
std::optional<Error> Group::error() const { return implementation_->error(); }
std::optional<Error> Group::death_of(int rank) const { return implementation_->death_of(rank); }
bool Group::has_left(int rank) const { return implementation_->has_left(rank); }
int Group::newcomers_waiting() const { return implementation_->newcomers_waiting(); }
void Group::check_change(const ChangeOptions& options) const { implementation_->check_change(options); }
NextGroup Group::begin_change(const ChangeOptions& options) { return implementation_->begin_change(options); }

bool Group::has_ended_calls(int rank) const { return implementation_->has_ended_calls(rank); }
void Group::end_collectives() { implementation_->end_collectives(); }
Operation Group::end_calls() { return implementation_->start(Kind::send, std::mem_fn(&Communicator::end_calls)); }

Group Group::shrink(std::vector<int> excluded) {
  require_may_block();
  return begin_change({.excluded = std::move(excluded)}).get();
}

Group Group::grow(int newcomers, Duration patience) {
  require_may_block();
  return begin_change({.newcomers = newcomers, .patience = patience}).get();
}

Group Group::join(const GroupEndpoint& endpoint, GroupOptions options) {
  require_may_block();
  return begin_join(endpoint, std::move(options)).get();
}

NextGroup Group::begin_join(const GroupEndpoint& endpoint, GroupOptions options) {
  require(!options.members.empty() || !options.member_names.empty(), "joining needs the address of some member");
  options.rank = 0;
  options.job_ranks.clear();
  options.anchor.reset();
  options = checked(std::move(options), endpoint.address());
  require(options.members.front().port != 0, "every member needs a port");
  for (const std::string& member : options.member_names) endpoint.introduce(member);
  options.members.insert(options.members.begin(), endpoint.address());
  if (!options.member_names.empty())
    options.member_names.insert(options.member_names.begin(), to_string(endpoint.address()));
  return Implementation::begin(endpoint, options.trust_closed_ports,
                               [options](Regrouping& regrouping) { regrouping.apply(options); });
}

void Operation::on_done(const std::vector<std::reference_wrapper<const Group>>& groups,
                        std::function<void()> action) const {
  Places::Groups states;
  for (const Group& group : groups) states.push_back(group.implementation_->state());
  state_->on_done(states, std::move(action));
}

Group NextGroup::get() {
  require(group_.implementation_ != nullptr, "the next generation has been taken already");
  operation_.wait();
  group_.implementation_ = group_.implementation_->as_joined();
  return std::move(group_);
}

}  // namespace taketurns
