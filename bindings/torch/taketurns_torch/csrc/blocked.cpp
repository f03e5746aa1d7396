#include "blocked.h"

#include <algorithm>
#include <mutex>

#include "base/per_process.h"
#include "interpreter.h"
#include "turn.h"

namespace taketurns::pytorch {

struct Blocked::All {
  std::mutex mutex;
  std::list<Blocked*> waits;  // The latest comes first.
};

Blocked::Blocked(Until until) : until_(std::move(until)) {
  if (const Turn* turn = Turn::current()) {
    turn_ = turn->id();
    source_ = turn->source_call();
  }
  auto& all = per_process<All>();
  const std::lock_guard lock(all.mutex);
  place_ = all.waits.insert(all.waits.begin(), this);
}

Blocked::~Blocked() {
  if (process_ != getpid()) return;  // A signal's handler has forked.
  auto& all = per_process<All>();
  const std::lock_guard lock(all.mutex);
  all.waits.erase(place_);
}

void Blocked::count_threads() {
  const bool is_alone = is_only_thread_of_program();
  const std::lock_guard lock(per_process<All>().mutex);
  is_whole_program_ = is_alone;
}

bool Blocked::holds_up(const Until& other) const {
  if (const auto* callbacks = std::get_if<UntilCallbacksRan>(&other)) return source_ == callbacks->call;
  const auto* returned = std::get_if<UntilReturned>(&other);
  return returned != nullptr && std::ranges::count(returned->turns, turn_) > 0;
}

std::shared_ptr<Operations> Blocked::program_on() {
  auto& all = per_process<All>();
  const std::lock_guard lock(all.mutex);
  const auto program = std::ranges::find(all.waits, true, &Blocked::is_whole_program_);
  if (program == all.waits.end()) return nullptr;
  for (const Blocked* wait : all.waits) {
    const auto* ended = std::get_if<UntilEnded>(&wait->until_);
    if (ended != nullptr && (wait == *program || wait->holds_up((*program)->until_))) return ended->call;
  }
  return nullptr;
}

}  // namespace taketurns::pytorch
