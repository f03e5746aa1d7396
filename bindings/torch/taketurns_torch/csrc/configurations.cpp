#include "configurations.h"

#include <c10/util/ScopeExit.h>

#include <algorithm>
#include <map>
#include <set>

#include "changing.h"
#include "leaving.h"

namespace taketurns::pytorch {
namespace {

/// Every rank's value, once all have given theirs.
template <class Value>
std::vector<Value> gathered(SharedGroup& group, const Value& own) {
  std::vector<Value> all(group.options().members.size());
  std::optional<Operation> gathering;
  group.call({}, [&](Group& ranks) {
    gathering = ranks.all_gather(std::as_bytes(std::span(&own, 1)),
                                 split_evenly(std::as_writable_bytes(std::span(all)), ranks.size()));
  });
  group.wait([&](Duration slice) { return gathering.value().wait_for(slice); }, kForever);
  const std::optional<Error> error = gathering->error();
  TORCH_CHECK_WITH(DistBackendError, !error, "taketurns: ", error->what());
  return all;
}

void meet_in(SharedGroup& group) { gathered(group, char{}); }

}  // namespace

bool Configurations::consents(Configuration& last, const Handles& handles, Duration timeout) {
  const auto is_dropped = [listed = std::set(handles.begin(), handles.end())](const std::string& handle) {
    return !listed.contains(handle);
  };
  Change change;
  for (int rank = 0; rank < std::ssize(last.handles); ++rank) {
    if (is_dropped(last.handles[rank])) change.options.excluded.push_back(rank);
  }
  if (change.options.excluded.empty()) return true;
  const std::shared_ptr<SharedGroup> voters = std::move(last.group);
  if (!voters) return false;
  const auto leaving = c10::make_scope_exit([&] { abandon(voters); });
  voters->set_timeout(timeout);
  NextGroup next = agree_on(change, *voters);
  if (const std::optional<Error> error = next.operation().error()) {
    LOG(WARNING) << "taketurns: " << error->what();
    return false;
  }
  Group rest = next.get();
  Handles survivors;
  for (const int rank : rest.change().previous_ranks) survivors.push_back(last.handles[rank]);
  last = {survivors, last.place, SharedGroup::open({}, voters->endpoint(), std::move(rest))};
  return true;
}

// A rank that has failed to enter a list at the last moment is behind those that did enter it.
Configurations::Standing Configurations::standing(bool lacks_quorum) const {
  if (!lacks_quorum) return {entered_, 0, histories_};
  const Place& newest = possible_.back().place;
  return {{newest.history, newest.version - (newest.version == entered_.version ? 0 : 1)}, 1, {}};
}

Configurations::Place Configurations::next_place(const std::vector<Standing>& ranks, const std::string& name) {
  std::map<uint64_t, int64_t> furthest;
  std::map<uint64_t, int> sizes;
  Place next{std::stoull(name, nullptr, 16) | 1, 1};
  for (const auto& [place, lacks_quorum, histories] : ranks) {
    for (const uint64_t history : histories) furthest[history] = std::max(furthest[history], place.version);
    if (place.history != 0 && ++sizes[place.history] > sizes[next.history]) next.history = place.history;
    next.version = std::max(next.version, place.version + 1);
  }
  for (const auto& [place, lacks_quorum, histories] : ranks) {
    TORCH_CHECK_WITH(DistBackendError, lacks_quorum == 0 || furthest[place.history] > place.version,
                     "taketurns: these handles have no quorum of the last group, whose other ranks may have gone on. "
                     "List those too, or start afresh with init_process_group()");
  }
  return next;
}

void Configurations::enter(const std::shared_ptr<SharedGroup>& next, const Handles& handles) {
  auto leaving = c10::make_scope_exit([&] { abandon(next); });
  meet_in(*next);  // A vote that a late rank has missed could never be taken again.
  bool lacks_quorum = false;
  for (Configuration& last : possible_) lacks_quorum |= !consents(last, handles, next->timeout());
  const Place place = next_place(gathered(*next, standing(lacks_quorum)), next->options().name);
  leaving.release();
  possible_.push_back({handles, place, next});
  meet_in(*next);  // Now every rank knows that it needs this group's consent.
  entered_ = place;
  if (histories_.front() != place.history) {
    std::shift_right(histories_.begin(), histories_.end(), 1);
    histories_.front() = place.history;
  }
  for (const Configuration& last : std::exchange(possible_, {possible_.back()})) {
    if (last.group && last.group != next) abandon(last.group);
  }
}

void Configurations::close() {
  for (const Configuration& last : std::exchange(possible_, {})) {
    if (last.group) last.group->close();
  }
}

}  // namespace taketurns::pytorch
