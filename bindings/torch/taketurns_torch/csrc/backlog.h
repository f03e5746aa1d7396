// The works of one group whose results have not yet reached the caller's tensors.
#pragma once

#include <mutex>

#include "work.h"

namespace taketurns::pytorch {

/// A group orders the collectives that share memory, but it does not see the copies to and from staging tensors, which
/// any thread may make. This class orders those copies too.
class Backlog {
 public:
  void add(const c10::intrusive_ptr<Work>& work);
  void remove(const Work& work);
  /// Writes back the results of every work whose operations are done.
  void settle_finished();
  /// The earlier collectives whose results must be in place before a collective on `buffers` can begin.
  std::vector<c10::intrusive_ptr<Work>> prerequisites_of(const Buffers& buffers) const;
  /// The collectives that are not done.
  Operations unfinished() const;
  /// The oldest of those, if there is one.
  std::optional<Operations> oldest_unfinished() const;

 private:
  std::vector<c10::intrusive_ptr<Work>> works() const;

  mutable std::mutex mutex_;
  std::vector<c10::weak_intrusive_ptr<Work>> works_;  // Weak, since freeing a tensor can need the GIL.
};

}  // namespace taketurns::pytorch
