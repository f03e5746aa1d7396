#include "membership/agreement.h"

#include <algorithm>
#include <cassert>

namespace taketurns::collective {
namespace {

uint32_t lowest_of(const RankSet& ranks) {
  assert(ranks.any());
  uint32_t rank = 0;
  while (!ranks[rank]) ++rank;
  return rank;
}

}  // namespace

Agreement::Agreement(int rank, int size, Standing standing)
    : rank_(rank), all_(first_ranks(size)), standing_(std::move(standing)) {
  assert(rank >= 0 && rank < size && size <= kMaxRanksToChange);
  known_.size = size;
}

void Agreement::request(const Request& request) {
  assert(request.progress.passed <= request.progress.held);
  is_ready_ = true;
  add_cuts(request.unreached, Cut::Kind::probed);
  add_cuts(request.blocked_again, Cut::Kind::recurring);
  known_.doubted |= request.doubted;
  known_.has_unreached |= request.has_unreached;
  known_.ready.set(rank_);
  known_.excluded |= request.excluded;
  known_.progress.merge(request.progress);
  if (request.is_provisional) return;
  known_.asked.set(rank_);
  known_.wanted = std::min(known_.wanted, request.newcomers);
}

void Agreement::on_rechecked(const RankSet& unreached, const RankSet& mended) {
  add_cuts(unreached, Cut::Kind::probed);
  add_cuts(mended, Cut::Kind::mended);
  known_.rechecked.set(rank_);
}

void Agreement::add_cuts(const RankSet& ranks, Cut::Kind kind) {
  for (const int rank : ranks_in(ranks)) known_.add_cut({rank_, static_cast<uint32_t>(rank), kind});
}

void Agreement::set_applicants(const std::vector<Newcomer>& applicants) {
  for (Newcomer applicant : applicants) {
    applicant.sponsor = rank_;
    known_.add_applicant(applicant);
  }
  for (Newcomer& known : known_.applicants) {
    const bool asks = std::ranges::any_of(applicants, [&](const Newcomer& each) { return each.is(known); });
    if (asks ? !known.is_silent() : known.is_silent() || known.sponsor != rank_) continue;
    ++known.lapses;
    known.sponsor = rank_;
  }
}

// No side goes on without the anchor, so it need not heed those that have given it up.
RankSet Agreement::present() const {
  RankSet gone = known_.dead | known_.excluded | lost_;
  if (standing_.anchor == rank_) gone.reset(rank_);
  return all_ & ~(known_.left | gone);
}

bool Agreement::is_quorum(const RankSet& ranks, const RankSet& discounted) const {
  if (standing_.anchor) return ranks[*standing_.anchor];
  const RankSet electorate = (ranks | (all_ & ~discounted)) & ~standing_.on_probation;
  const size_t twice = 2 * (ranks & electorate).count();
  return twice > electorate.count() || (twice > 0 && twice == electorate.count() && ranks[lowest_of(electorate)]);
}

bool Agreement::awaits_clearance() const { return !known_.is_accepting() && has_all_votes() && !has_quorum(); }

RankSet Agreement::awaited() const {
  const uint32_t leader = lowest_of(present());
  return leader == rank_ ? (present() & ~known_.votes) | rechecking() : RankSet().set(leader);
}

void Agreement::advance() {
  if (status_ != Status::open) return;
  if (!known_.is_decided) {
    if (!present()[rank_]) return end(Status::excluded);
    if (!is_ready_) return;
    // An excluded rank that still answers is about to leave.
    if (!is_quorum(present(), known_.left | known_.dead | (known_.excluded & ~lost_))) return end(Status::no_quorum);
    lowest_of(present()) == rank_ ? lead() : vote();
  }
  if (known_.is_decided) end(is_ready_ && known_.proposal.survivors[rank_] ? Status::decided : Status::excluded);
}

void Agreement::lead() {
  if (!may_be_quorum(present())) return;
  if (known_.ballot.round == 0 || known_.ballot.leader != rank_ || known_.voters != present()) {
    known_.ballot = {known_.ballot.round + 1, rank_};
    known_.voters = present();
    known_.cleared.reset();
    known_.votes.reset();
  }
  vote();
  if (!known_.is_accepting() && has_all_votes() && has_quorum()) {
    // An earlier proposal may have been chosen.
    const std::optional<Decision> proposal = known_.proposed.round > 0 ? known_.proposal : make_proposal();
    if (!proposal) return;
    known_.proposal = *proposal;
    known_.proposed = known_.ballot;
    known_.votes.reset();
    vote();
  }
  known_.is_decided = known_.is_accepting() && has_all_votes();
}

std::optional<Decision> Agreement::make_proposal() const {
  if (awaits_the_lost_ && lost().any()) return std::nullopt;
  std::vector<Newcomer> newcomers = known_.applicants;
  std::erase_if(newcomers, std::mem_fn(&Newcomer::is_silent));
  const size_t wanted = (present() & ~known_.asked).any() ? 0 : known_.wanted;
  if (late().any() || rechecking().any() || (!known_.is_impatient && newcomers.size() < wanted)) return std::nullopt;
  newcomers.resize(std::min<size_t>(newcomers.size(), wanted));
  return Decision{without_cuts(present(), known_.cuts, standing_), newcomers, known_.progress.held,
                  known_.has_unreached};
}

// The ballot is the highest that this rank has heard of, so no vote breaks a promise.
void Agreement::vote() {
  if (!known_.voters[rank_]) return;
  bypassed_ |= all_ & ~(known_.voters | known_.left);
  known_.votes.set(rank_);
  known_.cleared |= cleared_;
  has_accepted_ |= known_.is_accepting();
}

void Agreement::end(Status status) {
  if (status_ != Status::open) return;
  status_ = status;
  if (status != Status::decided) known_.left.set(rank_);
}

}  // namespace taketurns::collective
