// Waiting on many streams at once, of any number of endpoints, or from an event loop of your own.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "taketurns/endpoint.h"

namespace taketurns {

/// A set of watches. Each stands for one blocking call, and is ready for as long as that call would not block: it would
/// return, or throw because the stream has failed or been closed. A watch stays until it is removed or replaced.
///
/// Every call may be made from any thread, and streams and selectors may be destroyed in any order.
class Selector {
 public:
  /// The caller's name for a watch. A new watch replaces one that has the same token.
  using Token = uint64_t;

  Selector();
  Selector(Selector&&) noexcept = default;
  Selector& operator=(Selector&& other) noexcept;
  ~Selector();

  /// Stands for Receiver::receive(). It stays ready after the stream's end.
  void watch_receive(const Receiver& receiver, Token token);
  /// Stands for Sender::send() of a message of this size.
  void watch_send(const Sender& sender, Bytes size, Token token);
  /// Stands for Sender::wait_acknowledged(), or for the wait in Receiver::commit().
  void watch_acknowledged(const StreamHandle& stream, const Cursor& place, Token token);
  /// Does nothing if there is no such watch.
  void unwatch(Token token);

  /// Returns the watches that are ready. Blocks until there is one, and returns none if the timeout passes first.
  /// Throws Error(cancelled) once a stop is requested. Its cost depends on the number of ready watches, and not on the
  /// total.
  std::vector<Token> wait(const Wait& wait);
  /// For poll() or epoll. It is readable whenever a watch is ready, and stays so until a wait() finds none. Do not read
  /// or close it.
  int descriptor();

  class Watches;

 private:
  Watches& watches() const;
  std::shared_ptr<Watches> watches_;
};

}  // namespace taketurns
