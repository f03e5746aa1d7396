#include "configurations.h"

#include <c10/util/ScopeExit.h>

#include <algorithm>
#include <set>

#include "changing.h"
#include "leaving.h"

namespace taketurns::pytorch {
namespace {

int64_t highest_in(SharedGroup& group, int64_t value) {
  std::optional<Operation> maximum;
  group.call({}, [&](Group& ranks) {
    maximum = ranks.all_reduce(std::as_writable_bytes(std::span(&value, 1)), DataType::int64, Reduction::max);
  });
  group.wait([&](Duration slice) { return maximum.value().wait_for(slice); }, kForever);
  const std::optional<Error> error = maximum->error();
  TORCH_CHECK_WITH(DistBackendError, !error, "taketurns: ", error->what());
  return value;
}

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
  last = {survivors, SharedGroup::open({}, voters->endpoint(), std::move(rest))};
  return true;
}

void Configurations::enter(const std::shared_ptr<SharedGroup>& next, const Handles& handles) {
  auto leaving = c10::make_scope_exit([&] { abandon(next); });
  bool lacks_quorum = false;
  for (Configuration& last : possible_) lacks_quorum |= !consents(last, handles, next->timeout());
  // The ranks that have come furthest decide.
  const int64_t verdict = highest_in(*next, 2 * version_ + (lacks_quorum ? 1 : 0));
  TORCH_CHECK_WITH(DistBackendError, verdict % 2 == 0,
                   "taketurns: these handles have no quorum of the last group, whose other ranks may have gone on. "
                   "List those too, or start afresh with init_process_group()");
  leaving.release();
  possible_.push_back({handles, next});
  highest_in(*next, 0);  // Now every rank knows that it needs this group's consent.
  version_ = verdict / 2 + 1;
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
