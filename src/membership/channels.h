// A group's streams of one kind, to and from any rank.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "dealing/dealer.h"
#include "membership/roster.h"
#include "peers/deadline_timer.h"

namespace taketurns::collective {

/// Streams are opened at first use and never time out. One that fails or stays stalled is reported through the roster.
/// Their names include both ranks' seats, so no rank of another group can attach to one.
///
/// A rank behind NAT or a stateful firewall can dial out but cannot be dialled. So a receiver that is slow to open, or
/// has been waited for, invites its sender. An idle stream sends nothing.
class Channels {
 public:
  struct Options {
    std::string kind;
    bool urgent = false;
    Bytes window = ReceiverOptions().window;
    std::optional<Bytes> shared_memory_window;  // It replaces `window` for a peer that shares memory with this rank.
    std::function<void(int peer)> on_change;
    /// Further senders wait in line, since the retries of hundreds would leave a busy host no time to answer any. One
    /// that opens late holds up the rest, so this suits only calls that need all their peers.
    size_t max_opening = SIZE_MAX;
    /// A sender opens only when its peer has asked for data, so it is judged as an open one from the start.
    bool is_asked_for = false;
    Dealer* dealer = nullptr;  // With one, the streams are dealt, and its rules hold for their messages.
  };

  Channels(const Roster& roster, Options options);

  void open(int peer);
  /// For the streams that open from now on.
  void set_window(Bytes window) { options_.window = window; }
  /// Each of these opens one direction.
  void open_to(int peer) { sender(peer); }
  void open_from(int peer) { receiver(peer); }
  /// Opens the receiver for a peer that may never send, so it is not invited.
  void listen(int peer);
  /// Opens the streams that were waiting for their peers' seats or addresses.
  void open_deferred();
  /// See SendStream::set_split() and StreamPlumbing::set_patient().
  void send(int peer, Payload message, FlowSplit split = {}, bool is_patient = false);
  void post(int peer, std::span<std::byte> buffer);
  std::optional<Message> receive(int peer);
  /// Acknowledges all that has been received from the peer. On urgent streams, that waits for up to a millisecond to
  /// share a packet, unless the peer waits for it.
  void commit(int peer, bool is_awaited = false);
  /// Sends at once whatever acknowledgement is still waiting.
  void hurry(int peer);
  /// Call it more than once a second while a message is overdue, in case a firewall has forgotten the idle peer.
  void remind(int peer);

  uint64_t messages_sent(int peer) const;
  /// Whether the transport is done with the first `messages` that were sent to the peer. That holds for a closed link
  /// too, so it does not prove that they arrived.
  bool is_done_with(int peer, uint64_t messages) const;
  bool is_done_with_all(int peer) const { return is_done_with(peer, messages_sent(peer)); }
  /// Whether all that was sent has been delivered, or never will be, but for streams that are stalled.
  bool settled() const;

  /// Closes the streams with a peer for good, with the roster's farewell, and so lets go of all buffers.
  void close(int peer);
  /// Does the same for every peer whose acknowledgements have stopped coming.
  void close_stalled();
  void close_all();

 private:
  /// Where a sender stands in the line of those that open.
  enum class Turn : uint8_t { none, waiting, taken, over };

  struct Link {
    std::unique_ptr<SendStream> sender;
    std::unique_ptr<ReceiveStream> receiver;
    std::optional<Cursor> uncommitted;
    uint64_t sent = 0;  // It includes the messages that a failed stream did not take.
    bool closed = false;
    Time wanted_since{};                // That of the sender.
    std::optional<Time> blocked_since;  // The sender has not got through to a receiver that is there.

    // The rest is used only until the sender has opened, and the receiver has given a message.
    bool has_received = false;
    Turn turn = Turn::none;
    bool wants_receiver = false;
    bool is_awaited = true;
    Address dialled;
    std::vector<Payload> unanswered;           // What the sender holds, should it have to be opened again.
    std::vector<std::span<std::byte>> posted;  // The same for the receiver.
  };

  bool may_open(const Link& link) const { return !link.closed && !closed_; }
  SendStream* sender(int peer);
  ReceiveStream* receiver(int peer);
  StreamOptions stream_options(int peer);
  std::string stream_name(int from, int to) const;
  void on_change(int peer);
  void open_sender(int peer, const Address& address);
  void take_turn(Link& link);
  void end_turn(Link& link);
  void follow_opening(int peer, Link& link);
  void check_links();
  /// Returns whether to check again later.
  bool check_sender(int peer, Link& link, std::vector<std::function<void()>>& reports);
  void invite_some();
  void redirect(int peer, Link& link);

  const Roster& roster_;
  Core& transport_;
  Options options_;
  std::map<int, Link> links_;
  std::deque<int> waiting_;
  size_t turns_taken_ = 0;
  size_t invitations_ = 0;
  DeadlineTimer timer_;
  bool closed_ = false;  // No more streams are opened.
};

}  // namespace taketurns::collective
