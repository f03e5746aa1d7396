// Subgroups that PyTorch makes by splitting each backend of a group, as it does in jobs that are bound to a GPU.
#include <c10/util/hash.h>

#include <algorithm>

#include "backend.h"
#include "leaving.h"

namespace taketurns::pytorch {
namespace {

constexpr Duration kJoinStep = std::chrono::milliseconds(50);
/// A rank may have done its part, and then exited.
constexpr int kStepsForLastMessages = 10;

GroupOptions restricted(const GroupOptions& whole, const std::vector<int>& ranks) {
  GroupOptions part = whole;
  part.rank = static_cast<int>(std::ranges::find(ranks, whole.rank) - ranks.begin());
  part.members.clear();
  part.member_names.clear();
  part.job_ranks.clear();
  for (const int rank : ranks) {
    TORCH_CHECK(rank >= 0 && rank < std::ssize(whole.members), "taketurns: the group has no rank ", rank);
    whole.member_names.empty() ? part.members.push_back(whole.members[rank])
                               : part.member_names.push_back(whole.member_names[rank]);
    part.job_ranks.push_back(whole.job_ranks.empty() ? rank : whole.job_ranks[rank]);
  }
  part.all_listening = false;  // A slow rank has the whole timeout to get here.
  return part;
}

}  // namespace

c10::intrusive_ptr<Backend> Backend::subgroup(const std::string& id, const std::vector<int>& ranks, Duration timeout) {
  TORCH_CHECK(!group_->is_inherited(), "taketurns: a process group cannot be used in a forked child");
  const std::shared_ptr<GroupEndpoint> endpoint = group_->endpoint();
  TORCH_CHECK_WITH(DistBackendError, endpoint, "taketurns: the process group has been destroyed");
  GroupOptions options = restricted(group_->options(), ranks);
  if (options.rank == std::ssize(ranks)) return nullptr;
  const std::string kind = c10::str(options.name, ' ', id, ' ', c10::Join(",", ranks));
  std::unique_lock lock(splits_mutex_);
  options.name = c10::sha1(c10::str(kind, ' ', ++splits_[kind])).str().substr(0, 16);
  lock.unlock();
  options.timeout = timeout;

  auto part = c10::make_intrusive<Backend>(id, endpoint, options);
  try {
    const Result joined = part->barrier({});
    // A new group cannot tell a dead rank from a late one, but this one can.
    for (int steps_since_loss = 0; !static_cast<Work&>(*joined).task().await_finished(kJoinStep);) {
      std::optional<std::string> loss = group_->loss_among(ranks);
      if (!loss) loss = group_->change_among(ranks);
      if (loss && ++steps_since_loss > kStepsForLastMessages) part->group_->abort(*loss);
    }
    joined->wait();
  } catch (const std::exception&) {
    abandon(part->group_);
    throw;
  }
  return part;
}

}  // namespace taketurns::pytorch
