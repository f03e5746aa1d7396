#include "shared_group.h"

#include <numeric>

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
    : id_(std::move(id)), options_(options), open_(std::make_shared<Open>()) {
  open_->program = std::make_unique<Group>(*endpoint, options);
  open_->endpoint = std::move(endpoint);
}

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

bool SharedGroup::use(Sequence sequence, std::optional<Duration> own_timeout,
                      const std::function<void(Group&)>& action) {
  const std::lock_guard lock(mutex_);
  if (!open_) return false;
  const bool is_for_callbacks = sequence == Sequence::callbacks && !open_->program->error();
  if (is_for_callbacks && !open_->callbacks) open_for_callbacks();
  Group& group = is_for_callbacks ? *open_->callbacks : *open_->program;
  if (own_timeout == options_.timeout) own_timeout.reset();
  if (own_timeout) group.set_timeout(*own_timeout);
  action(group);
  if (own_timeout) group.set_timeout(options_.timeout);
  return true;
}

void SharedGroup::open_for_callbacks() {
  GroupOptions options = options_;
  options.name += " callbacks";
  options.all_listening = false;  // A slow rank has the whole timeout to get here.
  open_->callbacks = std::make_unique<Group>(*open_->endpoint, options);
  Completer::run(open_->callbacks.get(),
                 [self = shared_from_this(), joined = open_->callbacks->barrier()] { self->guard_join(joined); });
}

/// A Group cannot tell a lost rank from a late one until it has joined, but the program's Group can.
void SharedGroup::guard_join(const Operation& joined) {
  constexpr Duration kCheckEvery = std::chrono::milliseconds(50);
  constexpr Duration kLastMessages = std::chrono::milliseconds(500);  // A rank may have joined and then exited.
  std::vector<int> everyone(options_.members.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  while (!joined.wait_for(kCheckEvery)) {
    std::optional<std::string> loss = loss_among(everyone);
    use(Sequence::program, {}, [&](Group& group) {
      if (const std::optional<Error> error = group.error()) loss = error->what();
    });
    if (loss && !joined.wait_for(kLastMessages)) return abort(*loss);
  }
}

bool SharedGroup::wait(const Awaited& awaited, Duration limit) {
  try {
    return wait_interruptibly(awaited, limit);
  } catch (const std::exception&) {
    abort("it was interrupted");
    throw;
  }
}

void SharedGroup::abort(const std::string& reason) {
  std::vector<Operation> failures;
  std::unique_lock lock(mutex_);
  if (!open_) return;
  for (Group* group : {open_->program.get(), open_->callbacks.get()}) {
    if (group == nullptr) continue;
    group->abort(reason);
    failures.push_back(group->barrier());
  }
  lock.unlock();
  for (const Operation& failure : failures) failure.wait_for(kForever);
}

void SharedGroup::spread_failure(const Error& error) {
  std::unique_lock lock(mutex_);
  if (!open_ || !open_->callbacks || (open_->program->error() && open_->callbacks->error())) return;
  lock.unlock();
  abort(error.what());
}

bool SharedGroup::has_failed() const {
  const std::lock_guard lock(mutex_);
  return !open_ || open_->program->error() || (open_->callbacks && open_->callbacks->error());
}

void SharedGroup::close() { detach(); }

std::shared_ptr<void> SharedGroup::detach() {
  if (is_inherited()) return nullptr;  // The group is still the parent's.
  const std::lock_guard lock(mutex_);
  return std::move(open_);
}

Duration SharedGroup::timeout() const {
  const std::lock_guard lock(mutex_);
  return options_.timeout;
}

void SharedGroup::set_timeout(Duration timeout) {
  const std::lock_guard lock(mutex_);
  if (!open_) return;
  open_->program->set_timeout(timeout);
  if (open_->callbacks) open_->callbacks->set_timeout(timeout);
  options_.timeout = timeout;
}

std::shared_ptr<GroupEndpoint> SharedGroup::endpoint() const {
  const std::lock_guard lock(mutex_);
  return open_ ? open_->endpoint : nullptr;
}

std::optional<std::string> SharedGroup::loss_among(const std::vector<int>& ranks) const {
  const std::lock_guard lock(mutex_);
  if (!open_) return std::nullopt;
  for (const int rank : ranks) {
    if (const std::optional<Error> death = open_->program->death_of(rank)) return death->what();
    const int name = options_.job_ranks.empty() ? rank : options_.job_ranks[rank];
    if (open_->program->has_left(rank)) return "rank " + std::to_string(name) + " has left the job";
  }
  return std::nullopt;
}

}  // namespace taketurns::pytorch
