// A group's streams of one kind, to and from any rank.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "membership/deadline_timer.h"
#include "membership/roster.h"

namespace taketurns::collective {

/// Streams are opened at first use and never time out. One that fails or stays stalled is reported through the roster.
///
/// A rank behind NAT or a stateful firewall can dial out but cannot be dialled. So a receiver that is slow to open, or
/// has stalled, invites its sender.
class Channels {
 public:
  struct Options {
    std::string kind;
    bool urgent = false;
    Bytes window = ReceiverOptions().window;
    std::optional<Bytes> shared_memory_window;  // It replaces `window` for a peer that shares memory with this rank.
    std::function<void(int peer)> on_change;
    /// The owner judges the streams itself, and nothing is reported. Without this, heartbeats are rare.
    bool watches_peers = false;
  };

  Channels(const Roster& roster, Options options);

  void open(int peer);
  /// Opens the receiver for a peer that may never send, so it is not invited.
  void listen(int peer);
  /// Invites such a peer once.
  void invite_unawaited(int peer);
  void send(int peer, Payload message);
  void post(int peer, std::span<std::byte> buffer);
  /// These two are ReceiveStream's.
  void withdraw(int peer);
  Bytes arrived(int peer);
  std::optional<Message> receive(int peer);
  /// Acknowledges all that has been received from the peer.
  void commit(int peer);

  uint64_t messages_sent(int peer) const;
  /// Whether the transport is done with the first `messages` that were sent to the peer. That holds for a closed link
  /// too, so it does not prove that they arrived.
  bool is_done_with(int peer, uint64_t messages) const;
  bool is_done_with_all(int peer) const { return is_done_with(peer, messages_sent(peer)); }
  /// Whether all that was sent has been delivered, or never will be, and no receiver awaits a meeting.
  bool all_delivered() const;
  /// The same, but for streams that are stalled.
  bool settled() const;
  bool is_settled(int peer) const;
  /// Whether any peer that has a receiver open has yet to acknowledge a message.
  bool has_messages_under_way() const {
    return !all_senders([](const SendStream& stream) { return stream.state() == StreamState::opening; });
  }
  /// The status of the stream to the peer, or of the one from it if the peer has failed that.
  StreamStatus status(int peer);

  /// Where the stream from the peer comes from, once it has been offered.
  std::optional<Address> heard_from(int peer) const;

  /// Whether the peer still sends, but hears nothing from here.
  bool is_deaf(int peer);
  /// Whether the stream from the peer flows, whatever has become of the one to it.
  bool hears(int peer) const;

  /// Whether the streams with the peer belong to no attempt, so that a later group of this name would meet them.
  bool is_from_the_join(int peer) const;
  /// Whether both streams with the peer have opened, or need not. Neither can then meet another group's.
  bool has_met(int peer) const;
  /// The peers whose receivers close_receivers() still keeps open, in order.
  std::vector<int> unmet() const;

  /// If another process has claimed the peer's place, answers it from now on with this reason, and returns true.
  bool refuse_newcomer(int peer, std::string_view reason);
  /// Closes the streams with a peer for good, with the roster's farewell, and so lets go of all buffers.
  void close(int peer);
  /// Does the same for every peer whose acknowledgements have stopped coming.
  void close_stalled();
  void close_all();
  /// With `awaits_meetings`, a peer's receiver is closed only once has_met().
  void close_receivers(bool awaits_meetings);

 private:
  struct Link {
    std::unique_ptr<SendStream> sender;
    std::unique_ptr<ReceiveStream> receiver;
    std::optional<Cursor> uncommitted;
    uint64_t sent = 0;  // It includes the messages that a failed stream did not take.
    bool closed = false;
    bool awaits_meeting = false;
    std::string prefix;  // Of its streams' names. It is fixed when the first opens.
    bool is_from_the_join = false;
    std::optional<Time> stalled_since;

    // The rest is used only until the sender has opened, and the receiver has given a message.
    bool has_received = false;
    bool wants_sender = false;
    bool wants_receiver = false;
    bool is_awaited = true;
    Address dialled;
    std::vector<Payload> unanswered;           // What the sender holds, should it have to be opened again.
    std::vector<std::span<std::byte>> posted;  // The same for the receiver.
  };

  bool may_open(const Link& link) const { return !link.closed && (!closed_ || link.awaits_meeting); }
  void close_receiver(int peer, Link& link);
  SendStream* sender(int peer);
  ReceiveStream* receiver(int peer);
  StreamOptions stream_options(int peer);
  std::string stream_name(Link& link, int from, int to) const;
  void on_change(int peer);
  void report_failure(int peer, const Link& link);
  /// Whether each stream has delivered all, has failed or is excused.
  bool all_senders(bool (*is_excused)(const SendStream&)) const;
  bool has_nothing_to_deliver(int peer, const Link& link) const;
  void open_sender(int peer, const Address& address);
  void follow_opening(int peer, Link& link);
  void defer();
  void open_deferred();
  void check_links();
  /// Returns whether to check again later.
  bool invite(int peer, Link& link);
  void redirect(int peer, Link& link);

  const Roster& roster_;
  Transport& transport_;
  Options options_;
  std::map<int, Link> links_;
  DeadlineTimer timer_;
  DeadlineTimer retry_timer_;
  Duration retry_interval_{};
  bool closed_ = false;  // No more streams are opened.
};

}  // namespace taketurns::collective
