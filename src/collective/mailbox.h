// Sends and receives between two ranks.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "collective/freight.h"
#include "collective/membership.h"
#include "collective/ticket.h"

namespace taketurns::collective {

/// A sender offers a message, and the receiver asks for it once a receive matches. So tags can be taken in any order,
/// and large messages go straight into their buffers. A small message travels with its offer, and a middling one
/// follows it unasked as a parcel, since copying that costs less than a round trip.
class Mailbox {
 public:
  Mailbox(const std::vector<Lane>& lanes, const GroupOptions& options, Membership& membership,
          std::function<void()> on_change);

  void connect(const std::vector<std::vector<Address>>& members, Striping striping);
  void send(Input data, int destination, int tag, ElementType type, Ticket ticket);
  void receive(Output data, int source, int tag, ElementType type, Ticket ticket);
  /// The rank has left or died.
  void on_departure(int rank);
  /// For a group that is about to fail: sends that were taken wait for no further acknowledgement.
  void release_taken();
  /// Ends every operation with the error once the lanes have let go of their buffers, and then reports.
  void stop(const Error& error, std::function<void()> on_stopped);
  bool has_receives() const { return !receives_.empty(); }
  bool settled() const { return notes_.settled(); }

 private:
  enum class Word : int32_t { offer, wanted, taken };

  struct Head {
    Word word;
    int32_t tag = 0;
    uint64_t number = 0;
    uint64_t size = 0;
    int64_t lanes = 1;  // Those that the sender would use, or those that the receiver chose from them.
    ElementType type;

    bool announces_parcel() const { return lanes == 0; }
  };

  struct Pending {
    int peer;
    int tag;
    ElementType type;
    Ticket ticket;
    Duration waited{};  // At the last check.
  };

  struct Send : Pending {
    Input data;
    bool as_parcel = false;
    bool in_transit = false;
    bool taken = false;
  };

  struct Receive : Pending {
    Output data;
    std::optional<uint64_t> number;  // Of the offer that it has matched.
  };

  struct Offer {
    int peer;
    Head head;
    Payload data;
  };

  /// A receive that holds its message. It ends once the sender has heard so, since this process may then exit.
  struct Receipt {
    uint64_t notes_sent;
    Ticket ticket;
  };

  using Receives = std::list<Receive>;

  template <class Action>
  void guarded(Action action);
  Pending pending(int peer, int tag, ElementType type, Ticket ticket);
  void read_notes(int peer);
  void read_parcels(int peer);
  void on_wanted(Send& send, const Head& head);
  void on_offer(Offer offer);
  void match(Receives::iterator receive, const Offer& offer);
  void complete(Receives::iterator receive);
  void finish_receipts(int peer);
  void complete_if_done(uint64_t send_number);
  void check_deadlines();
  void check_deadline(Pending& operation, std::string_view verb);
  void check_present(int peer, std::string_view verb) const;

  Transport& transport_;
  int rank_;
  int size_;
  Membership& membership_;
  std::function<void()> on_change_;
  Channels notes_;
  Channels parcels_;
  Freight freight_;
  Striping striping_;
  Alarm alarm_;
  uint64_t offers_made_ = 0;
  std::map<uint64_t, Send> sends_;
  Receives receives_;
  std::map<int, std::deque<Receipt>> receipts_;  // By peer.
  std::map<int, std::deque<Offer>> arriving_;    // By peer. The first lacks its parcel, and none may pass it.
  std::list<Offer> offers_;
  size_t parcel_bytes_ = 0;  // Sent and not yet taken.
};

}  // namespace taketurns::collective
