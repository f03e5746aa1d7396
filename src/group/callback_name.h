// How ranks check that the same callback has started a collective on each.
//
// Callbacks run in another order on each rank, so all depends on the order in which they were attached. One that a
// callback attaches counts as coming just before the rest of that callback. Two ranks' calls agree if both callbacks
// have places, if neither has overtaken an earlier one, or else if both have the same name. Callbacks that share
// neither a thread nor a group have no order, so a call is also refused if the peer's comes from such a rival's group.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "os/home_process.h"
#include "plan/plan.h"

namespace taketurns::collective {

struct GroupState;
class Turn;

enum class CallbackKind : uint8_t { of_collective, of_message, notification };
inline constexpr size_t kCallbackKinds = 3;

/// Callbacks that have not finished, in the order in which they were attached.
struct CallbackQueue {
  HomeProcess home;
  std::mutex mutex;
  std::list<Turn*> turns;
};

/// How many callbacks of an endpoint's groups have not finished, by their thread's queue and their source. Mere
/// notifications are left out.
struct CallbackCensus {
  std::mutex mutex;
  std::map<std::pair<const CallbackQueue*, CallbackSource>, size_t> unfinished;
};

CallbackSource source_for(const GroupOptions& group);

/// Wraps a callback that the calling thread attaches now to an operation of this group.
std::function<void()> named_callback(const std::shared_ptr<GroupState>& group, CallbackKind kind,
                                     std::function<void()> action);

/// Notes in a call of this group which callback the calling thread is running, if any.
void sign_with_callback(Plan& plan, const GroupState& group);

}  // namespace taketurns::collective
