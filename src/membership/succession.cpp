#include "membership/succession.h"

#include <fmt/format.h>

#include <algorithm>
#include <cassert>
#include <utility>

#include "durable/digest.h"
#include "membership/control_message.h"

namespace taketurns::collective {

namespace {

using Status = Agreement::Status;

/// The end of a dead rank's connection may come after the news of its death, but is sent twice more within this time.
constexpr Duration kTimeToClear = std::chrono::milliseconds(2500);
constexpr size_t kMaxRunsOfRivals = 8;

Standing standing_in(const Charter& charter) {
  Standing standing{.cut_before = charter.cut_before, .anchor = charter.anchor};
  for (const Charter::Member& member : charter.members) {
    const size_t rank = standing.admitted.size();
    standing.on_probation[rank] = charter.is_probation() && !member.previous;
    standing.newcomers[rank] = member.admitted == charter.generation;
    standing.admitted.push_back(member.admitted);
    standing.hosts.push_back({member.profile.listed.host});
  }
  return standing;
}

}  // namespace

Succession::Ballots::Ballots(Succession& owner, const Roster& roster)
    : agreement(roster.rank, roster.size(), standing_in(owner.charter_)),
      gossip(owner.environment_, roster, owner.charter_, owner.options_.trust_closed_ports, agreement,
             [&owner] { owner.review(); }),
      probes(owner.environment_, roster, owner.charter_, gossip, [&owner] { owner.review(); }),
      blame(roster, owner.charter_, agreement, probes) {}

Succession::Succession(Environment& environment, Membership& membership, const GroupOptions& options,
                       const Charter* charter, Callbacks callbacks)
    : environment_(environment),
      membership_(membership),
      roster_(membership.roster()),
      options_(options),
      callbacks_(std::move(callbacks)),
      charter_(charter != nullptr ? *charter
                                  : Charter{.generation = options.generation.value_or(0), .anchor = options.anchor}),
      timer_(environment.transport, [this] { review(); }) {
  if (charter != nullptr) enter(charter->id);
  for (const Charter::Member& member : charter_.members) {
    if (member.ticket != 0) environment.lobby.registry().forget({member.profile, member.ticket});
  }
}

Succession::~Succession() {
  if (has_entered_) environment_.lobby.registry().leave({charter_.id, roster_.rank});
}

void Succession::enter(uint64_t id) {
  has_entered_ = true;
  charter_.id = id;
  environment_.lobby.registry().enter(
      {id, roster_.rank},
      {std::bind_front(&Succession::on_knowledge, this), roster_.name, std::bind_front(&Succession::referral, this),
       std::bind_front(&Succession::on_probe, this), predecessor(), std::bind_front(&Succession::on_late_leaver, this),
       environment_.site_id != 0});
  if (predecessor()) on_late_leaver();
}

std::optional<Registry::Voter> Succession::predecessor() const {
  if (!charter_.predecessor) return std::nullopt;
  return Registry::Voter(*charter_.predecessor, charter_.members[roster_.rank].previous.value());
}

// It had cast its last vote, so it is a member of this generation without knowing it.
void Succession::on_late_leaver() {
  for (const uint32_t previous : environment_.lobby.registry().late_leavers(predecessor().value())) {
    const auto member = std::ranges::find(charter_.members, previous, &Charter::Member::previous);
    if (member == charter_.members.end()) continue;
    charter_.absentees.push_back(static_cast<int>(member - charter_.members.begin()));
    timer_.fire_by(roster_.transport.awake());
  }
}

// The first rank's seat is in no other group. That of a group of one has no serial.
void Succession::on_change() {
  if (has_ended_) return;
  if (!has_entered_ && membership_.has_seats() && roster_.size() <= kMaxRanksToChange) {
    const Seat first = roster_.seat_of(0).value();
    const uint64_t ticket = roster_.size() == 1 ? environment_.lobby.registry().take_ticket() : 0;
    enter(extend_crc(0, collective::bytes_of(std::array{first.card.id, first.serial, ticket})));
  }
  if (request_ || ballots_) timer_.fire_by(roster_.transport.awake());
}

void Succession::request(const ChangeOptions& change) {
  assert(!request_ && !has_ended_);
  request_ = change;
  on_change();
}

void Succession::request_provisionally(std::function<void()> on_lapse) {
  on_lapse_ = std::move(on_lapse);
  request({});
}

void Succession::stop_awaiting_newcomers() {
  if (request_) request_->patience = {};
  on_change();
}

Succession::Ballots& Succession::engage() {
  if (ballots_) return *ballots_;
  for (int rank = 0; rank < roster_.size(); ++rank) {
    const Profile profile = roster_.directory.profile_of(rank, card_of(rank));
    (rank < std::ssize(charter_.members) ? charter_.members[rank] : charter_.members.emplace_back()).profile = profile;
  }
  // A group of one began without a witness.
  if (roster_.size() == 1 && options_.trust_closed_ports)
    charter_.members[0].profile.card = environment_.monitor.card();
  ballots_ = std::make_unique<Ballots>(*this, roster_);
  return *ballots_;
}

bool Succession::is_other_rank(PeerId process, int rank) const {
  return rank < roster_.size() && rank != roster_.rank && card_of(rank).id == process;
}

void Succession::on_knowledge(PeerId process, int sender, const Knowledge& knowledge) {
  if (std::cmp_not_equal(knowledge.size, roster_.size()) || !is_other_rank(process, sender)) return;
  engage().gossip.on_heard(sender, knowledge);
  timer_.fire_by(roster_.transport.awake());
}

void Succession::on_probe(PeerId process, int sender) {
  if (is_other_rank(process, sender)) engage().probes.on_request(sender);
}

void Succession::give_up_on(int rank) {
  if (has_entered_) engage().agreement.on_dead(rank);
  on_change();
}

PeerCard Succession::card_of(int rank) const {
  if (rank < std::ssize(charter_.members)) return charter_.members[rank].profile.card;
  return roster_.seat_of(rank).value_or(Seat()).card;
}

std::vector<Newcomer> Succession::applicants() const {
  std::vector<Newcomer> all;
  for (const auto& applicant : environment_.lobby.registry().applicants(roster_.name))
    all.push_back(applicant.newcomer);
  return all;
}

size_t Succession::own_applicants() const {
  const auto is_member = [this](PeerId process) {
    for (int rank = 0; rank < roster_.size(); ++rank) {
      if (card_of(rank).id == process && rank != roster_.rank && membership_.is_present(rank)) return true;
    }
    return false;
  };
  return std::ranges::count_if(environment_.lobby.registry().applicants(roster_.name),
                               [&](const auto& applicant) { return std::ranges::none_of(applicant.ahead, is_member); });
}

// That is the next rank on another host, if there is one. It must fit in one note, so it has no name.
std::optional<Profile> Succession::referral() const {
  std::optional<int> chosen;
  for (int step = 1; step < roster_.size(); ++step) {
    const int rank = (roster_.rank + step) % roster_.size();
    if (!membership_.is_present(rank)) continue;
    const bool is_elsewhere = roster_.members[rank].host != roster_.members[roster_.rank].host;
    if (!chosen || is_elsewhere) chosen = rank;
    if (is_elsewhere) break;
  }
  if (!chosen || !roster_.directory.listed(*chosen)) return std::nullopt;
  const Profile profile = roster_.directory.profile_of(*chosen, card_of(*chosen));
  return Profile{profile.card, profile.route(), "", {}, profile.introduced, profile.nics};
}

void Succession::review() {
  if (has_ended_) return;
  if (!has_entered_) {
    if (const std::optional<Error>& failure = membership_.failure())
      end(Error(failure->code(), fmt::format("a group that never joined has no next generation: {}", failure->what())));
    return;
  }
  auto& [agreement, gossip, probes, blame] = engage();
  callbacks_.on_progress(agreement.knowledge().progress);
  tell_agreement();
  if (!membership_.has_seats() && charter_.members[0].previous && agreement.knowledge().left.any())
    membership_.fail({ErrorCode::aborted, "a member has given the change up"});
  blame.recheck();
  const std::optional<Error> overdue = is_ready_ ? check_deadlines() : std::nullopt;
  agreement.await_the_lost(gossip.is_mending());
  agreement.advance();
  gossip.warn_bypassed();
  limit_wait_for_clearance();
  if (agreement.status() == Status::decided) return end(next());
  if (agreement.status() != Status::open) return end(refusal());
  if (overdue) return withdraw(*overdue);
  gossip.spread();
  if (!on_lapse_ || agreement.knowledge().progress.passed == 0) return;
  request_.reset();
  is_ready_ = false;
  std::exchange(on_lapse_, nullptr)();
}

void Succession::tell_agreement() {
  Agreement& agreement = ballots_->agreement;
  for (const int rank : charter_.absentees) agreement.on_left(rank);
  for (const int rank : membership_.said_goodbye()) agreement.on_left(rank);
  ballots_->gossip.clear_the_dead();
  if (!request_) return;
  if (const std::optional<Progress> progress = is_ready_ ? std::nullopt : callbacks_.own_progress()) {
    Agreement::Request request{.progress = *progress,
                               .newcomers = static_cast<uint32_t>(request_->newcomers),
                               .is_provisional = on_lapse_ != nullptr};
    for (const int rank : request_->excluded) request.excluded.set(rank);
    request.has_unreached = !request_->unreached.empty();
    for (const int rank : request_->unreached) {
      if (rank != roster_.rank) ballots_->probes.add(rank, CutProbes::Test::data);
    }
    if (const auto complete = ballots_->blame.accuse(membership_.complaints(), request)) {
      is_ready_ = true;
      ready_since_ = roster_.transport.awake();
      agreement.request(*complete);
    }
  }
  if (request_->newcomers > 0) agreement.set_applicants(applicants());
}

void Succession::limit_wait_for_clearance() {
  Agreement& agreement = ballots_->agreement;
  if (!agreement.awaits_clearance()) return;
  const Time now = roster_.transport.awake();
  if (!clearance_due_) clearance_due_ = now + kTimeToClear;
  now < *clearance_due_ ? timer_.fire_by(*clearance_due_) : agreement.give_up_on_quorum();
}

bool Succession::has_passed(Duration since_ready) {
  const Time due = ready_since_ + std::min(since_ready, kForever);
  if (roster_.transport.awake() < due) timer_.fire_by(due);
  return roster_.transport.awake() >= due;
}

// A rank that hangs still answers, so only the timeout can leave it out.
std::optional<Error> Succession::check_deadlines() {
  Agreement& agreement = ballots_->agreement;
  const Duration timeout = membership_.timeout();
  if (has_passed(std::min(request_->patience, timeout))) agreement.stop_awaiting_newcomers();
  if (!has_passed(timeout)) return std::nullopt;
  const RankSet late = agreement.late();
  if (late.any() && !agreement.may_be_quorum(agreement.present() & ~late)) {
    return Error(ErrorCode::deadline,
                 fmt::format("the change of the group timed out on {} after {}: {} did not ask for it",
                             membership_.name(roster_.rank), to_string(timeout), membership_.names(ranks_in(late))));
  }
  agreement.exclude(late);
  if (!has_passed(timeout + 2 * std::min(roster_.silence + PeerMonitor::kSilentAfter, kForever / 4)))
    return std::nullopt;
  return Error(ErrorCode::deadline, fmt::format("the change of the group timed out on {}: the ranks could not agree",
                                                membership_.name(roster_.rank)));
}

// Several ranks welcome a newcomer, in case one dies. Only those that it asks can reach one behind NAT.
Succession::Next Succession::next() const {
  const Decision& decision = ballots_->agreement.knowledge().proposal;
  const auto new_rank = [&](int old) { return static_cast<int>((decision.survivors & first_ranks(old)).count()); };
  const int rank = new_rank(roster_.rank);
  const auto survivors = static_cast<int>(decision.survivors.count());
  Next next{charter_.next(decision)};
  next.charter.predecessor = charter_.id;
  for (const int gone : ranks_in(decision.survivors & ballots_->agreement.knowledge().left))
    next.charter.absentees.push_back(new_rank(gone));
  for (const auto& [from, to, kind] : ballots_->agreement.knowledge().cuts) {
    if (kind == Cut::Kind::mended) continue;
    for (const uint32_t end : {from, to}) {
      if (decision.survivors[end]) next.charter.cut_before.set(new_rank(static_cast<int>(end)));
    }
  }
  RankSet blocked = charter_.blocked_before;
  for (const int other : membership_.complaints().blocked()) blocked.set(other);
  for (const int other : ranks_in(blocked & decision.survivors)) next.charter.blocked_before.set(new_rank(other));
  next.options = next.charter.options_for(rank, options_);
  next.options.timeout = membership_.timeout();
  const std::vector<Newcomer> asking = applicants();
  for (int index = 0; index < std::ssize(decision.newcomers); ++index) {
    const Newcomer& newcomer = decision.newcomers[index];
    const bool has_asked = std::cmp_equal(newcomer.sponsor, roster_.rank) ||
                           std::ranges::any_of(asking, std::bind_front(&Newcomer::is, newcomer));
    if (rank == 0 || rank == survivors - 1 || has_asked)
      next.to_welcome.push_back({survivors + index, newcomer, has_asked});
  }
  return next;
}

Error Succession::refusal() const {
  const Agreement& agreement = ballots_->agreement;
  const Knowledge& known = agreement.knowledge();
  const std::string own = membership_.name(roster_.rank);
  if (agreement.status() == Status::excluded) {
    return {ErrorCode::excluded,
            fmt::format("{} has been excluded from generation {} of the group \"{}\"", own, charter_.generation + 1,
                        roster_.name),
            {roster_.rank}};
  }
  if (const std::optional<int> anchor = options_.anchor) {
    return {ErrorCode::no_quorum,
            fmt::format("{} cannot go on without the anchor, {}, which has failed, left or is out of reach", own,
                        membership_.name(*anchor)),
            {*anchor}};
  }
  const RankSet reached = agreement.present().set(roster_.rank);
  const RankSet missing = first_ranks(roster_.size()) & ~reached & ~known.left;
  const bool doubts_the_dead = agreement.may_be_quorum(reached);
  const RankSet rivals = missing & ~(doubts_the_dead ? known.cleared : known.dead);
  if (rivals.none()) {
    return {ErrorCode::no_quorum,
            fmt::format("{} reaches only newcomers, which have no vote until they have joined", own),
            ranks_in(missing)};
  }
  std::string text =
      fmt::format("{} reaches {} {} of the group's {} ranks, which is no quorum: {} may have gone on without it", own,
                  reached.count() == 1 ? "only" : "at most", reached.count(), roster_.size(),
                  membership_.names(ranks_in(rivals), kMaxRunsOfRivals));
  if (doubts_the_dead)
    text += " while it was frozen or cut off. No signed TCP connection shows that the dead did not vote first";
  return {ErrorCode::no_quorum, text, ranks_in(missing)};
}

bool Succession::is_bound() const { return ballots_ && ballots_->agreement.is_bound(); }

// The goodbye of a rank that has not joined does not count, so it says the same in the agreement's own terms.
void Succession::withdraw(const Error& error) {
  if (has_ended_) return;
  if (ballots_ || (!charter_.members.empty() && !membership_.has_joined())) engage().agreement.withdraw();
  end(error);
}

void Succession::end(const Outcome& outcome) {
  has_ended_ = true;
  if (ballots_) {
    ballots_->gossip.finish();
    ballots_->probes.close();
  }
  if (std::exchange(has_entered_, false)) {
    Knowledge last{.size = static_cast<uint32_t>(roster_.size())};
    last.left.set(roster_.rank);
    environment_.lobby.registry().leave({charter_.id, roster_.rank}, encode(last));
  }
  callbacks_.on_end(outcome);
}

}  // namespace taketurns::collective
