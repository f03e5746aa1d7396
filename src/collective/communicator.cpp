#include "collective/communicator.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "collective/note.h"
#include "collective/planner.h"

namespace taketurns::collective {
namespace {

/// Closing waits this long for its own affairs, and as long again for its goodbye to be heard.
constexpr Duration kLinger = std::chrono::seconds(1);

}  // namespace

Communicator::Communicator(const std::vector<Lane>& lanes, const GroupOptions& options, Callbacks callbacks)
    : home_(lanes[0]),
      transport_(*home_.transport),
      options_(options),
      size_(static_cast<int>(options.members.size())),
      callbacks_(std::move(callbacks)),
      membership_(home_, options,
                  {.on_failure = [this](const Error& error) { stop(error); },
                   .on_departure = [this](int rank, uint64_t collectives) { on_departure(rank, collectives); },
                   .on_death = [this](int rank, const Error& error) { on_death(rank, error); },
                   .on_last_chance = [this] { on_last_chance(); },
                   .collectives_called = [this] { return called_; },
                   .on_change = [this] { continue_closing(); }}),
      mailbox_(lanes, options, membership_, [this] { continue_closing(); }),
      quick_(transport_,
             {.name = options.name + "/quick", .rank = options.rank, .members = options.members, .urgent = true},
             {.on_verified = [this] { on_verified(); },
              .on_mismatch = [this](const Step& step, Input got) { on_mismatch(step, got); },
              .on_error = [this](const Error& error) { membership_.fail(error); },
              .on_done = [this] { on_part_done(); }}),
      bulk_(lanes, {.on_error = [this](const Error& error) { membership_.fail(error); },
                    .on_done = [this] { on_part_done(); }}),
      alarm_(transport_,
             [this] {
               check_deadline();
               continue_closing();
             }),
      cards_(size_) {
  join(lanes);
}

void Communicator::join(const std::vector<Lane>& lanes) {
  Card& own = cards_[options_.rank];
  own.least_stripe = Striping::least_stripe_at(home_.rate);
  for (const Lane& lane : lanes) own.ports[own.lanes++] = lane.port;
  const std::vector<Output> blocks = split_evenly(std::as_writable_bytes(std::span(cards_)), size_);
  Plan plan = Planner(options_.rank, size_).all_gather(blocks[options_.rank], blocks, /*always_quick=*/true);
  plan.call.kind = CallKind::join;
  submit(std::move(plan), {options_.timeout, [this](const std::optional<Error>& error, int) {
                             if (!error) connect_lanes();
                           }});
}

void Communicator::connect_lanes() {
  Striping striping{kMostLanes};
  for (const Card& card : cards_) {
    striping.lanes = std::clamp<int>(card.lanes, 1, striping.lanes);
    striping.least_stripe = std::clamp<size_t>(card.least_stripe, 1, striping.least_stripe);
  }
  std::vector<std::vector<Address>> members(striping.lanes, options_.members);
  for (int lane = 1; lane < striping.lanes; ++lane) {
    for (int rank = 0; rank < size_; ++rank) members[lane][rank].port = cards_[rank].ports[lane];
  }
  membership_.connect(members);
  bulk_.connect(options_.name, options_.rank, members, striping);
  mailbox_.connect(members, striping);
}

void Communicator::submit(Plan plan, Ticket ticket) {
  if (buffers_free_) return ticket.finish(stopped_, -1);
  sign(plan, called_++, options_.rank, size_);
  jobs_.push_back({std::move(plan), std::move(ticket)});
  start_next();
}

void Communicator::send(Input data, int destination, int tag, ElementType type, Ticket ticket) {
  if (stopped_) return ticket.finish(stopped_, -1);
  mailbox_.send(data, destination, tag, type, std::move(ticket));
}

void Communicator::receive(Output data, int source, int tag, ElementType type, Ticket ticket) {
  if (stopped_) return ticket.finish(stopped_, -1);
  mailbox_.receive(data, source, tag, type, std::move(ticket));
  check_abandoned_receives();
}

void Communicator::abort(std::string_view reason) {
  membership_.fail(
      Error(ErrorCode::aborted, fmt::format("{} aborted the group: {}", membership_.name(options_.rank), reason)));
}

void Communicator::fail_locally(const Error& error) {
  membership_.fail(Error(error.code(), fmt::format("on {}, {}", membership_.name(options_.rank), error.what())));
}

void Communicator::start_next() {
  if (std::exchange(starting_, true)) return;  // A job that ends at once comes back here.
  while (!stopped_ && !membership_.is_about_to_fail() && parts_left_ == 0 && !jobs_.empty()) {
    const Job& job = jobs_.front();
    const bool has_bulk = !job.plan.bulk.empty();
    parts_left_ = has_bulk ? 2 : 1;
    verified_ = size_ == 1;
    bulk_started_ = false;
    deadline_ = transport_.now() + job.ticket.timeout;
    check_deadline();
    check_departure();
    if (!stopped_) quick_.start(job.plan.quick, job.plan.fold, 0, {}, true);
    if (!has_bulk) continue;
    bulk_started_ = true;
    bulk_.start(job.plan, verified_);
  }
  starting_ = false;
}

void Communicator::on_verified() {
  verified_ = true;
  if (bulk_started_) bulk_.allow_receiving();
}

void Communicator::on_mismatch(const Step& step, Input got) {
  Input expected(step.from, step.size);
  const auto own = read_head<Signature>(expected);
  const auto other = got.size() == sizeof own ? read_head<Signature>(got) : Signature{.version = 0};
  const std::string self = membership_.name(options_.rank);
  const std::string peer = membership_.name(step.peer);
  std::string cause;
  if (describe(own) != describe(other)) {
    cause = fmt::format("{} called {}, but {} called {}", self, describe(own), peer, describe(other));
  } else if (own.sequence != other.sequence) {
    cause = fmt::format("{} and {} differed in an earlier call", self, peer);
  } else if (!own.element.goes_with(other.element)) {
    cause = fmt::format("in {}, {} has {}, but {} has {}", describe(own), self, own.element.name(), peer,
                        other.element.name());
  } else if (own.kind == CallKind::join) {
    cause = fmt::format("{} and {} disagree on the size of the group", self, peer);
  } else if (own.layout != other.layout) {
    cause = fmt::format("{} and {} called {} with blocks of different sizes", self, peer, describe(own));
  } else {
    cause = fmt::format("in {}, {} sends {} bytes to {}, which expects {}", describe(own), peer, other.addressed, self,
                        own.addressed);
  }
  membership_.fail(
      Error(ErrorCode::incompatible, fmt::format("the ranks differ in collective {}: {}", own.sequence, cause)));
}

void Communicator::on_part_done() {
  if (stopped_ || --parts_left_ > 0) return;
  ++completed_;
  jobs_.front().ticket.finish(std::nullopt, -1);
  jobs_.pop_front();
  continue_closing();
  start_next();
  check_abandoned_receives();
}

void Communicator::on_departure(int rank, uint64_t collectives) {
  callbacks_.on_departure(rank);
  if (stopped_) return mailbox_.on_departure(rank);
  if (!first_departure_ || collectives < first_departure_->collectives) first_departure_ = {rank, collectives};
  check_departure();
  quick_.release(rank);
  bulk_.release(rank);
  mailbox_.on_departure(rank);
  check_abandoned_receives();
}

void Communicator::on_death(int rank, const Error& error) {
  callbacks_.on_death(rank, error);
  if (stopped_) return;
  quick_.fail_for_lack_of(rank, error);
  bulk_.fail_for_lack_of(rank, error);
  mailbox_.on_departure(rank);
  check_abandoned_receives();
}

void Communicator::on_last_chance() {
  if (stopped_) return;
  quick_.release_stalled();
  bulk_.release_stalled();
  mailbox_.release_taken();
}

void Communicator::check_departure() {
  if (parts_left_ == 0 || !first_departure_ || first_departure_->collectives > completed_) return;
  membership_.fail(Error(ErrorCode::aborted,
                         fmt::format("{} left the group without finishing {}", membership_.name(first_departure_->rank),
                                     describe(jobs_.front().plan.call))));
}

/// Those from any rank, which the mailbox cannot blame on one. A collective that the others finished may end first.
void Communicator::check_abandoned_receives() {
  if (stopped_ || !jobs_.empty() || !mailbox_.has_receives() || !membership_.is_alone()) return;
  membership_.fail(Error(
      ErrorCode::aborted,
      fmt::format("{} waits for a message, but no other rank is left in the group", membership_.name(options_.rank))));
}

void Communicator::check_deadline() {
  if (stopped_ || parts_left_ == 0) return;
  const Job& job = jobs_.front();
  const Time inquiry = deadline_ - Membership::inquiry_lead(job.ticket.timeout);
  if (transport_.now() < inquiry) return alarm_.ring_by(inquiry);
  if (transport_.now() < deadline_) {
    membership_.inquire(completed_);
    return alarm_.ring_by(deadline_);
  }
  const std::string findings = membership_.findings(completed_);
  membership_.fail(
      Error(ErrorCode::deadline,
            fmt::format("{} timed out on {} after {}{}{}", describe(job.plan.call), membership_.name(options_.rank),
                        to_string(job.ticket.timeout), findings.empty() ? "" : ": ", findings)));
}

void Communicator::stop(const Error& error) {
  if (stopped_) return;
  stopped_ = error;
  callbacks_.on_failure(error);
  quick_.stop();
  const auto on_stopped = [this, left = std::make_shared<int>(2)] {
    if (--*left > 0) return;
    buffers_free_ = true;
    for (const Job& job : std::exchange(jobs_, {})) job.ticket.finish(stopped_, -1);
    continue_closing();
  };
  mailbox_.stop(error, on_stopped);
  bulk_.stop(on_stopped);
}

void Communicator::close(std::function<void()> on_closed) {
  on_closed_ = std::move(on_closed);
  closing_since_ = transport_.now();
  continue_closing();
}

void Communicator::continue_closing() {
  if (!on_closed_) return;
  const auto waits_until = [this](Time limit) {
    if (transport_.now() >= limit) return false;
    alarm_.ring_by(limit);
    return true;
  };
  if (!said_goodbye_) {
    // The others need this rank to join even if it has nothing to do. And a goodbye travels by many ways, so it could
    // overtake the word that a message was taken.
    if (!stopped_ && (completed_ == 0 || !mailbox_.settled()) && waits_until(closing_since_ + kLinger)) return;
    said_goodbye_ = true;
    membership_.leave(completed_);
    stop(Error(ErrorCode::cancelled, "the group was closed"));
  }
  if (!buffers_free_ || (!membership_.settled() && waits_until(closing_since_ + 2 * kLinger))) return;
  home_.post(std::exchange(on_closed_, nullptr));
}

}  // namespace taketurns::collective
