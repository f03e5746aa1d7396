// A backend's next generation, as the ranks agree on it or as the program dictates it.
#include <c10/util/hash.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "backend.h"
#include "leaving.h"

namespace taketurns::pytorch {
namespace {

constexpr Duration kLossCheck = std::chrono::milliseconds(100);

/// After a loss, a rank that waits for this one in a healthy subgroup would never come to ask for the change.
void await_leaving_other_groups(const NextGroup& next, const SharedGroup& last) {
  std::vector<int> ranks(last.options().members.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  follow_interrupts();
  while (!wait_interruptibly([&](Duration slice) { return next.operation().wait_for(slice); }, kLossCheck)) {
    raise_ctrl_c();
    if (last.has_failed() || last.loss_among(ranks)) abandon_idle_groups(last);
  }
}

}  // namespace

c10::intrusive_ptr<Backend> Backend::await(NextGroup next, std::shared_ptr<GroupEndpoint> endpoint) {
  follow_interrupts();
  wait_interruptibly([&](Duration slice) { return next.operation().wait_for(slice); }, kForever);
  const std::optional<Error> error = next.operation().error();
  TORCH_CHECK_WITH(DistBackendError, !error, "taketurns: ", error->what());
  Group group = next.get();
  std::string id = c10::str(group.options().name, '-', group.generation());
  return c10::make_intrusive<Backend>(SharedGroup::open(std::move(id), std::move(endpoint), std::move(group)));
}

c10::intrusive_ptr<Backend> Backend::follow(SharedGroup& last, const ChangeOptions& options, bool ends_other_groups) {
  TORCH_CHECK(!last.is_inherited(), "taketurns: a process group cannot be used in a forked child");
  std::shared_ptr<GroupEndpoint> endpoint = last.endpoint();
  std::optional<NextGroup> next;
  try {
    last.call({}, [&](Group& group) { next = group.begin_change(options); });
  } catch (const Error& error) {
    if (error.code() == ErrorCode::invalid_argument) throw std::invalid_argument(c10::str("taketurns: ", error.what()));
    throw;
  }
  TORCH_CHECK_WITH(DistBackendError, next, "taketurns: the process group has been destroyed");
  if (ends_other_groups) await_leaving_other_groups(*next, last);
  c10::intrusive_ptr<Backend> backend = await(std::move(*next), std::move(endpoint));
  last.settle_doubts();
  return backend;
}

#ifdef C10D_BACKEND_HAS_RECONFIGURE

void Backend::await_reconfiguring(int rank, int size) {
  group_->abort("it takes no calls before reconfigure()");
  rank_ = rank;
  size_ = size;
}

// The number keeps a process that is left over from an earlier launch out of the groups of this one.
c10d::ReconfigureHandle Backend::get_reconfigure_handle() const {
  static const auto kOwnNumber = std::random_device()();
  const std::shared_ptr<GroupEndpoint> endpoint = group_->endpoint();
  TORCH_CHECK_WITH(DistBackendError, endpoint, "taketurns: the process group has been destroyed");
  return c10::str(to_string(endpoint->address()), '/', kOwnNumber);
}

Backend::Result Backend::reconfigure(const c10d::ReconfigureOptions& request) {
  TORCH_CHECK(!group_->is_inherited(), "taketurns: a process group cannot be used in a forked child");
  using Handles = std::vector<c10d::ReconfigureHandle>;
  Handles handles = std::visit([](const auto& given) { return Handles(given.begin(), given.end()); }, request.handles);
  Handles sorted = handles;
  std::ranges::sort(sorted);
  TORCH_CHECK(std::ranges::adjacent_find(sorted) == sorted.end(), "taketurns: a handle is listed twice");
  if (!std::holds_alternative<Handles>(request.handles)) handles = sorted;

  GroupOptions options = group_->options();
  TORCH_CHECK(options.generation != static_cast<uint64_t>(request.uuid), "taketurns: reconfiguring needs a new uuid");
  options.generation = request.uuid;
  options.rank = static_cast<int>(std::ranges::find(handles, get_reconfigure_handle()) - handles.begin());
  TORCH_CHECK(options.rank < std::ssize(handles), "taketurns: this rank's own handle is not among the handles");
  // The generations of one name must grow, and uuids need not.
  options.name = c10::sha1(c10::str(request.uuid, ' ', c10::Join(" ", handles))).str().substr(0, 16);
  if (request.timeout) options.timeout = duration_of(*request.timeout);
  options.all_listening = false;  // A slow rank has the whole timeout to get here.
  options.job_ranks.clear();
  options.members.clear();
  for (const std::string& handle : handles)
    options.members.push_back(Address::resolve(handle.substr(0, handle.find('/'))));

  const std::shared_ptr<SharedGroup> next = SharedGroup::open(group_->id(), group_->endpoint(), options);
  next->set_timeout(group_->timeout());
  abandon(std::exchange(group_, next));
  rank_ = options.rank;
  size_ = static_cast<int>(handles.size());
  collectives_ = 0;
  return barrier({});
}

#endif

}  // namespace taketurns::pytorch
