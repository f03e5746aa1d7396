#pragma once

#include "membership/knowledge.h"

namespace taketurns::collective {

/// One rank's part in choosing a group's next generation, by single-decree Paxos. It has no clock and sends nothing:
/// its owner passes knowledge() on to other ranks, by any routes.
///
/// The lowest rank that is present leads. Each of its two phases needs the vote of every rank that is present, and
/// those must be a quorum: more than half of the ranks that have not ended, or half with the lowest of them. A rank
/// votes only once it is ready, so the first phase also gathers how far the survivors have come.
class Agreement {
 public:
  /// All but the first are final.
  enum class Status : uint8_t { open, decided, excluded, no_quorum, withdrawn };

  struct Request {
    Progress progress;
    RankSet excluded;
    uint32_t newcomers = 0;
    /// The group failed for this rank's silence. Although most ranks may hear it, this one would propose to drop it.
    std::optional<int> blamed;
  };

  Agreement(int rank, int size);

  // Follow any of these with advance().
  void request(const Request& request);
  void hear(const Knowledge& other) { known_.merge(other); }
  void exclude(const RankSet& ranks) { known_.excluded |= ranks; }
  void on_dead(int rank) { known_.dead.set(rank); }
  /// The rank has closed the group, and had accepted no proposal.
  void on_left(int rank) { known_.left.set(rank); }
  /// This may be wrong, and may be taken back.
  void set_lost(int rank, bool is_lost) { lost_[rank] = is_lost; }
  /// This rank has been frozen or cut off since the group last showed itself whole.
  void on_absence() { known_.absent.set(rank_); }
  void add_applicant(const Newcomer& applicant) { known_.add_applicant(applicant); }
  void stop_awaiting_newcomers() { awaits_newcomers_ = false; }

  void advance();
  void withdraw() { end(Status::withdrawn); }

  Status status() const { return status_; }
  const Knowledge& knowledge() const { return known_; }
  bool has_accepted() const { return has_accepted_; }
  /// The ranks that have not ended, and are neither excluded nor lost.
  RankSet present() const { return all_ & ~(known_.left | known_.dead | known_.excluded | lost_); }
  /// Those whose next step this rank waits for.
  RankSet awaited() const;
  bool is_quorum(const RankSet& ranks) const { return is_quorum(ranks, known_.left); }

 private:
  bool is_quorum(const RankSet& ranks, const RankSet& left) const;
  void lead();
  std::optional<Decision> make_proposal() const;
  void vote();
  void end(Status status);

  uint32_t rank_;
  RankSet all_;
  Knowledge known_;
  RankSet lost_;
  std::optional<int> blamed_;
  bool is_ready_ = false;
  bool awaits_newcomers_ = true;
  bool has_accepted_ = false;
  Status status_ = Status::open;
};

}  // namespace taketurns::collective
