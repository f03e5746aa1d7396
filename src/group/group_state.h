// What a Group shares with its operations, which may outlive it.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "collective/regrouping.h"
#include "os/home_process.h"

namespace taketurns::collective {

struct GroupState {
  explicit GroupState(std::weak_ptr<GroupEndpoint::State> owner) : endpoint(std::move(owner)) {}

  CallOrder::Id next_id() { return ++last_id; }

  const HomeProcess home;
  const std::weak_ptr<GroupEndpoint::State> endpoint;  // It outlives every operation that has not ended.
  std::atomic<CallOrder::Id> last_id = CallOrder::kEnd;
  std::atomic<size_t> operations_not_done = 0;

  // These are used only with the endpoint locked.
  bool is_open = false;
  Communicator* communicator = nullptr;  // A generation that comes from a change has none until it has joined.
  std::vector<std::function<void(Communicator&)>> posted_before_joining;
  std::weak_ptr<Operation::State> last_ended_collective;

  std::mutex mutex;                         // It guards the rest.
  Label label{};                            // For calls outside callbacks.
  std::array<uint64_t, 32> last_callers{};  // The threads that have made collectives outside callbacks, latest first.
  std::optional<Error> error;
  std::map<int, Error> deaths;
  std::set<int> departed;
  std::optional<std::vector<uint64_t>> settled;  // As in Communicator::Callbacks::on_settled.
  std::optional<Regrouping::Joined> joined;      // For a generation that comes from a change.
};

}  // namespace taketurns::collective
