#pragma once

#include <deque>

#include "membership/charter.h"
#include "membership/messages.h"
#include "peers/peer_monitor.h"

namespace taketurns::collective {

/// Carries an endpoint's messages about changes of groups. It answers for the generations whose part is over, and
/// remembers who has asked to become a member.
class Registry {
 public:
  /// One rank of the generation with this Charter::id.
  using Voter = std::pair<uint64_t, int>;

  struct VoterCallbacks {
    std::function<void(PeerId process, int sender, const Knowledge&)> on_knowledge;
    std::optional<std::string> name;                // That of its group.
    std::function<std::optional<Profile>()> refer;  // As JoinAnswer::referral.
    std::function<void(PeerId process, int sender)> on_probe = [](PeerId, int) {};
    std::optional<Voter> predecessor;
    std::function<void()> on_late_leaver;  // Of that one.
    bool states_site = false;
  };

  struct ApplicantCallbacks {
    std::function<void(const Charter&, int rank, PeerId sender)> on_welcome;
    std::function<void(const JoinAnswer&, PeerId sender, const Address& asked)> on_answer;
  };

  struct Applicant {
    Newcomer newcomer;
    std::vector<PeerId> ahead;  // As in its JoinRequest.
    Time heard;
  };

  explicit Registry(PeerMonitor& monitor) : monitor_(monitor) {}

  /// Takes a notice of the kinds `knowledge` or `welcome`.
  void on_message(PeerId sender, const Envelope& envelope);
  /// Takes a JoinRequest or a JoinAnswer, and returns the reply.
  Blob on_greeting(PeerId sender, const Address& from, bool is_reply, ByteSpan bytes);

  void enter(const Voter& voter, VoterCallbacks callbacks) { voters_[voter] = std::move(callbacks); }
  /// Ranks that write to it from now on get `last` in reply, unless that is empty.
  void leave(const Voter& voter, Blob last = {});
  /// The ranks that have told a voter, after it had left, that they gave its change up.
  std::set<int> late_leavers(const Voter& voter) const;
  /// Returns as PeerMonitor::send(). A voter's last knowledge is never replied to.
  uint64_t tell(const Voter& from, PeerId process, int rank, ByteSpan knowledge, bool is_last);
  uint64_t ask_for_data(const Voter& from, PeerId process, int rank);

  /// Those that are still asking for the group of this name.
  std::vector<Applicant> applicants(const std::string& name);
  void forget(const Newcomer& applicant);
  /// Returns as PeerMonitor::send().
  uint64_t welcome(const Newcomer& newcomer, int rank, ByteSpan charter);

  /// A number that this endpoint has never used.
  uint64_t take_ticket() { return ++last_ticket_; }
  void await_welcome(uint64_t ticket, ApplicantCallbacks callbacks) { awaited_[ticket] = {std::move(callbacks)}; }
  /// A welcome that still comes is answered with the news that the newcomer has left.
  void give_up_welcome(uint64_t ticket);

 private:
  struct FormerVoter {
    Blob last_knowledge;
    std::set<int> late_leavers;
  };

  struct Awaited {
    ApplicantCallbacks callbacks;         // They are empty once the request is over.
    std::map<PeerId, std::string> parts;  // What each member has sent so far.
    std::optional<uint64_t> entered;      // The charter for which the ticket was used. Any other is declined.
  };

  void on_request(JoinRequest request, const Address& from);
  void on_welcome(PeerId sender, const Envelope& envelope);
  void decline(const Charter& charter, int rank, PeerId member);
  void forget_silent_applicants();

  PeerMonitor& monitor_;
  std::map<Voter, VoterCallbacks> voters_;
  std::map<Voter, FormerVoter> former_voters_;
  std::deque<Voter> in_order_of_leaving_;
  std::deque<std::pair<PeerId, uint64_t>> used_tickets_;  // Greetings with these may still be on their way.
  std::map<std::pair<std::string, PeerId>, Applicant> applicants_;
  std::map<uint64_t, Awaited> awaited_;
  std::deque<uint64_t> given_up_;
  uint64_t last_ticket_ = 0;
};

}  // namespace taketurns::collective
