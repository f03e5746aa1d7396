#pragma once

#include "context/context.h"

namespace taketurns {

/// The other rails on which a flow greets a peer that does not answer, if either end has several NICs.
///
/// Each has a nonce of its own, so a Challenge shows which rail works, and cannot be forged from another.
class HelloRails {
 public:
  struct Greeting {
    Rail rail;
    Nonce nonce{};
  };

  explicit HelloRails(Context& context) : context_(context) {}

  /// Returns the next few in turn.
  std::vector<Greeting> next(const Address& dialled);
  /// Returns the rail that a Challenge answers, unless its address has gone to another endpoint.
  std::optional<Rail> answered_by(const HandshakePacket& challenge, const Address& dialled) const;
  /// Answers to the Hellos so far are ignored from now on.
  void forget() { greetings_.clear(); }

 private:
  Context& context_;
  std::vector<Greeting> greetings_;
  uint32_t generation_ = 0;
  size_t turn_ = 0;
  size_t plan_turn_ = 0;
};

}  // namespace taketurns
