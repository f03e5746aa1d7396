// The order of a group's collectives, when callbacks make some of the calls.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "collective/backlog.h"
#include "collective/completion.h"
#include "plan/plan.h"

namespace taketurns::collective {

/// A callback runs at another moment on each rank, so the time of a call cannot decide its position. Instead a place is
/// kept for the callback's calls when it is attached, and later calls are held until that place is given up. The order
/// then depends on the program alone.
class CallOrder {
 public:
  /// Names a call or a place.
  using Id = uint64_t;
  /// The place of calls that are made outside any other, which is always last.
  static constexpr Id kEnd = 0;

  /// The sends or receives whose order decides which of them meets which message.
  struct Mailbox {
    bool sends;
    int tag;
    int peer;

    auto operator<=>(const Mailbox&) const = default;
  };

  /// `submit` is given the calls in their order.
  CallOrder(Backlog& backlog, std::function<void(Plan, Completion)> submit)
      : backlog_(backlog), submit_(std::move(submit)) {}

  /// Puts a call behind all that `place` has received so far.
  void add(Id place, Plan plan, Completion completion);
  /// Puts a new place, for the callback of `call`, behind all that `outer` has received so far. If the call itself
  /// comes later than that, the place follows it directly.
  void keep(Id place, Id outer, Id call);
  void give_up(Id place);
  /// A send or receive is never held, since an earlier callback may wait for its effect. Returns false for one in a
  /// place if one at the end has overtaken it.
  bool add_message(Id place, Id call, const Mailbox& mailbox);
  /// Submits all the calls that are held, and holds no more.
  void stop();

  /// Whether no place is kept, and so no call is held.
  bool is_empty() const { return entries_.empty(); }
  /// The call that has been held for longest, if there is one.
  const Completion* first_held() const;

 private:
  struct Call {
    Plan plan;
    Completion completion;
  };

  struct Entry {
    Id id;
    Id outer;
    Id root;                   // For a place, the outermost one that has led to it.
    std::optional<Call> call;  // A place has none, and stands behind the calls that it has received.
  };
  using Entries = std::list<Entry>;

  Entries::iterator find(Id id);
  void insert(Entries::iterator before, Entry entry);
  void submit_ready();
  bool submit_next();

  Backlog& backlog_;
  std::function<void(Plan, Completion)> submit_;
  Entries entries_;  // The first is a place, unless the backlog has yet to submit it.
  std::map<Id, Entries::iterator> by_id_;
  std::multimap<Id, const Completion*> held_;
  std::map<Mailbox, Id> last_messages_;  // Those at the end that were made while a place was kept.
  size_t messages_to_keep_ = 0;
  bool stopped_ = false;
};

}  // namespace taketurns::collective
