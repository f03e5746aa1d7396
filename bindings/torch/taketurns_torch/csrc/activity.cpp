#include "activity.h"

#include <atomic>

namespace taketurns::pytorch {
namespace {

std::atomic<int> active_threads = 0;
thread_local int depth = 0;

void set_depth(int new_depth) {
  active_threads += static_cast<int>(new_depth > 0) - static_cast<int>(depth > 0);
  depth = new_depth;
}

}  // namespace

void Activity::begin() { set_depth(depth + 1); }

void Activity::end() { set_depth(depth - 1); }

bool Activity::is_any() { return active_threads > 0; }

Activity::Pause::Pause() : depth_(depth) { set_depth(0); }

Activity::Pause::~Pause() { set_depth(depth_); }

}  // namespace taketurns::pytorch
