#pragma once

#include "base/ring.h"
#include "context/context.h"
#include "platform/local_peers.h"

namespace taketurns {

/// One end of a session through shared memory. Its link loses nothing, so it has no packet numbers, acks or congestion
/// control. It has no cipher either, and no packet from the network can reach it.
///
/// Each end first writes a random token, and then a tag over both tokens under the key. Nothing else is written until
/// an end has read its peer's tag, which shows that the two see the same memory and hold the same key.
class LocalSession {
 public:
  enum class State : uint8_t { awaiting_token, awaiting_proof, established, ended };

  LocalSession(const LocalSession&) = delete;
  virtual ~LocalSession();

  State state() const { return state_; }
  /// Whether the peer has written anything, even if that has yet to be read.
  bool has_heard_peer() const { return state_ != State::awaiting_token || link_->peek(); }
  void end() { enter(State::ended); }
  /// Names the session in a Hello, as the token of a Welcome does.
  const Nonce& responder_token() const { return tokens_.responder; }

  /// These move at most about `budget` bytes, and return whether more may remain. They never destroy a session.
  bool receive(size_t budget);
  virtual bool transmit(size_t budget) = 0;

 protected:
  enum class Role : uint8_t { initiator, responder };

  LocalSession(Context& context, std::unique_ptr<LocalLink> link, const Key& key, Role role);

  /// Returns how much of a budget the record uses.
  static size_t cost_of(const LinkRecord& record);
  LocalLink& link() const { return *link_; }
  /// Holds the frames back while the link is full. Once too many are held, it drops them as a network might.
  void write_frames(ByteSpan frames);
  /// Writes as many of those as there is room for, and returns whether none is left.
  bool write_held_frames();

 private:
  struct Tokens {
    Nonce initiator{};
    Nonce responder{};
  };

  virtual void on_frames(ByteSpan frames) = 0;
  /// Returns false if this end takes no data.
  virtual bool on_data(const LinkRecord& /*record*/) { return false; }
  virtual void on_state_changed() {}
  virtual void abort_streams(std::string_view cause) = 0;

  /// Returns false for a record that no working peer would have written.
  bool take(const LinkRecord& record);
  bool take_token(const Nonce& token);
  bool take_proof(const Nonce& proof);
  Nonce proof_of(Role role) const;
  void enter(State state);
  void end_as_corrupt();

  Context& endpoint_;
  const std::unique_ptr<LocalLink> link_;
  const Key key_;
  const Role role_;
  State state_ = State::awaiting_token;
  Tokens tokens_;
  Ring<std::vector<std::byte>> held_frames_;
};

}  // namespace taketurns
