#include "shared_group.h"

#include "base/per_process.h"
#include "completer.h"

namespace taketurns::pytorch {
namespace {

struct Registry {
  std::mutex mutex;
  std::vector<std::weak_ptr<SharedGroup>> groups;
};

}  // namespace

std::shared_ptr<SharedGroup> SharedGroup::open(std::string id, std::shared_ptr<GroupEndpoint> endpoint,
                                               const GroupOptions& options) {
  Completer::adopt_signal_mask();
  auto group = std::make_shared<SharedGroup>(std::move(id), std::move(endpoint), options);
  auto& registry = per_process<Registry>();
  const std::lock_guard lock(registry.mutex);
  std::erase_if(registry.groups, [](const auto& entry) { return entry.expired(); });
  registry.groups.push_back(group);
  return group;
}

SharedGroup::SharedGroup(std::string id, std::shared_ptr<GroupEndpoint> endpoint, const GroupOptions& options)
    : id_(std::move(id)),
      sequencer_(Sequencer::open(std::move(endpoint), options)),
      membership_(sequencer_.get(), [sequencer = sequencer_, process = process_](void*) {
        if (getpid() == process) sequencer->close();
      }) {}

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
// into an abort. So closing the group must not wake one.
void SharedGroup::stay_out_of_the_way() const {
  if (!is_exiting_elsewhere() || (is_open() && !is_for_finalizers_) || Completer::is_own_thread()) return;
  while (true) pause();
}

bool SharedGroup::is_open() const {
  const std::lock_guard lock(mutex_);
  return membership_ != nullptr;
}

void SharedGroup::abort(const std::string& reason) {
  if (is_open() && !is_inherited()) sequencer_->abort(reason);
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

std::optional<std::string> SharedGroup::loss_among(const std::vector<int>& ranks) const {
  return is_open() ? sequencer_->loss_among(ranks) : std::nullopt;
}

}  // namespace taketurns::pytorch
