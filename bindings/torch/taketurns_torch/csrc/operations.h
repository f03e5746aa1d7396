// What one of PyTorch's calls asks of a Group.
#pragma once

#include <taketurns/group.h>

#include <condition_variable>
#include <mutex>

namespace taketurns::pytorch {

/// Operations of one group that are awaited together, such as those of a coalesced call. They end in order. A Sequencer
/// may start them some time after the call, and they can be waited for before that. This holds no tensor, so any thread
/// may free it.
class Operations {
 public:
  using Call = std::function<Operation(Group&)>;

  explicit Operations(std::vector<Call> calls) : calls_(std::move(calls)) {}

  /// Call one of these two, once. Returns false if the group has refused the first call, so that nothing began.
  bool start(Group& group);
  void cancel(const Error& error);

  /// The one that ends after the others, if any has begun. A send or receive has only this one, and has it at once.
  std::optional<Operation> last() const;
  /// Why the group refused a call, or none was made.
  std::optional<Error> refusal() const;

  /// These are as Operation's.
  bool wait_for(Duration limit, Operation::Counted counted = Operation::Counted::yes) const;
  bool wait_slice(Duration slice) const;
  bool has_ended() const { return wait_for(Duration(0), Operation::Counted::no); }
  std::optional<Error> error() const;
  uint64_t progress() const;
  void notify(std::function<void()> action);

 private:
  /// Takes the time that it waits off the limit.
  bool await_start(Duration& limit) const;
  void conclude(std::vector<Operation> begun, std::optional<Error> refusal);

  const std::vector<Call> calls_;
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  bool is_waiting_ = true;  // Once it is false, the next two never change.
  std::vector<Operation> begun_;
  std::optional<Error> refusal_;
  std::vector<std::function<void()>> actions_;  // Those that came while it was waiting.
};

}  // namespace taketurns::pytorch
