// A backend's next generation, as the ranks agree on it or as the program dictates it.
#include <c10/util/ScopeExit.h>
#include <c10/util/hash.h>

#include <algorithm>
#include <random>

#include "backend.h"
#include "leaving.h"

namespace taketurns::pytorch {

c10::intrusive_ptr<Backend> Backend::await(NextGroup next, std::shared_ptr<GroupEndpoint> endpoint) {
  follow_interrupts();
  wait_interruptibly([&](Duration slice) { return next.operation().wait_for(slice); }, kForever);
  const std::optional<Error> error = next.operation().error();
  TORCH_CHECK_WITH(DistBackendError, !error, "taketurns: ", error->what());
  Group group = next.get();
  std::string id = c10::str(group.options().name, '-', group.generation());
  return c10::make_intrusive<Backend>(SharedGroup::open(std::move(id), std::move(endpoint), std::move(group)));
}

c10::intrusive_ptr<Backend> Backend::follow(SharedGroup& last, const Change& change) {
  TORCH_CHECK(!last.is_inherited(), "taketurns: a process group cannot be used in a forked child");
  std::shared_ptr<GroupEndpoint> endpoint = last.endpoint();
  c10::intrusive_ptr<Backend> backend = await(agree_on(change, last), std::move(endpoint));
  last.settle_doubts();
  if (!change.ends_other_groups) return backend;
  std::vector<int> survivors;
  backend->group_->call({}, [&](Group& group) { survivors = group.change().previous_ranks; });
  leave_other_groups(last, *backend->group_, survivors);
  return backend;
}

void Backend::abort() {
  if (getpid() != process_) return;  // A thread of the parent may have held the mutex.
  ++aborts_;
  std::unique_lock lock(groups_mutex_);
  const std::array groups{joining_.lock(), group_};
  lock.unlock();
  for (const std::shared_ptr<SharedGroup>& group : groups) {
    if (group) group->abort("its process group was aborted");
  }
}

#ifdef C10D_BACKEND_HAS_RECONFIGURE

/// Returns once all of the group's ranks have come, or else leaves it and throws.
static void await_all_in(const std::shared_ptr<SharedGroup>& group) {
  auto leaving = c10::make_scope_exit([&] { abandon(group); });
  std::optional<Operation> meeting;
  group->call({}, [&](Group& ranks) { meeting = ranks.barrier(); });
  group->wait([&](Duration slice) { return meeting.value().wait_for(slice); }, kForever);
  const std::optional<Error> error = meeting->error();
  TORCH_CHECK_WITH(DistBackendError, !error, "taketurns: ", error->what());
  leaving.release();
}

void Backend::await_reconfiguring(int rank, int size, const std::string& addresses) {
  group_->abort("it takes no calls before reconfigure()");
  reconfigurable_endpoint_ = group_->endpoint();
  // Groups share an endpoint, and a later process may get its port. The number keeps each out of the others' lists.
  std::random_device random;
  handle_ = c10::str(addresses, '/', std::uniform_int_distribution<uint64_t>()(random));
  rank_ = rank;
  size_ = size;
}

c10d::ReconfigureHandle Backend::get_reconfigure_handle() const {
  TORCH_CHECK_WITH(DistBackendError, reconfigurable_endpoint_,
                   "taketurns: the process group has been destroyed, or was made without enable_reconfigure");
  return handle_;
}

// The coordinator holds the quorum, so any list is obeyed. Only ranks that were given the same list and uuid meet.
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
  options.member_names.clear();
  for (const std::string& handle : handles) options.member_names.push_back(handle.substr(0, handle.find('/')));
  TORCH_CHECK(std::ranges::count(options.member_names, options.member_names[options.rank]) == 1,
              "taketurns: another handle has this rank's address. Each such rank needs its own process");

  const Duration timeout = group_->timeout();
  const uint64_t earlier_aborts = aborts_;
  group_->abort("it is being reconfigured");
  if (!tried_names_.insert(options.name).second) await_abandoned();  // Its namesake may still be closing.
  const std::shared_ptr<SharedGroup> next = SharedGroup::open(group_->id(), reconfigurable_endpoint_, options);
  const auto restore = c10::make_scope_exit([&] { group_->set_timeout(timeout); });
  std::unique_lock lock(groups_mutex_);
  joining_ = next;
  lock.unlock();
  if (aborts_ != earlier_aborts) abort();
  await_all_in(next);
  lock.lock();
  const std::shared_ptr<SharedGroup> last = std::exchange(group_, next);
  lock.unlock();
  abandon(last);
  rank_ = options.rank;
  size_ = static_cast<int>(handles.size());
  collectives_ = 0;
  return barrier({});
}

#endif

}  // namespace taketurns::pytorch
