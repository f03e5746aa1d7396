#include "callback.h"

#include <c10/util/hash.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/per_process.h"
#include "task.h"

namespace taketurns::pytorch {
namespace {

constexpr size_t kShownOfPath = 7;
constexpr size_t kShownOfId = 5;

std::atomic<uint64_t> last_stamp = 0;
thread_local Callback* running_callback = nullptr;
const auto pending_callbacks = std::make_shared<char>();  // Each holds a copy.

}  // namespace

Attachments::Attachments(const std::string& id, const GroupOptions& options)
    : short_id_(id.size() <= kShownOfId ? id : c10::sha1(id).str().substr(0, kShownOfId)),
      size_(static_cast<int>(options.members.size())),
      job_ranks_(options.job_ranks) {
  std::ranges::sort(job_ranks_);
  auto& process = per_process<OfProcess>();
  const std::lock_guard lock(process.mutex);
  before_group_ = process.counts;
}

bool Attachments::includes(const Attachments& other) const {
  if (other.job_ranks_.empty()) return false;
  return job_ranks_.empty() ? other.job_ranks_.back() < size_ : std::ranges::includes(job_ranks_, other.job_ranks_);
}

Callback::Callback(const std::string& function, const std::vector<Source>& sources) : until_run_(pending_callbacks) {
  for (const Source& source : sources) {
    if (const std::shared_ptr<Task> task = source.task.lock()) task->note_python_callback();
  }
  if (Callback* const parent = running_callback) {
    root_ = parent->root_;
    const std::string step = c10::str(parent->path_, ' ', function, ' ', ++parent->attached_inside_[function]);
    path_ = "/" + c10::sha1(step).str();
    return;
  }
  auto& process = per_process<Attachments::OfProcess>();
  const std::lock_guard lock(process.mutex);
  root_ = {function, sources.empty() ? nullptr : sources.back().attachments, ++process.counts[function]};
  if (sources.empty()) return;
  const Source& last = sources.back();
  root_.follows_a_collective = last.is_collective;
  root_.place_at_home = last.is_collective ? c10::str(++(*last.to_this_work)[function], " of ", last.sequence)
                                           : c10::str(++root_.home->to_own_messages_[function]);
}

void Callback::begin() { outer_ = std::exchange(running_callback, this); }

void Callback::end() {
  running_callback = outer_;
  until_run_.reset();
}

bool Callback::is_any_pending() { return pending_callbacks.use_count() > 1; }

Callback* Callback::current() { return running_callback; }

uint64_t Callback::stamp_now() { return running_callback != nullptr ? running_callback->stamp_ : ++last_stamp; }

// The ranks may also attach the function to futures that they do not share. So a future is named where that is
// possible.
std::string Callback::label_collective(const Attachments& group) const {
  const std::string path = path_.substr(0, kShownOfPath);
  if (root_.home.get() == &group) return c10::str("callback ", root_.function, " #", root_.place_at_home, path);
  if (root_.follows_a_collective && root_.home->includes(group))
    return c10::str("group ", root_.home->short_id_, ' ', root_.function, " #", root_.place_at_home, path);
  const auto before = group.before_group_.find(root_.function);
  const int64_t number = root_.number_in_process - (before != group.before_group_.end() ? before->second : 0);
  return c10::str("outside callback ", root_.function, " #", number, path);
}

}  // namespace taketurns::pytorch
