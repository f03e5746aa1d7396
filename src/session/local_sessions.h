#pragma once

#include "session/local_inbound.h"

namespace taketurns {

/// Serves all of an endpoint's sessions through shared memory, and owns those that local peers have opened.
class LocalSessions {
 public:
  explicit LocalSessions(Context& context) : context_(context), more_(context.clock, [] {}) {}

  /// Each moves a bounded amount, and makes a poll due at once if more remains.
  void receive();
  void transmit();
  /// Ends the sessions that local peers have opened, after writing what is owed to them.
  void drop_inbound() noexcept;
  /// Whether this endpoint is the responder of a session with this token.
  bool includes(const Nonce& token) const;

 private:
  void serve_each(bool (LocalSession::*step)(size_t));

  Context& context_;
  std::vector<std::unique_ptr<LocalInbound>> inbound_;
  Timer more_;  // This timer does nothing but cause another poll.
  bool has_more_ = false;
};

}  // namespace taketurns
