// One watch of a Selector, and the list that it joins when it becomes ready.
#pragma once

#include <list>
#include <mutex>

#include "base/steady_condition.h"
#include "endpoint/stream_handle_state.h"
#include "os/descriptor.h"
#include "taketurns/selector.h"

namespace taketurns {

/// The watches that have become ready, and that no wait has since found otherwise. An endpoint's thread takes this
/// list's mutex while it owns its core, so nothing here may call an endpoint.
class ReadyList {
 public:
  using Token = Selector::Token;
  /// A token in a node of its own, which moves in and out of the list without needing memory.
  using Entry = std::list<Token>;

  Entry::iterator add(Entry& entry) noexcept;
  void remove(Entry::iterator place, Entry& entry) noexcept;
  /// Returns none if the deadline or the stop comes first.
  std::vector<Token> wait(Time deadline, const std::stop_token& stop);
  int descriptor();

 private:
  std::mutex mutex_;
  SteadyCondition filled_;
  std::list<Token> tokens_;
  Descriptor event_;  // Made on demand. It is readable while the list is not empty.
};

/// Make, use and destroy it within a call of its stream's endpoint.
class StreamWatch {
 public:
  struct Receive {};
  struct Send {
    Bytes size;
  };
  struct Acknowledgement {
    Cursor place;
  };
  using Call = std::variant<Receive, Send, Acknowledgement>;

  StreamWatch(StreamHandle::State& stream, const Call& call, ReadyList& list, Selector::Token token);
  StreamWatch(const StreamWatch&) = delete;
  StreamWatch& operator=(const StreamWatch&) = delete;
  ~StreamWatch();

  /// Joins or leaves the list, and returns whether it is ready. The application waits for it from then on if it is not.
  bool update() noexcept;
  /// As update(), after a change to the stream.
  void follow_stream() noexcept;

 private:
  bool is_ready() const;
  bool is_flush() const;
  /// A watch that is not ready counts as the call that it stands for.
  void set_waiting(bool waiting);
  void update_later();

  StreamHandle::State& stream_;
  const Call call_;
  const uint64_t seeks_;  // SendCalls::seeks() when the watch was made.
  bool is_waiting_ = false;
  ReadyList& list_;
  ReadyList::Entry entry_;  // Empty while it is in the list.
  ReadyList::Entry::iterator place_;
};

/// Updates the watches of a stream that has changed or been closed.
void update_watches(const StreamHandle::State& stream) noexcept;

}  // namespace taketurns
