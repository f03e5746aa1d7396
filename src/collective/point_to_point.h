// Sends and receives between two ranks.
#pragma once

#include <deque>
#include <map>

#include "collective/backlog.h"
#include "collective/completion.h"
#include "collective/deadlock_search.h"
#include "collective/last_calls.h"
#include "collective/tag_index.h"
#include "collective/wait_reporter.h"
#include "membership/membership.h"

namespace taketurns::collective {

/// What a send and its receive state beside their tag and size. It travels as it lies in memory.
struct MessageTerms {
  ElementType type;
  uint64_t has_label = 0;  // See Operation::has_label(). It is not compared.
};

/// A sender announces each message with a request to send, which the receiver matches against its posted receives, so
/// tags can be taken in any order. A small message follows its request's header, unless others are under way. Any other
/// is a rendezvous: it is sent when the receiver has posted its buffer, and goes straight into that. Nothing is sent or
/// taken before the join has succeeded.
///
/// An operation whose peer has gone ends with an error, but does not fail the group, since nobody may be waiting for
/// it.
class PointToPoint {
 public:
  PointToPoint(Membership& membership, Backlog& backlog, Duration timeout_after_death, std::function<void()> on_change);

  void send(Input data, int destination, int tag, const MessageTerms& terms, Completion completion);
  void receive(Output data, int source, int tag, const MessageTerms& terms, Completion completion);
  bool withdraw(uint64_t id);
  bool redirect(uint64_t id, Output data);
  /// Starts the operations that were called before the join had succeeded.
  void on_joined();
  /// Some staging may have loaded more.
  void on_loaded();
  /// The rank has left or died.
  void on_departure(int rank);
  /// This rank starts no more operations, so those of its peers end unless they match one that it has posted.
  void end_calls(const std::vector<int>& excluded);
  /// Some rank has done that, or is about to.
  void on_change_elsewhere();
  /// The peer has called LastCalls::ask().
  void on_awaited(int peer);
  /// It finds that out once it has been asked.
  bool has_ended_calls(int rank);
  /// After end_calls(): whether a change would cut off no message that has been matched.
  bool is_drained() const;
  bool is_empty() const;
  /// For a group that is about to fail: sends whose receipts have come wait for no further acknowledgement.
  void release_received_sends();
  /// Ends every operation with the error.
  void stop(const Error& error);
  void close();
  bool settled() const { return control_.settled(); }

 private:
  using Ticket = TagIndex::Ticket;

  enum class Kind : int32_t {
    request_to_send,
    clear_to_send,
    receipt,  // The receive ends once this is acknowledged.
    // See LastCalls.
    last_call,
    confirmation,
    refusal,  // The send came after the last call, and matches no receive.
    // See DeadlockSearch.
    question,
    answer,  // The number is the count, or zero if the rank is not blocked.
  };

  struct Header {
    Kind kind;
    int32_t tag = 0;
    uint64_t number = 0;  // Of the send.
    uint64_t size = 0;
    MessageTerms terms;
    uint64_t is_staged = 0;  // In a request, by the sender. In a clearing, by either side.
  };

  struct Pending {
    int peer;
    int tag;
    MessageTerms terms;
    Completion completion;
    // These are as of the last check of its deadline.
    Duration waited{};  // Without the time for which the process was frozen.
    Duration waited_in_all{};
    Duration process_frozen{};
    WaitReporter reporter;
  };

  struct Send : Pending {
    Input data;
    std::vector<uint64_t> loads;  // If it is staged: Staging::load() for each piece.
    size_t piece = 0;             // Once it has been cleared.
    size_t queued = 0;            // Bytes of a rendezvous.
    bool is_held_back = false;    // It is small, but waits for its receive as a large one does.
    bool has_receipt = false;
    uint64_t requests_sent = 0;  // The control stream's count after its request.
    uint64_t messages_sent = 0;  // The rendezvous stream's count after its data, which is in use until acknowledged.
  };

  struct Receive : Pending {
    Output data;
    std::optional<uint64_t> number;  // Of the send that it has matched.
    size_t missing = 0;              // Bytes of a rendezvous that have yet to arrive.
    uint64_t loads = 0;              // Its staging can take the message once Staging::loaded() has reached this.
  };

  struct Request {
    int peer;
    Header header;
    Payload data;
  };

  /// A receive that holds its message. It ends once the sender has acknowledged the receipt, since this process may
  /// then exit.
  struct Receipt {
    uint64_t messages_sent;
    Completion completion;
  };

  using Sends = std::map<std::pair<int, uint64_t>, Send>;  // By destination and number.
  using Receives = std::map<Ticket, Receive>;

  /// Small messages have a rendezvous stream of their own, so that they never wait behind a large one.
  static constexpr size_t kSmall = 0;
  static constexpr size_t kLarge = 1;

