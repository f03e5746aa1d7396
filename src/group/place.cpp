#include "group/place.h"

#include <utility>

#include "base/despite_exceptions.h"
#include "group/endpoint_state.h"

namespace taketurns::collective {
namespace {

/// While it lives, this thread fills the place.
struct Filling {
  explicit Filling(const Place& place) : outer(std::exchange(filled, &place)) {}
  Filling(const Filling&) = delete;
  ~Filling() { filled = outer; }

  static inline thread_local const Place* filled = nullptr;
  const Place* outer;
};

}  // namespace

Place::Place(std::shared_ptr<GroupState> group, CallOrder::Id call) : group_(std::move(group)), id_(group_->next_id()) {
  if (const auto endpoint = group_->endpoint.lock()) {
    endpoint->post(group_, [id = id_, outer = current(*group_), call](Communicator& communicator) {
      communicator.keep_place(id, outer, call);
    });
  }
}

Place::~Place() {
  // If this fails, the calls that are held time out.
  despite_exceptions([this] {
    if (const auto endpoint = group_->endpoint.lock())
      endpoint->post(group_, [id = id_](Communicator& communicator) { communicator.give_up_place(id); });
  });
}

void Place::fill(const std::function<void()>& calls) const {
  const Filling filling(*this);
  calls();
}

CallOrder::Id Place::current(const GroupState& group) {
  const Place* place = Filling::filled;
  return place != nullptr && place->group_.get() == &group ? place->id_ : CallOrder::kEnd;
}

}  // namespace taketurns::collective
