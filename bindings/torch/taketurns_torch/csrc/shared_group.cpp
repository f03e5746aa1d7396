#include "shared_group.h"

#include <c10/util/ScopeExit.h>

#include "base/despite_exceptions.h"
#include "base/per_process.h"
#include "completer.h"
#include "task.h"

namespace taketurns::pytorch {
namespace {

struct Registry {
  std::mutex mutex;
  std::vector<std::weak_ptr<SharedGroup>> groups;
};

thread_local uint64_t calls_noted = 0;

}  // namespace

std::shared_ptr<SharedGroup> SharedGroup::open(std::string id, std::shared_ptr<GroupEndpoint> endpoint,
                                               const GroupOptions& options) {
  Group opened(*endpoint, options);
  return open(std::move(id), std::move(endpoint), std::move(opened));
}

std::shared_ptr<SharedGroup> SharedGroup::open(std::string id, std::shared_ptr<GroupEndpoint> endpoint, Group opened) {
  Completer::adopt_signal_mask();
  auto group = std::make_shared<SharedGroup>(std::move(id), std::move(endpoint), std::move(opened));
  auto& registry = per_process<Registry>();
  const std::lock_guard lock(registry.mutex);
  std::erase_if(registry.groups, [](const auto& entry) { return entry.expired(); });
  registry.groups.push_back(group);
  return group;
}

SharedGroup::SharedGroup(std::string id, std::shared_ptr<GroupEndpoint> endpoint, Group group)
    : id_(std::move(id)),
      attachments_(std::make_shared<Attachments>(id_, group.options())),
      options_(group.options()),
      membership_(std::make_shared<Membership>(std::move(endpoint), std::move(group))) {}

std::vector<std::shared_ptr<SharedGroup>> SharedGroup::all() {
  std::vector<std::shared_ptr<SharedGroup>> alive;
  auto& registry = per_process<Registry>();
  const std::lock_guard lock(registry.mutex);
  for (const auto& entry : registry.groups) {
    if (auto group = entry.lock()) alive.push_back(std::move(group));
  }
  return alive;
}

std::shared_ptr<SharedGroup> SharedGroup::named(const std::string& id) {
  const auto groups = all();
  const auto found = std::find_if(groups.rbegin(), groups.rend(), [&](const auto& group) { return group->id_ == id; });
  return found != groups.rend() ? *found : nullptr;
}

bool SharedGroup::call(const CallOptions& options, const std::function<void(Group&)>& calls) {
  const std::lock_guard lock(mutex_);
  if (!membership_) return false;
  Group& group = membership_->group;
  const auto apply = [&](const CallOptions& wanted) {
    group.set_label(wanted.label);  // Each callback has its own, so `applied_` may not tell.
    if (wanted.timeout != applied_.timeout) group.set_timeout(wanted.timeout.value_or(options_.timeout));
    return std::exchange(applied_, wanted);
  };
  const auto restore = c10::make_scope_exit([&, outer = apply(options)] { apply(outer); });
  calls(group);
  return true;
}

bool SharedGroup::wait(const Awaited& awaited, Duration limit) {
  try {
    const bool has_happened = wait_interruptibly(awaited, limit);
    stay_out_of_the_way();
    return has_happened;
  } catch (const std::exception&) {
    abort("it was interrupted");
    throw;
  }
}

// Python ends a daemon thread that wants the GIL during its shutdown by unwinding it, which PyTorch's bindings turn
// into an abort. So closing the group must not wake one. One that passes here just before the exit may still be on its
// way back to the GIL when that begins.
void SharedGroup::stay_out_of_the_way() const {
  counts_as_daemon = true;
  if (!is_exiting_elsewhere() || (is_open() && !is_for_finalizers_) || Completer::is_own_thread()) return;
  while (true) pause();
}

bool SharedGroup::is_open() const {
  const std::lock_guard lock(mutex_);
  return membership_ != nullptr;
}

void SharedGroup::abort(const std::string& reason) {
  if (is_inherited()) return;
  std::optional<Operation> last;
  call({}, [&](Group& group) {
    group.abort(reason);
    last = group.barrier();
  });
  if (last) last->wait_for(kForever);
  for (const auto& task : unfinished()) {
    if (Mirror* const mirror = task->buffers().mirror()) mirror->await_rest_after_an_abort();
  }
}

bool SharedGroup::has_failed() const {
  const std::lock_guard lock(mutex_);
  return !membership_ || membership_->group.error();
}

std::shared_ptr<GroupEndpoint> SharedGroup::endpoint() const {
  const std::lock_guard lock(mutex_);
  return membership_ ? membership_->endpoint : nullptr;
}

void SharedGroup::close() { detach(); }

std::shared_ptr<void> SharedGroup::detach() {
  if (is_inherited()) return nullptr;  // The group is still the parent's.
  const std::lock_guard lock(mutex_);
  return std::move(membership_);
}

std::shared_ptr<void> SharedGroup::keep_for_finalizers() {
  is_for_finalizers_ = true;
  const std::lock_guard lock(mutex_);
  return membership_;
}

bool SharedGroup::has_all(const std::vector<int>& ranks) const {
  return membership_ && std::ranges::all_of(ranks, [&](int rank) { return rank < membership_->group.size(); });
}

std::optional<std::string> SharedGroup::loss_among(const std::vector<int>& ranks) const {
  const std::lock_guard lock(mutex_);
  if (!has_all(ranks)) return std::nullopt;
  for (const int rank : ranks) {
    if (const std::optional<Error> death = membership_->group.death_of(rank)) return death->what();
  }
  for (const int rank : ranks) {  // A death may be why it left.
    if (membership_->group.has_left(rank))
      return c10::str("rank ", options_.job_ranks.empty() ? rank : options_.job_ranks[rank], " has left the job");
  }
  return std::nullopt;
}

bool SharedGroup::has_deaths() const {
  const std::lock_guard lock(mutex_);
  for (int rank = 0; membership_ && rank < membership_->group.size(); ++rank) {
    if (membership_->group.death_of(rank)) return true;
  }
  return false;
}

// Each question takes a pair of streams. So the subgroup's first rank asks about all, and the others about that one.
std::optional<std::string> SharedGroup::change_among(const std::vector<int>& ranks) const {
  const std::lock_guard lock(mutex_);
  if (!has_all(ranks)) return std::nullopt;
  for (const int rank : ranks) {
    if (membership_->group.has_ended_calls(rank))
      return c10::str("rank ", options_.job_ranks.empty() ? rank : options_.job_ranks[rank],
                      " is waiting to shrink or grow, so it cannot join a new group");
    if (ranks.front() != options_.rank) break;
  }
  return std::nullopt;
}

GroupOptions SharedGroup::options() const {
  const std::lock_guard lock(mutex_);
  return options_;
}

Duration SharedGroup::timeout() const {
  const std::lock_guard lock(mutex_);
  return options_.timeout;
}

void SharedGroup::set_timeout(Duration timeout) {
  const std::lock_guard lock(mutex_);
  if (membership_) membership_->group.set_timeout(timeout);
  options_.timeout = timeout;
}

Tasks SharedGroup::receives_into(const Buffers& buffers, uint64_t below_call) {
  Tasks found;
  for (const auto& group : all()) std::ranges::move(group->backlog_->receives_into(buffers), back_inserter(found));
  std::erase_if(found, [&](const auto& receive) { return receive->number() >= below_call; });
  std::ranges::sort(found, {}, &Task::number);
  return found;
}

std::shared_ptr<Task> SharedGroup::task_with_due_callbacks(const std::vector<std::shared_ptr<SharedGroup>>& groups) {
  for (const auto& group : groups) {
    if (auto task = group->backlog_->first_due([](Task& due) { return due.has_future() && !due.is_finished(); }))
      return task;
  }
  return nullptr;
}

void SharedGroup::note_call(const std::optional<Operation>& last) {
  ++calls_noted;
  const std::lock_guard lock(mutex_);
  last_call_ = {last_call_.number + 1, last, is_in_backward()};
}

uint64_t SharedGroup::calls() const {
  const std::lock_guard lock(mutex_);
  return last_call_.number;
}

uint64_t SharedGroup::calls_of_this_thread() { return calls_noted; }

std::function<void()> SharedGroup::keep_last_calls() {
  std::map<std::shared_ptr<SharedGroup>, LastCall> kept;
  for (const auto& group : all()) {
    const std::lock_guard lock(group->mutex_);
    kept.emplace(group, group->last_call_);
  }
  return [kept, noted = calls_noted] {
    const pybind11::gil_scoped_release without_gil;
    calls_noted = noted;
    for (const auto& [group, call] : kept) {
      if (group->is_inherited()) return;
      const std::lock_guard lock(group->mutex_);
      if (group->last_call_.thread == std::this_thread::get_id()) group->last_call_ = call;
    }
  };
}

void SharedGroup::write_back(const Buffers& buffers) try {
  buffers.write_back([this](Duration waited) { return waited > timeout(); });
} catch (const RanksDiffer&) {
  throw;
} catch (const std::exception& error) {
  const std::string cause = cause_of(error);
  std::unique_lock lock(mutex_);
  lost_result_ = cause;
  lock.unlock();
  abort(cause);
  C10_THROW_ERROR(DistBackendError, "taketurns: the call took effect, but its result is lost: " + cause);
}

void SharedGroup::note_doubt(const Operation& operation, const Buffers& buffers) {
  std::list<std::pair<Operation, Buffers>> one{{operation, buffers}};  // Copying a tensor can need the GIL.
  const std::lock_guard lock(tasks_mutex_);
  in_doubt_.splice(in_doubt_.end(), one);
}

void SharedGroup::settle_doubts() {
  for (const auto& task : unfinished()) {
    if (task->is_collective()) task->await_settled();
  }
  std::unique_lock tasks_lock(tasks_mutex_);
  const auto in_doubt = std::exchange(in_doubt_, {});
  tasks_lock.unlock();
  for (const auto& [operation, buffers] : in_doubt) {
    if (!operation.took_effect()) continue;
    // The program has gone on, and its kernels may be using the tensors. last_call_took_effect() reports an error.
    despite_exceptions([&] {
      if (const Mirror* const mirror = buffers.mirror())
        await_stream(current_stream(mirror->device()), [this](Duration waited) { return waited > timeout(); });
      write_back(buffers);
    });
  }
}

bool SharedGroup::last_call_took_effect() const {
  const std::lock_guard lock(mutex_);
  if (!last_call_.operation || !last_call_.operation->took_effect()) return false;
  if (!lost_result_.empty()) throw std::runtime_error("a result is lost: " + lost_result_);
  if (last_call_.is_in_backward && last_call_.operation->error())
    throw std::runtime_error("it was part of backward(); end each step with a collective of your own");
  return true;
}

void SharedGroup::note_replaced_data(Task& task) {
  const std::lock_guard lock(tasks_mutex_);
  while (!with_replaced_data_.empty() && with_replaced_data_.front().expired()) with_replaced_data_.pop_front();
  with_replaced_data_.push_back(task.weak_from_this());
}

void SharedGroup::free_replaced_data() {
  if (Completer::is_own_thread() || is_inherited()) return;  // A finalizer must hold up no future.
  std::unique_lock lock(tasks_mutex_);
  const auto tasks = std::exchange(with_replaced_data_, {});
  lock.unlock();
  for (const auto& entry : tasks) {
    if (const std::shared_ptr<Task> task = entry.lock()) task->free_replaced_data();
  }
}

}  // namespace taketurns::pytorch
