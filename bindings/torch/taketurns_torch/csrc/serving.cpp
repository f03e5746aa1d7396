#include "serving.h"

#include <algorithm>
#include <climits>
#include <list>
#include <set>

#include "task.h"

namespace taketurns::pytorch {
namespace {

using Groups = std::vector<std::shared_ptr<SharedGroup>>;

constexpr Duration kListenerCheck = std::chrono::milliseconds(10);
constexpr int kLookoutsTag = INT_MIN + 1;

/// The posted receives whose messages the program may answer while this thread waits.
struct Listeners {
  explicit Listeners(const Groups& among) {
    for (const auto& group : among) {
      for (const auto& receive : group->backlog().receives()) {
        const bool is_a_threads = receive->thread() != std::this_thread::get_id() && !receive->is_from_callback();
        if (receive->has_ended() || !(is_a_threads || receive->has_future())) continue;
        groups.insert(group);
        of_threads += is_a_threads ? 1 : 0;
      }
    }
  }

  std::set<std::shared_ptr<SharedGroup>> groups;
  int of_threads = 0;
};

/// A receive from any source, which the group ends once no rank can send any more.
class Lookout {
 public:
  explicit Lookout(std::shared_ptr<SharedGroup> group) : group_(std::move(group)) {
    group_->call({}, [this](Group& open) { receive_ = open.receive({}, Group::kAnySource, kLookoutsTag); });
  }
  Lookout(const Lookout&) = delete;
  Lookout& operator=(const Lookout&) = delete;
  ~Lookout() {
    if (receive_) receive_->withdraw();
  }

  const std::shared_ptr<SharedGroup>& group() const { return group_; }
  bool is_over() const { return !receive_ || has_ended(*receive_); }
  void set_idle(bool is_idle) const {
    if (receive_) receive_->set_blocks_process(is_idle);
  }

  /// Other ranks with lookouts would find it out one after the other.
  void pass_on() const {
    if (!receive_ || !receive_->error()) return;
    group_->call({}, [](Group& open) {
      for (int rank = 0; rank < open.size(); ++rank) {
        if (rank != open.rank() && !open.has_ended_calls(rank)) open.send({}, rank, kLookoutsTag);
      }
    });
  }

 private:
  std::shared_ptr<SharedGroup> group_;
  std::optional<Operation> receive_;
};

}  // namespace

void serve_last_requests(const Groups& groups, const SharedGroup& changing, Duration limit) {
  const Listeners first(groups);
  if (first.groups.empty()) return;
  for (const auto& group : groups) group->call({}, &Group::end_collectives);
  const Time end = std::chrono::steady_clock::now() + std::min(limit, changing.options().silence);
  std::list<Lookout> lookouts;
  const Lookout* among_all = nullptr;  // The ranks may listen in different groups, but all are in the changing one.
  for (const auto& group : groups) {
    if (group.get() == &changing) among_all = &lookouts.emplace_back(group);
    if (group.get() != &changing && first.groups.contains(group)) lookouts.emplace_back(group);
  }
  const auto hears_no_more = [&](const Lookout& each) {
    return each.is_over() || !first.groups.contains(each.group());
  };
  while (std::ranges::none_of(groups, &SharedGroup::is_broken) && std::chrono::steady_clock::now() < end) {
    const bool is_over = among_all->is_over() || std::ranges::all_of(lookouts, hears_no_more);
    const bool had_due_callbacks = SharedGroup::task_with_due_callbacks(groups) != nullptr;  // One may post another.
    const Listeners listeners(groups);
    const bool has_due_callbacks = had_due_callbacks || SharedGroup::task_with_due_callbacks(groups);
    if (listeners.groups.empty() && first.of_threads == 0 && !has_due_callbacks) return;
    if (is_over && !has_due_callbacks) {
      for (const Lookout& each : lookouts) each.pass_on();
      return;
    }
    for (const Lookout& each : lookouts) each.set_idle(!has_due_callbacks && listeners.of_threads >= first.of_threads);
    std::this_thread::sleep_for(kListenerCheck);
    raise_ctrl_c();
  }
}

}  // namespace taketurns::pytorch
