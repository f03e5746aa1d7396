// Which callback of a future a thread is running.
#pragma once

#include <taketurns/group.h>

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

namespace taketurns::pytorch {

class SharedGroup;
class Task;

/// How often each function has been attached to a future, as one group counts it. Every call is thread-safe.
class Attachments {
 public:
  using Counts = std::map<std::string, int64_t>;

  /// `id` is PyTorch's name for the group.
  Attachments(const std::string& id, const GroupOptions& options);

 private:
  friend class Callback;
  struct OfProcess {
    std::mutex mutex;  // It guards the groups' counts too.
    Counts counts;
  };

  /// Whether the other is a subgroup whose ranks are all in this group. Each of those ranks gets the same answer.
  bool includes(const Attachments& other) const;

  std::string short_id_;
  int size_;
  std::vector<int> job_ranks_;  // Sorted. Only a subgroup has them.
  Counts to_own_messages_;
  Counts before_group_;  // A rank that has restarted lacks these, so they do not count.
};

/// A work that a future waits for.
struct Source {
  std::weak_ptr<Task> task;
  std::weak_ptr<SharedGroup> group;
  std::shared_ptr<Attachments> attachments;  // Its group's.
  std::string device;                        // Empty for the CPU.
  bool is_collective;
  uint64_t sequence;  // A collective's number in its group.
  std::shared_ptr<Attachments::Counts> to_this_work;
};

/// One attachment of a function to a future. A callback runs at another moment on each rank, so its collectives can
/// race with other calls. They carry its label, which makes ranks whose calls came in different orders fail.
class Callback {
 public:
  /// `function` is named alike in every process.
  Callback(const std::string& function, const std::vector<Source>& sources);

  /// Call these around the function, on its thread.
  void begin();
  void end();
  /// The innermost one that this thread is running, or null.
  static Callback* current();
  /// Whether some callback has yet to run or to return.
  static bool is_any_pending();
  /// A number that grows with every call and attachment. Whatever a callback does has that of its attachment.
  static uint64_t stamp_now();

  /// The label for a collective that it starts in the group with these attachments.
  std::string label_collective(const Attachments& group) const;

 private:
  /// The attachment that the program itself has made, to which those inside callbacks go back.
  struct Root {
    std::string function;
    std::shared_ptr<Attachments> home;  // Those of its future's group, if it has one.
    int64_t number_in_process = 0;
    std::string place_at_home;
    bool follows_a_collective = false;
  };

  Root root_;
  std::string path_;  // A hash of the attachments that lead from there to this one.
  Attachments::Counts attached_inside_;
  const uint64_t stamp_ = stamp_now();
  std::shared_ptr<void> until_run_;
  Callback* outer_ = nullptr;  // The callback within which this one runs.
};

}  // namespace taketurns::pytorch
