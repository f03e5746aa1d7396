#pragma once

#include <variant>

#include "membership/blame.h"
#include "membership/membership.h"

namespace taketurns::collective {

/// Takes one rank of a group through the agreement on the next generation, and keeps its deadlines. It does nothing
/// until this rank asks for a change, or hears that another has.
class Succession {
 public:
  struct Arrival {
    int rank;
    Newcomer newcomer;
    bool has_asked;  // It has asked this very rank.
  };

  /// This rank's place in the next generation.
  struct Next {
    Charter charter;
    GroupOptions options;
    std::vector<Arrival> to_welcome;
  };
  using Outcome = std::variant<Next, Error>;

  struct Callbacks {
    /// How far this rank has come, once none of its collectives is under way.
    std::function<std::optional<Progress>()> own_progress;
    /// How far those have come that have asked for the change.
    std::function<void(const Progress&)> on_progress;
    /// It is called once at most.
    std::function<void(const Outcome&)> on_end;
  };

  /// `charter` is null for a first generation.
  Succession(Environment& environment, Membership& membership, const GroupOptions& options, const Charter* charter,
             Callbacks callbacks);
  Succession(const Succession&) = delete;
  ~Succession();

  /// Call it when the membership or this rank's progress may have changed.
  void on_change();
  void request(const ChangeOptions& change);
  /// For a generation whose join has failed. If some rank has joined it, the request lapses and `on_lapse` is called.
  void request_provisionally(std::function<void()> on_lapse);
  /// A change that this rank has asked for goes ahead with the newcomers that it has.
  void stop_awaiting_newcomers();
  /// The next generation need not wait for the rank.
  void give_up_on(int rank);
  /// This rank takes no further part, and ends with this error unless it has ended.
  void withdraw(const Error& error);

  /// Whether this rank has said how far it has come. It must enter no further collective.
  bool is_ready() const { return is_ready_; }
  /// Whether there may be a next generation with this rank's vote. Its goodbye would then be taken for an abstention.
  bool is_bound() const;
  /// How many are asking this rank to let them in, and no member before it.
  size_t own_applicants() const;

 private:
  struct Ballots {
    Ballots(Succession& owner, const Roster& roster);

    Agreement agreement;
    Gossip gossip;
    CutProbes probes;
    Blame blame;
  };

  void enter(uint64_t id);
  std::vector<Newcomer> applicants() const;
  std::optional<Registry::Voter> predecessor() const;
  void on_late_leaver();
  PeerCard card_of(int rank) const;
  std::optional<Profile> referral() const;
  Ballots& engage();
  void on_knowledge(PeerId process, int sender, const Knowledge& knowledge);
  void on_probe(PeerId process, int sender);
  bool is_other_rank(PeerId process, int rank) const;
  void review();
  void tell_agreement();
  /// Returns the error to give up with, if it is time for that.
  std::optional<Error> check_deadlines();
  void limit_wait_for_clearance();
  bool has_passed(Duration since_ready);
  Next next() const;
  Error refusal() const;
  void end(const Outcome& outcome);

  Environment& environment_;
  Membership& membership_;
  const Roster& roster_;
  GroupOptions options_;
  Callbacks callbacks_;
  Charter charter_;  // A first generation lists its members only when a change begins.
  DeadlineTimer timer_;
  std::unique_ptr<Ballots> ballots_;
  std::optional<ChangeOptions> request_;
  std::function<void()> on_lapse_;  // It is set while that is provisional.
  Time ready_since_{};
  std::optional<Time> clearance_due_;
  bool has_entered_ = false;
  bool is_ready_ = false;
  bool has_ended_ = false;
};

}  // namespace taketurns::collective
