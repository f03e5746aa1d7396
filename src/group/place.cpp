#include "group/place.h"

#include <algorithm>
#include <utility>

#include "base/despite_exceptions.h"
#include "group/endpoint_state.h"

namespace taketurns::collective {
namespace {

/// While it lives, this thread fills the places.
struct Filling {
  explicit Filling(Places& places) : outer(std::exchange(filled, &places)) {}
  Filling(const Filling&) = delete;
  ~Filling() { filled = outer; }

  static inline thread_local Places* filled = nullptr;
  Places* outer;
};

}  // namespace

Places::Places(const Groups& groups) {
  for (const std::shared_ptr<GroupState>& group : groups) {
    if (find(*group) == nullptr) places_.push_back({group, current(*group), label(*group)});
  }
}

Places::~Places() {
  for (const Place& place : places_) {
    // If this fails, the calls that are held time out.
    despite_exceptions([&] {
      if (const auto endpoint = place.is_kept ? place.group->endpoint.lock() : nullptr)
        endpoint->post(place.group, [id = place.id](Communicator& communicator) { communicator.give_up_place(id); });
    });
  }
}

void Places::keep(const GroupState& home, CallOrder::Id operation) {
  for (Place& place : places_) keep(place, place.group.get() == &home ? operation : CallOrder::kEnd);
}

void Places::keep(Place& place, CallOrder::Id call) {
  const CallOrder::Id outer = std::exchange(place.id, place.group->next_id());
  place.is_kept = true;
  if (const auto endpoint = place.group->endpoint.lock()) {
    endpoint->post(place.group, [id = place.id, outer, call](Communicator& communicator) {
      communicator.keep_place(id, outer, call);
    });
  }
}

void Places::fill(const std::function<void()>& callback) {
  const Filling filling(*this);
  try {
    callback();
  } catch (const std::exception& error) {
    fail_groups(error.what());
    throw;
  } catch (...) {
    fail_groups("an exception of unknown type");
    throw;
  }
}

void Places::fail_groups(std::string_view cause) const noexcept {
  for (const Place& place : places_) {
    despite_exceptions([&] {
      const Error error(ErrorCode::system, std::string("a callback threw: ").append(cause));
      if (const auto endpoint = place.group->endpoint.lock())
        endpoint->post(place.group, [error](Communicator& communicator) { communicator.fail_locally(error); });
    });
  }
}

Places::Place* Places::filled_in(const GroupState& group) {
  return Filling::filled != nullptr ? Filling::filled->find(group) : nullptr;
}

Places::Place* Places::find(const GroupState& group) {
  const auto place = std::ranges::find(places_, &group, [](const Place& each) { return each.group.get(); });
  return place != places_.end() ? &*place : nullptr;
}

bool Places::is_in_a_callback() { return Filling::filled != nullptr || Deliveries::in_callback(); }

bool Places::may_call(const GroupState& group) { return !is_in_a_callback() || filled_in(group) != nullptr; }

CallOrder::Id Places::current(const GroupState& group) {
  if (!may_call(group)) {
    throw Error(ErrorCode::invalid_argument,
                "a callback may start collectives, or keep places for them, only in groups where it has a place; "
                "attach it, and any callback that attaches it, with on_done({group, ...}, action)");
  }
  const Place* place = filled_in(group);
  return place != nullptr ? place->id : CallOrder::kEnd;
}

Label Places::label(GroupState& group) {
  const Place* place = filled_in(group);
  const std::lock_guard lock(group.mutex);
  return place != nullptr ? place->label : group.label;
}

void Places::set_label(GroupState& group, const Label& label) {
  Place* place = filled_in(group);
  const std::lock_guard lock(group.mutex);
  if (may_call(group)) (place != nullptr ? place->label : group.label) = label;
}

void Places::note_opened(const std::shared_ptr<GroupState>& group) {
  if (Filling::filled != nullptr)
    keep(Filling::filled->places_.emplace_back(Place{group, CallOrder::kEnd}), CallOrder::kEnd);
}

}  // namespace taketurns::collective
