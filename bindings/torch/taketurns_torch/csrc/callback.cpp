#include "callback.h"

#include <c10/util/hash.h>

#include <atomic>
#include <utility>

#include "base/per_process.h"
#include "task.h"

namespace taketurns::pytorch {
namespace {

constexpr size_t kShownOfPath = 7;

std::atomic<uint64_t> last_stamp = 0;
thread_local Callback* running_callback = nullptr;

}  // namespace

Attachments::Attachments() {
  auto& process = per_process<OfProcess>();
  const std::lock_guard lock(process.mutex);
  before_group_ = process.counts;
}

Callback::Callback(const std::string& function, const std::vector<Source>& sources) {
  for (const Source& source : sources) {
    if (const std::shared_ptr<Task> task = source.task.lock()) task->note_python_callback();
  }
  if (Callback* const parent = running_callback) {
    parent->is_local_ = false;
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
  root_.place_at_home = last.is_collective ? c10::str(++(*last.to_this_work)[function], " of ", last.sequence)
                                           : c10::str(++root_.home->to_own_messages_[function]);
}

void Callback::begin() { outer_ = std::exchange(running_callback, this); }

void Callback::end() {
  running_callback = outer_;
  if (outer_ != nullptr) outer_->is_local_ &= is_local_;
}

Callback* Callback::current() { return running_callback; }

uint64_t Callback::stamp_now() { return running_callback != nullptr ? running_callback->stamp_ : ++last_stamp; }

// A group's own futures are counted apart, since its ranks may use the function in other groups that they do not share.
std::string Callback::label_collective(const Attachments& group) {
  is_local_ = false;
  const std::string path = path_.substr(0, kShownOfPath);
  if (root_.home.get() == &group) return c10::str("callback ", root_.function, " #", root_.place_at_home, path);
  const auto before = group.before_group_.find(root_.function);
  const int64_t number = root_.number_in_process - (before != group.before_group_.end() ? before->second : 0);
  return c10::str("outside callback ", root_.function, " #", number, path);
}

}  // namespace taketurns::pytorch