  /// Each is in the order of one rendezvous stream.
  struct Queues {
    bool is_idle() const { return receives.empty() && cleared_sends.empty() && sends.empty(); }

    std::deque<Receives::iterator> receives;
    std::deque<uint64_t> cleared_sends;  // The first lacks some of its data.
    std::deque<uint64_t> sends;
  };

  struct Peer {
    bool is_idle() const {
      return queues[kSmall].is_idle() && queues[kLarge].is_idle() && early_receives.empty() && receipts.empty();
    }

    std::array<Queues, 2> queues;
    std::deque<Receives::iterator> early_receives;  // Each has its message, and waits for its staging.
    std::deque<Receipt> receipts;
    /// The requests with data that may be under way. Each has the control stream's count after it, and its size.
    std::deque<std::pair<uint64_t, size_t>> urgent;
    size_t urgent_bytes = 0;
    size_t held_back = 0;
    Time queued_until = Time::min();
    bool has_spoken = false;  // Since the last round of reminders.
  };

  template <class Action>
  void guarded(Action action);
  Pending pending(int peer, int tag, const MessageTerms& terms, Completion completion);
  void signal(int peer, Kind kind, uint64_t number = 0);
  bool must_hold_back(const Send& send);
  void announce(uint64_t number, Send& send);
  void open(int peer);
  void listen_to(int source);
  void read_control(int peer);
  static size_t class_of(size_t size);
  Channels make_rendezvous(size_t size_class);
  void advance_rendezvous(int peer, size_t size_class);
  void close_rendezvous(int peer);
  void on_clear_to_send(const Header& header, Send& send);
  void send_cleared(int peer, size_t size_class);
  void on_request(Request request);
  Request take_unmatched(Ticket ticket);
  Receives::iterator unmatched_receive(uint64_t id);
  Completion take_receive(Receives::iterator receive);
  void check_match(const Receive& receive, const Request& request) const;
  void match(Receives::iterator entry, const Request& request);
  void send_receipt(Receives::iterator receive);
  void finish_receives(int peer);
  void on_receipt(int peer, uint64_t number);
  void finish_send_if_done(Sends::iterator send);
  Completion take_send(Sends::iterator send);
  void remind_peers();
  void check_deadlines();
  /// Such as "send to rank 3 with tag 0".
  std::string describe(const Pending& operation, std::string_view verb) const;
  void check_deadline(Pending& operation, std::string_view verb);
  /// Why no message can ever be exchanged with this rank, or with any, if that is so.
  std::optional<Error> absence(int peer, std::string_view verb) const;
  /// The same for a receive that has matched nothing so far.
  std::optional<Error> obstacle_to_receive(int source);
  void end_receives_from(int source);
  void end_receives_from(int source, const Error& error);
  void fail_receives(std::deque<Ticket> tickets, const Error& error);
  void ask_awaited_peers();
  void ask_if_ended(int peer);
  void refuse(const Request& request);
  void on_signal(int peer, const Header& header);
  bool are_peers_idle() const;
  /// These give a value only if nothing but another rank's call can make this one go on.
  std::optional<uint64_t> activity_if_blocked();
  std::optional<uint64_t> activity_if_blocked_by_any_source();
  void on_deadlock();
  void check_wait_after_death(const Pending& receive, bool is_waited_for);

  Duration timeout_after_death_;
  Core& transport_;
  int rank_;
  int size_;
  Membership& membership_;
  Backlog& backlog_;
  std::function<void()> on_change_;
  Channels control_;
  std::array<Channels, 2> rendezvous_;
  DeadlineTimer timer_;
  DeadlineTimer reminder_timer_;
  LastCalls last_calls_;
  DeadlockSearch deadlock_search_;
  std::vector<int> early_askers_;  // They asked before the join had succeeded here.
  std::set<int> excluded_;
  Time confirmations_due_ = Time::min();
  Time next_search_ = Time::min();
  Time next_check_ = Time::min();  // A check looks at all operations, so a new one must not bring it on each time.
  uint64_t activity_ = 1;          // It grows whenever an operation begins or ends.
  bool is_change_near_ = false;
  bool has_joined_ = false;
  bool listens_to_all_ = false;
  std::optional<Time> first_death_;
  uint64_t sends_made_ = 0;
  Sends sends_;
  Ticket next_ticket_ = 0;
  Receives receives_;
  std::set<std::pair<uint64_t, Ticket>> tickets_by_id_;
  TagIndex posted_;  // The receives that have matched no message.
  std::map<int, Peer> peers_;
  std::map<Ticket, Request> unmatched_;
  TagIndex announced_;  // It lists each of those under its sender, and under kAnySource.
};

/// A failure empties the lists of operations, so it is raised only after the stack has unwound.
template <class Action>
void PointToPoint::guarded(Action action) {
  try {
    action();
  } catch (const Error& error) {
    membership_.fail(error);
  }
  on_change_();
}

}  // namespace taketurns::collective
