#include "membership/succession.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "durable/digest.h"
#include "membership/control_message.h"

namespace taketurns::collective {

namespace {

using Status = Agreement::Status;

/// The end of a dead rank's connection may come after the news of its death, but is sent twice more within this time.
constexpr Duration kTimeToClear = std::chrono::milliseconds(2500);
constexpr size_t kMaxRunsOfRivals = 8;

}  // namespace

Succession::Ballots::Ballots(Succession& owner, const Roster& roster)
    : agreement(roster.rank, roster.size()),
      gossip(owner.environment_, roster, owner.charter_, owner.options_.trust_closed_ports, agreement,
             [&owner] { owner.review(); }) {}

Succession::Succession(Environment& environment, Membership& membership, const GroupOptions& options,
                       const Charter* charter, Callbacks callbacks)
    : environment_(environment),
      membership_(membership),
      roster_(membership.roster()),
      options_(options),
      callbacks_(std::move(callbacks)),
      charter_(charter != nullptr ? *charter : Charter{.generation = options.generation.value_or(0)}),
      timer_(environment.transport, [this] { review(); }) {
  if (charter != nullptr) enter(charter->id);
}

Succession::~Succession() {
  if (has_entered_) environment_.lobby.registry().leave({charter_.id, roster_.rank});
}

void Succession::enter(uint64_t id) {
  has_entered_ = true;
  charter_.id = id;
  environment_.lobby.registry().enter({id, roster_.rank}, std::bind_front(&Succession::on_knowledge, this));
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
  had_failed_ = membership_.failure().has_value();
  on_change();
}

Succession::Ballots& Succession::engage() {
  if (ballots_) return *ballots_;
  for (auto rank = static_cast<int>(charter_.members.size()); rank < roster_.size(); ++rank) {
    charter_.members.push_back({roster_.seat_of(rank).value().card, roster_.members[rank],
                                roster_.directory.is_named(rank) ? options_.member_names[rank] : ""});
  }
  // A group of one began without a witness.
  if (roster_.size() == 1 && options_.trust_closed_ports) charter_.members[0].card = environment_.monitor.card();
  ballots_ = std::make_unique<Ballots>(*this, roster_);
  return *ballots_;
}

void Succession::on_knowledge(PeerId process, int sender, const Knowledge& knowledge) {
  if (std::cmp_not_equal(knowledge.size, roster_.size()) || sender >= roster_.size() || sender == roster_.rank) return;
  Gossip& gossip = engage().gossip;
  if (charter_.members[sender].card.id == process) gossip.on_heard(sender, knowledge);
  timer_.fire_by(roster_.transport.awake());
}

std::vector<Newcomer> Succession::applicants() const {
  std::vector<Newcomer> applicants = environment_.lobby.registry().applicants(roster_.name);
  std::erase_if(applicants, [this](const Newcomer& applicant) {
    return std::ranges::any_of(charter_.members, [&](const auto& each) { return each.card.id == applicant.card.id; });
  });
  for (Newcomer& applicant : applicants) applicant.sponsor = roster_.rank;
  return applicants;
}

void Succession::review() {
  if (has_ended_) return;
  if (!has_entered_) {
    if (const std::optional<Error>& failure = membership_.failure())
      end(Error(failure->code(), fmt::format("a group that never joined has no next generation: {}", failure->what())));
    return;
  }
  auto& [agreement, gossip] = engage();
  callbacks_.on_progress(agreement.knowledge().progress);
  if (!membership_.has_seats() && charter_.members[0].previous && agreement.knowledge().left.any())
    membership_.fail({ErrorCode::aborted, "a member has given the change up"});
  tell_agreement();
  const std::optional<Error> overdue = is_ready_ ? check_deadlines() : std::nullopt;
  agreement.advance();
  gossip.warn_bypassed();
  limit_wait_for_clearance();
  if (agreement.status() == Status::decided) return end(next());
  if (agreement.status() != Status::open) return end(refusal());
  overdue ? withdraw(*overdue) : gossip.spread();
}

void Succession::tell_agreement() {
  Agreement& agreement = ballots_->agreement;
  for (const int rank : charter_.absentees) agreement.on_left(rank);
  for (const int rank : membership_.said_goodbye()) agreement.on_left(rank);
  ballots_->gossip.clear_the_dead();
  if (!request_) return;
  if (const std::optional<Progress> progress = is_ready_ ? std::nullopt : callbacks_.own_progress()) {
    is_ready_ = true;
    ready_since_ = roster_.transport.awake();
    RankSet excluded;
    for (const int rank : request_->excluded) excluded.set(rank);
    RankSet untried;
    for (int rank = 0; rank < roster_.size() && progress->passed <= 1 && charter_.members[0].previous; ++rank)
      untried[rank] = !charter_.members[rank].previous;
    agreement.request({*progress, excluded, static_cast<uint32_t>(request_->newcomers),
                       excluded.none() ? membership_.blamed() : std::nullopt, untried});
  }
  if (request_->newcomers == 0) return;
  const std::optional<Error>& failure = membership_.failure();
  if (!had_failed_ && failure && failure->code() == ErrorCode::aborted) agreement.stop_awaiting_newcomers();
  for (const Newcomer& applicant : applicants()) agreement.add_applicant(applicant);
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
  const RankSet late = agreement.present() & ~agreement.knowledge().ready;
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

// Three ranks welcome a newcomer, in case one of them dies.
Succession::Next Succession::next() const {
  const Decision& decision = ballots_->agreement.knowledge().proposal;
  const auto new_rank = [&](int old) { return static_cast<int>((decision.survivors & first_ranks(old)).count()); };
  const int rank = new_rank(roster_.rank);
  const auto survivors = static_cast<int>(decision.survivors.count());
  Next next{charter_.next(decision)};
  for (const int gone : ranks_in(decision.survivors & ballots_->agreement.knowledge().left))
    next.charter.absentees.push_back(new_rank(gone));
  next.options = next.charter.options_for(rank, options_);
  next.follows_a_join = decision.has_joined;
  next.options.timeout = membership_.timeout();
  for (int index = 0; index < std::ssize(decision.newcomers); ++index) {
    const Newcomer& newcomer = decision.newcomers[index];
    environment_.lobby.registry().forget(newcomer);
    if (rank == 0 || rank == survivors - 1 || std::cmp_equal(newcomer.sponsor, roster_.rank))
      next.to_welcome.emplace_back(survivors + index, newcomer);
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
  const RankSet reached = agreement.present().set(roster_.rank);
  const RankSet missing = first_ranks(roster_.size()) & ~reached & ~known.left;
  const bool doubts_the_dead = agreement.may_be_quorum(reached);
  const RankSet rivals = missing & ~(doubts_the_dead ? known.cleared : known.dead);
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
  if (ballots_) ballots_->gossip.finish();
  if (std::exchange(has_entered_, false)) {
    Knowledge last{.size = static_cast<uint32_t>(roster_.size())};
    last.left.set(roster_.rank);
    environment_.lobby.registry().leave({charter_.id, roster_.rank}, encode(last));
  }
  callbacks_.on_end(outcome);
}

}  // namespace taketurns::collective
