// What lies behind a GroupEndpoint.
#pragma once

#include <list>
#include <map>
#include <set>

#include "collective/communicator.h"
#include "engine/threaded_shard_set.h"
#include "group/operation_state.h"
#include "sockets/resolver.h"

namespace taketurns {

/// One transport, and the groups that use it. A thread that waits for an operation serves the transport itself.
///
/// An exception within the transport leaves its state unknown. The endpoint then stops for good, and every group and
/// operation fails with the cause.
class GroupEndpoint::State : public std::enable_shared_from_this<State> {
 public:
  using OperationState = std::shared_ptr<Operation::State>;

  explicit State(const GroupEndpointOptions& options);
  ~State();

  bool is_inherited() const { return reactor_.is_inherited(); }
  Address address() const { return reactor_.address(); }
  int lanes() const { return environment_.transport.lanes(); }
  /// Why the endpoint has stopped, if it has.
  std::optional<Error> failure() const { return has_failed_ ? failure_ : std::nullopt; }

  Statistics statistics();
  Deliveries& deliveries() { return reactor_.deliveries(); }

  /// Runs an action at once, with sole use of the transport. Throws its Error, or the endpoint's.
  void call(const std::function<void(Transport&)>& action);
  /// These are as in GroupEndpoint.
  void introduce(std::string_view member);
  void answer_to(std::string_view name);
  std::optional<Sighting> locate(std::string_view name, const std::vector<Address>& candidates, Duration patience);
  /// Makes the group's Communicator.
  void open(std::shared_ptr<collective::GroupState> group, const GroupOptions& options,
            collective::Communicator::Callbacks callbacks);
  /// The same for a generation that comes from a change, which `begin` starts. Returns the operation that waits for it.
  Operation open_next(const std::shared_ptr<collective::GroupState>& group, bool wants_witness,
                      collective::Communicator::Callbacks callbacks,
                      std::function<void(collective::Regrouping&)> begin);
  /// Closes it, and returns once all the group's operations have ended.
  void close(const std::shared_ptr<collective::GroupState>& group) noexcept;
  /// Runs an action as a callback of the transport, in the order of these calls, unless the group has closed or the
  /// endpoint has stopped. For a generation that comes from a change, that is once it has joined.
  void post(std::shared_ptr<collective::GroupState> group, std::function<void(collective::Communicator&)> action);
  /// Posts the action that begins an operation. The operation ends with finish(), or when the endpoint stops.
  Operation start(OperationState operation, std::function<void(const OperationState&)> action);
  /// Ends an operation once the transport has sent what the peers still need, since its waiter may then end the
  /// process. Call it from a callback of the transport.
  void finish(const OperationState& operation, const std::optional<Error>& error = {}, int source = -1);
  /// As Operation::withdraw(), for a receive of this group.
  bool withdraw(const OperationState& operation, const collective::GroupState& group);
  /// That of each open group, if it is not done.
  std::vector<OperationState> last_ended_collectives();
  /// Serves the transport until the operation is done or the limit has passed.
  void wait_for(const Operation::State& operation, Duration limit);

 private:
  struct InOrderOfCalls {
    bool operator()(const OperationState& left, const OperationState& right) const {
      return left->id() != right->id() ? left->id() < right->id() : left < right;
    }
  };

  struct Member {
    Member(std::shared_ptr<collective::GroupState> shared, collective::Environment& environment,
           const GroupOptions& options, collective::Communicator::Callbacks callbacks)
        : name(options.name),
          generation(options.generation),
          rank(options.rank),
          size(options.members.size()),
          group(std::move(shared)),
          first(std::in_place, environment, options, std::move(callbacks)) {
      group->communicator = &*first;
      group->is_open = true;
    }
    explicit Member(std::shared_ptr<collective::GroupState> shared) : group(std::move(shared)) {
      group->is_open = true;
    }
    ~Member() {
      group->communicator = nullptr;
      group->is_open = false;
    }

    collective::Communicator* communicator() { return first ? &*first : next ? next->communicator() : nullptr; }

    std::string name;
    std::optional<uint64_t> generation;
    int rank = 0;
    size_t size = 0;
    std::shared_ptr<collective::GroupState> group;
    // It has one of these two.
    std::optional<collective::Communicator> first;
    std::optional<collective::Regrouping> next;
  };

  std::unique_ptr<collective::Environment> make_environment();
  std::future<std::vector<Address>> look_up(const std::string& member);
  void start_witness();
  void record_refusal(const Address& peer);
  bool was_refused(const Address& peer, Time since) const;
  void fail(const std::function<void()>& serve) noexcept;

  const Error out_of_memory_{ErrorCode::system, "the network thread ran out of memory"};  // Made while it can be.
  const Error withdrawn_{ErrorCode::cancelled, "the receive was withdrawn"};
  std::atomic<bool> has_failed_ = false;
  std::optional<Error> failure_;  // It never changes once has_failed_ is set.
  const PortRange ports_;
  const Key key_;
  std::optional<PeerMonitor> monitor_;  // It goes last, so that the endpoint's last words arrive before its end shows.
  Shards shards_;
  SharedReactor& reactor_ = shards_.home();

  // These are used only within a call of the reactor.
  Resolver resolver_;
  std::map<std::string, Address> public_hosts_;  // Where each PublicMember::host has answered.
  const std::unique_ptr<collective::Environment> owned_environment_;
  collective::Environment& environment_ = *owned_environment_;
  ThreadedShardSet shard_set_;
  Dealer dealer_{environment_.transport, shard_set_};
  std::map<Address, Time> refusals_;  // The latest for each address.
  std::set<OperationState, InOrderOfCalls> unfinished_;
  Time last_start_;
  /// Whether the last operation was waited for as soon as it had begun. The next one then probably will be too, and
  /// waking the background thread for it would only add two hand-overs.
  bool caller_waits_promptly_ = false;
  std::list<Member> groups_;
};

}  // namespace taketurns
