#include "taketurns/group.h"

#include <fmt/format.h>

#include <atomic>
#include <set>
#include <tuple>

#include "collective/communicator.h"
#include "collective/lanes.h"
#include "collective/operation_state.h"
#include "collective/planner.h"

namespace taketurns {

using collective::Communicator;
using collective::Plan;
using collective::Ticket;
using Completion = GroupEndpoint::Lanes::Completion;

namespace {

constexpr size_t kLongestName = 64;

void require(bool condition, const std::string& cause) {
  if (!condition) throw Error(ErrorCode::invalid_argument, cause);
}

Duration checked_timeout(Duration timeout) {
  require(timeout > Duration(0), "a group's timeouts must be more than zero");
  return std::min(timeout, kForever);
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

/// Hands calls from any thread to the Communicator on the first lane's.
class Group::Implementation {
 public:
  Implementation(GroupEndpoint endpoint, GroupEndpoint::Lanes& lanes, GroupOptions options)
      : endpoint(std::move(endpoint)),
        rank(options.rank),
        size(static_cast<int>(options.members.size())),
        planner(rank, size),
        lanes_(lanes),
        home_(lanes.all()[0]) {
    require(size > 0, "a group needs at least one member");
    planner.check_rank(rank, "rank");
    require(options.name.size() <= kLongestName, fmt::format("a group's name may have {} bytes at most", kLongestName));
    require(options.job_ranks.empty() || options.job_ranks.size() == options.members.size(),
            "job_ranks must have one number for each member");
    timeout_ = options.timeout = checked_timeout(options.timeout);
    options.silence = checked_timeout(options.silence);
    // A link-local address means something only with this host's own interface on that link.
    for (Address& member : options.members) {
      const bool is_link_local = member.host[0] == 0xfe && (member.host[1] & 0xc0) == 0x80;
      if (is_link_local && lanes.address().zone != 0) member.zone = lanes.address().zone;
    }
    lanes.call(0, [&] {
      communicator_ =
          lanes.groups().emplace(lanes.groups().end(), lanes.all(), options,
                                 Communicator::Callbacks{std::bind_front(&Implementation::record_failure, this),
                                                         std::bind_front(&Implementation::record_death, this),
                                                         std::bind_front(&Implementation::record_departure, this)});
    });
  }

  ~Implementation() {
    const Operation closing = lanes_.start(0, [this](const Completion& closed) {
      communicator_->close([this, closed] {
        lanes_.groups().erase(communicator_);
        lanes_.finish(closed);
      });
    });
    closing.wait_for(kForever);
  }

  template <class Action>
  Operation start(Action action) {
    return lanes_.start(0, [this, action, timeout = timeout_.load()](const Completion& completion) {
      // The waiter hears only after the loop has sent what the peers still need, for it may then end the process.
      const auto finish = [&lanes = lanes_, completion](const std::optional<Error>& error, int source) {
        lanes.all()[0].post([&lanes, completion, error, source] { lanes.finish(completion, error, source); });
      };
      action(*communicator_, Ticket{timeout, finish, [completion] { return completion->waited(); }});
    });
  }

  Operation submit(Plan plan, ElementType type = {}) {
    plan.call.element = type;
    return start([shared = std::make_shared<Plan>(std::move(plan))](Communicator& communicator, const Ticket& ticket) {
      communicator.submit(std::move(*shared), ticket);
    });
  }

  void check_peer(int peer, std::string_view role) const {
    planner.check_rank(peer, role);
    require(peer != rank, "a rank cannot send to itself or receive from itself");
  }

  void set_timeout(Duration timeout) {
    timeout_ = timeout;
    home_.post([this, timeout] { communicator_->set_timeout(timeout); });
  }

  void abort(std::string_view reason) {
    home_.post([this, reason = std::string(reason)] { communicator_->abort(reason); });
  }

  std::optional<Error> error() const {
    const std::lock_guard lock(mutex_);
    return error_ ? error_ : lanes_.failure();
  }

  std::optional<Error> death_of(int peer) const {
    planner.check_rank(peer, "rank");
    const std::lock_guard lock(mutex_);
    const auto death = deaths_.find(peer);
    return death != deaths_.end() ? std::optional(death->second) : std::nullopt;
  }

  bool has_left(int peer) const {
    planner.check_rank(peer, "rank");
    const std::lock_guard lock(mutex_);
    return departed_.contains(peer);
  }

  const GroupEndpoint endpoint;
  const int rank;
  const int size;
  const collective::Planner planner;

 private:
  void record_failure(const Error& error) {
    const std::lock_guard lock(mutex_);
    error_ = error;
  }

  void record_death(int peer, const Error& error) {
    const std::lock_guard lock(mutex_);
    deaths_.emplace(peer, error);
  }

  void record_departure(int peer) {
    const std::lock_guard lock(mutex_);
    departed_.insert(peer);
  }

  GroupEndpoint::Lanes& lanes_;
  const collective::Lane& home_;
  std::atomic<Duration> timeout_;
  std::list<Communicator>::iterator communicator_;  // For the first lane's thread.
  mutable std::mutex mutex_;
  std::optional<Error> error_;
  std::map<int, Error> deaths_;
  std::set<int> departed_;
};

Group::Group(const GroupEndpoint& endpoint, GroupOptions options)
    : implementation_(std::make_unique<Implementation>(endpoint, *endpoint.lanes_, std::move(options))) {}

Group::~Group() {
  // A forked child has no lane to wait for, and the group is still its parent's.
  if (endpoint().lanes_->are_inherited()) std::ignore = implementation_.release();
}

int Group::rank() const { return implementation_->rank; }
int Group::size() const { return implementation_->size; }
const GroupEndpoint& Group::endpoint() const { return implementation_->endpoint; }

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
  return implementation_->start([=](Communicator& communicator, const Ticket& ticket) {
    communicator.send(data, destination, tag, type, ticket);
  });
}

Operation Group::receive(Output data, int source, int tag, ElementType type) {
  if (source != kAnySource) implementation_->check_peer(source, "source");
  return implementation_->start(
      [=](Communicator& communicator, const Ticket& ticket) { communicator.receive(data, source, tag, type, ticket); });
}

void Group::set_timeout(Duration timeout) { implementation_->set_timeout(checked_timeout(timeout)); }
void Group::abort(std::string_view reason) { implementation_->abort(reason); }
std::optional<Error> Group::error() const { return implementation_->error(); }
std::optional<Error> Group::death_of(int rank) const { return implementation_->death_of(rank); }
bool Group::has_left(int rank) const { return implementation_->has_left(rank); }

}  // namespace taketurns
