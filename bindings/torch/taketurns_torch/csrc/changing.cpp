#include "changing.h"

#include <algorithm>
#include <utility>

#include "leaving.h"
#include "serving.h"
#include "task.h"

namespace taketurns::pytorch {
namespace {

using Groups = std::vector<std::shared_ptr<SharedGroup>>;

constexpr Duration kFaultCheck = std::chrono::milliseconds(50);
/// Running calls that a fault may have doomed get this long.
constexpr Duration kGraceAfterFault = std::chrono::seconds(2);

Duration time_since(Time start) { return std::chrono::steady_clock::now() - start; }

bool has_only_survivors(const SharedGroup& subgroup, const std::vector<int>& survivors) {
  const std::vector<int> ranks = subgroup.options().job_ranks;
  return !ranks.empty() && std::ranges::all_of(ranks, [&](int rank) { return std::ranges::count(survivors, rank); });
}

/// The ranks that these subgroups have found out of reach. The default group may exchange nothing with them.
std::vector<int> unreached_in(const Groups& subgroups, size_t job_size) {
  std::vector<int> unreached;
  for (const auto& subgroup : subgroups) {
    subgroup->call({}, [&](Group& group) {
      const std::optional<Error> error = group.error();
      const std::vector<int>& job_ranks = group.options().job_ranks;
      if (!error || error->code() != ErrorCode::peer_silent || job_ranks.empty()) return;
      for (const int rank : error->failed_ranks()) unreached.push_back(job_ranks.at(rank));
    });
  }
  std::erase_if(unreached, [&](int rank) { return std::cmp_greater_equal(rank, job_size); });  // Another parent's.
  return unreached;
}

bool ends_within(const Operation& operation, Duration limit) {
  return wait_interruptibly([&](Duration slice) { return operation.wait_for(slice); }, limit);
}

/// Invalid ones raise ValueError.
void call_with_arguments(SharedGroup& group, const std::function<void(Group&)>& action) {
  try {
    group.call({}, action);
  } catch (const Error& error) {
    if (error.code() == ErrorCode::invalid_argument) throw std::invalid_argument(c10::str("taketurns: ", error.what()));
    throw;
  }
}

}  // namespace

NextGroup agree_on(const Change& change, SharedGroup& group) {
  call_with_arguments(group, [&](Group& changing) { changing.check_change(change.options); });
  Groups ending = SharedGroup::all();
  std::erase_if(ending, [&](const auto& each) { return !change.ends_other_groups && each.get() != &group; });
  const bool follows_a_fault = !change.options.excluded.empty() || is_handling_exception();
  const Time start = std::chrono::steady_clock::now();
  follow_interrupts();
  while (const std::shared_ptr<Task> task = SharedGroup::task_with_due_callbacks(ending)) {
    // The others go on without a rank that takes their whole timeout to ask.
    if (time_since(start) > (follows_a_fault || group.is_broken() ? kGraceAfterFault : group.timeout() / 2)) break;
    task->await_finished(kFaultCheck);
    raise_ctrl_c();
  }
  if (!follows_a_fault && !group.is_broken())
    serve_last_requests(ending, group, group.timeout() / 2 - time_since(start));

  bool has_broken = group.is_broken();
  std::optional<NextGroup> next;
  std::erase_if(ending, [&](const auto& each) { return each.get() == &group; });
  ChangeOptions options = change.options;
  options.unreached = unreached_in(ending, group.options().members.size());
  call_with_arguments(group, [&](Group& changing) { next = changing.begin_change(options); });
  TORCH_CHECK_WITH(DistBackendError, next, "taketurns: the process group has been destroyed");
  for (const auto& other : ending) other->call({}, &Group::end_calls);
  while (!ends_within(next->operation(), kFaultCheck)) {
    raise_ctrl_c();
    if (time_since(start) < kGraceAfterFault) continue;
    has_broken = has_broken || group.has_deaths();  // The change itself makes the group fail.
    change.release_gloo(follows_a_fault || has_broken);
    if (!has_broken) continue;
    for (const auto& other : std::exchange(ending, {})) other->abort("it is shrinking the job");
  }
  return std::move(*next);
}

void leave_other_groups(const SharedGroup& last, const SharedGroup& next, const std::vector<int>& survivors) {
  const Time start = std::chrono::steady_clock::now();
  for (const auto& group : SharedGroup::all()) {
    std::optional<Operation> idle;
    if (group.get() == &last || group.get() == &next) continue;
    if (!group->call({}, [&](Group& ending) { idle = ending.end_calls(); })) continue;
    const Duration limit = has_only_survivors(*group, survivors) ? group->timeout() : kGraceAfterFault;
    if (!ends_within(*idle, limit - time_since(start))) group->abort("the job has shrunk or grown");
    abandon(group);
  }
}

}  // namespace taketurns::pytorch
