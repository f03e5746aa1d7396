#include "callback.h"

#include <atomic>
#include <utility>

#include "base/per_process.h"
#include "task.h"

namespace taketurns::pytorch {
namespace {

std::atomic<uint64_t> last_stamp = 0;
thread_local Callback* running_callback = nullptr;

}  // namespace

Attachments::Attachments() {
  auto& process = per_process<OfProcess>();
  const std::lock_guard lock(process.mutex);
  before_group_ = process.counts;
}

Callback::Callback(std::string function, const std::vector<Source>& sources)
    : function_(std::move(function)), home_(sources.empty() ? nullptr : sources.back().attachments) {
  if (running_callback != nullptr) running_callback->is_local_ = false;
  for (const Source& source : sources) {
    if (const std::shared_ptr<Task> task = source.task.lock()) task->note_python_callback();
  }
  auto& process = per_process<Attachments::OfProcess>();
  const std::lock_guard lock(process.mutex);
  number_in_process_ = ++process.counts[function_];
  if (home_) number_at_home_ = ++home_->to_own_futures_[function_];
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
  if (home_.get() == &group) return c10::str("callback ", function_, " #", number_at_home_);
  const auto before = group.before_group_.find(function_);
  const int64_t number = number_in_process_ - (before != group.before_group_.end() ? before->second : 0);
  return c10::str("outside callback ", function_, " #", number);
}

}  // namespace taketurns::pytorch
