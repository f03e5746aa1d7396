#include "collective/call_order.h"

#include <algorithm>
#include <climits>

namespace taketurns::collective {

void CallOrder::add(Id place, Plan plan, Completion completion) {
  const auto before = find(place);
  if (before == entries_.begin()) return submit_(std::move(plan), std::move(completion));
  plan.call.was_held = 1;
  const Id id = completion.id;
  insert(before, {id, place, id, Call{std::move(plan), std::move(completion)}});
}

void CallOrder::keep(Id place, Id outer, Id call) {
  if (stopped_) return;
  auto before = find(outer);
  const Id root = before != entries_.end() ? before->root : place;
  const auto held = find(call);
  if (held != entries_.end() && held->outer != outer &&
      std::any_of(before, entries_.end(), [call](const Entry& entry) { return entry.id == call; })) {
    before = std::next(held);
  }
  insert(before, {place, outer, root, std::nullopt});
}

void CallOrder::give_up(Id place) {
  if (const auto entry = by_id_.extract(place)) entries_.erase(entry.mapped());
  submit_ready();
}

// Ids grow in the order in which the program makes its calls and attaches its callbacks.
bool CallOrder::add_message(Id place, Id call, const Mailbox& mailbox) {
  if (const auto entry = find(place); entry != entries_.end()) {
    const auto [sends, tag, peer] = mailbox;
    const auto has_overtaken = [root = entry->root, own = peer](const auto& message) {
      const int other = message.first.peer;
      return message.second > root && (other == own || other == Group::kAnySource || own == Group::kAnySource);
    };
    return std::none_of(last_messages_.lower_bound({sends, tag, INT_MIN}),
                        last_messages_.upper_bound({sends, tag, INT_MAX}), has_overtaken);
  }
  if (is_empty()) return true;
  if (last_messages_.size() >= messages_to_keep_) {
    const Id oldest = std::ranges::min_element(entries_, {}, &Entry::root)->root;
    std::erase_if(last_messages_, [oldest](const auto& message) { return message.second < oldest; });
    messages_to_keep_ = 2 * last_messages_.size() + entries_.size();
  }
  last_messages_[mailbox] = call;
  return true;
}

void CallOrder::stop() {
  stopped_ = true;
  submit_ready();
}

const Completion* CallOrder::first_held() const { return held_.empty() ? nullptr : held_.begin()->second; }

CallOrder::Entries::iterator CallOrder::find(Id id) {
  const auto entry = by_id_.find(id);
  return entry == by_id_.end() ? entries_.end() : entry->second;
}

void CallOrder::insert(Entries::iterator before, Entry entry) {
  const auto inserted = entries_.insert(before, std::move(entry));
  by_id_.emplace(inserted->id, inserted);
  if (inserted->call) held_.emplace(inserted->id, &inserted->call->completion);
}

void CallOrder::submit_ready() { backlog_.repeat(std::bind_front(&CallOrder::submit_next, this)); }

bool CallOrder::submit_next() {
  if (entries_.empty() || !(stopped_ || entries_.front().call)) return false;
  Entry entry = std::move(entries_.front());
  by_id_.erase(entry.id);
  if (entry.call) held_.extract(entry.id);
  entries_.pop_front();
  if (entry.call) submit_(std::move(entry.call->plan), std::move(entry.call->completion));
  return true;
}

}  // namespace taketurns::collective
