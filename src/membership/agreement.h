#pragma once

#include "membership/cuts.h"

namespace taketurns::collective {

/// One rank's part in choosing a group's next generation, by single-decree Paxos. It has no clock and sends nothing:
/// its owner passes knowledge() on to other ranks, by any routes.
///
/// The lowest rank that is present leads, and all that are present are its ballot's voters. They must be a quorum: more
/// than half of the ranks that have neither left nor been cleared, or half with the lowest of them. A dead rank may
/// have voted first, so it is cleared only by a voter that knows that it never voted without that one. Any two quorums
/// then share a rank. A rank votes only once it is ready, so the first phase also gathers how far the survivors have
/// come.
///
/// If the group has an anchor, any voters that include it are a quorum, and no others. Those share a rank too.
class Agreement {
 public:
  /// All but the first are final.
  enum class Status : uint8_t { open, decided, excluded, no_quorum, withdrawn };

  struct Request {
    Progress progress;
    RankSet excluded;
    uint32_t newcomers = 0;
    RankSet unreached;      // This rank and any of these cannot both go on,
    RankSet blocked_again;  // and nor can it and these, whatever later probes show.
    /// The join has failed, and no program has asked. That counts only if no rank has joined, and is otherwise
    /// followed by the program's own request.
    bool is_provisional = false;
    RankSet doubted;             // As in Knowledge.
    bool has_unreached = false;  // As in Knowledge.
  };

  Agreement(int rank, int size, Standing standing = {});

  // Follow any of these with advance().
  void request(const Request& request);
  void on_rechecked(const RankSet& unreached, const RankSet& mended = {});
  void hear(const Knowledge& other) { known_.merge(other); }
  void exclude(const RankSet& ranks) { known_.excluded |= ranks; }
  /// This may be wrong.
  void on_dead(int rank) { known_.dead.set(rank); }
  /// This rank has itself had proof of the other's end, and was not in its bypassed().
  void on_cleared(int rank) { cleared_.set(rank); }
  /// The rank has closed the group, and was not bound.
  void on_left(int rank) { known_.left.set(rank); }
  /// This may be wrong, and may be taken back.
  void set_lost(int rank, bool is_lost) { lost_[rank] = is_lost; }
  /// While this is set, no proposal leaves out a rank only because it is lost.
  void await_the_lost(bool awaits) { awaits_the_lost_ = awaits; }
  /// These are all that are asking this rank now.
  void set_applicants(const std::vector<Newcomer>& applicants);
  void stop_awaiting_newcomers() { known_.is_impatient = true; }

  void advance();
  void withdraw() { end(Status::withdrawn); }
  void give_up_on_quorum() { end(Status::no_quorum); }

  Status status() const { return status_; }
  const Knowledge& knowledge() const { return known_; }
  /// The ranks that might still have voted when this one voted without them. Before knowledge() or a decision is used,
  /// it must be made impossible for any of them to clear this rank.
  const RankSet& bypassed() const { return bypassed_; }
  /// Whether others must learn this rank's knowledge before they count it as having left.
  bool is_bound() const { return has_accepted_ || bypassed_.any() || known_.is_decided; }
  /// Whether all have voted, and are a quorum only if more of the dead are cleared.
  bool awaits_clearance() const;
  /// The ranks that have not ended, and are neither excluded nor lost.
  RankSet present() const;
  /// Those that are absent only because they are lost.
  RankSet lost() const { return lost_ & ~(known_.left | known_.dead | known_.excluded); }
  /// Those that are present, and whose requests are still needed.
  RankSet late() const { return present() & ~(known_.progress.passed > 0 ? known_.asked : known_.ready); }
  /// Those whose next step this rank waits for.
  RankSet awaited() const;
  /// Whether these would be a quorum if all the dead were cleared.
  bool may_be_quorum(const RankSet& ranks) const { return is_quorum(ranks, known_.left | known_.dead); }

 private:
  bool is_quorum(const RankSet& ranks, const RankSet& discounted) const;
  bool has_quorum() const { return is_quorum(known_.voters, known_.left | known_.cleared); }
  bool has_all_votes() const { return known_.voters == present() && known_.votes == known_.voters; }
  void add_cuts(const RankSet& ranks, Cut::Kind kind);
  RankSet rechecking() const { return present() & known_.doubted & ~known_.rechecked; }
  void lead();
  std::optional<Decision> make_proposal() const;
  void vote();
  void end(Status status);

  uint32_t rank_;
  RankSet all_;
  Standing standing_;
  Knowledge known_;
  RankSet lost_;
  RankSet cleared_;
  RankSet bypassed_;
  bool awaits_the_lost_ = false;
  bool is_ready_ = false;
  bool has_accepted_ = false;
  Status status_ = Status::open;
};

}  // namespace taketurns::collective
