#include "collective/regrouping.h"

#include <fmt/format.h>

#include <utility>

namespace taketurns::collective {

Regrouping::Regrouping(Environment& environment, Communicator::Callbacks callbacks, OnEnd on_end)
    : environment_(environment),
      callbacks_(std::move(callbacks)),
      on_end_(std::move(on_end)),
      timer_(environment.transport, [this] { review(); }) {}

void Regrouping::change(Communicator* last, const ChangeOptions& options) {
  if (last == nullptr) return end(Communicator::closed_error());
  changing_ = last;
  last->change(options, std::bind_front(&Regrouping::on_outcome, this));
}

void Regrouping::apply(const GroupOptions& options) {
  application_.emplace(environment_, options, std::bind_front(&Regrouping::on_outcome, this));
}

void Regrouping::on_outcome(const Succession::Outcome& outcome) {
  changing_ = nullptr;
  outcome_ = outcome;
  timer_.fire_by(environment_.transport.awake());
}

void Regrouping::review() {
  if (!on_end_ || changing_ != nullptr) return;
  if (const std::optional<Succession::Outcome> outcome = std::exchange(outcome_, std::nullopt)) {
    if (const auto* error = std::get_if<Error>(&*outcome)) return end(*error);
    try {
      open(std::get<Succession::Next>(*outcome));
    } catch (const Error& error) {
      return end(error);
    }
  }
  Communicator& latest = generations_.back();
  if (latest.membership().has_joined()) {
    is_probation_ ? change(&latest, {}) : hand_over();
  } else if (const std::optional<Error>& failure = latest.membership().failure()) {
    if (environment_.transport.awake() >= last_try_) return end(*failure);
    if (is_probation_) return change(&latest, {});
    changing_ = &latest;
    latest.skip(std::bind_front(&Regrouping::on_outcome, this), [this] {
      changing_ = nullptr;
      hand_over();
    });
  }
}

void Regrouping::hand_over() {
  const GroupOptions& options = joined_.options;
  environment_.transport.record_event(
      LogLevel::info, EventKind::peer,
      fmt::format("this is rank {} of {} in generation {} of the group \"{}\"", options.rank, options.members.size(),
                  options.generation.value(), options.name));
  for (const auto& call : std::exchange(reports_, {})) call();
  end(std::exchange(joined_, {}));
}

void Regrouping::open(const Succession::Next& next) {
  const bool is_first = generations_.empty();
  if (is_first) joined_.change.collectives = next.charter.collectives;
  joined_.change.had_unreached |= next.charter.had_unreached;
  // Each try that loses a rank is progress, so only those that lose none can go on for ever.
  if (next.charter.members.size() != joined_.options.members.size())
    last_try_ = environment_.transport.awake() + next.options.timeout;
  const std::vector<int> earlier = std::exchange(joined_.change.previous_ranks, {});
  for (const Charter::Member& member : next.charter.members) {
    const int previous = member.previous ? static_cast<int>(*member.previous) : GroupChange::kNewcomer;
    joined_.change.previous_ranks.push_back(is_first || !member.previous ? previous : earlier[previous]);
  }
  joined_.options = next.options;
  is_probation_ = next.charter.is_probation();
  reports_.clear();
  joined_.communicator = &generations_.emplace_back(
      environment_, next.options,
      Communicator::Callbacks{
          .on_failure = [this](const Error& error) { report([=, this] { callbacks_.on_failure(error); }); },
          .on_death = [this](int rank, const Error& error) { report([=, this] { callbacks_.on_death(rank, error); }); },
          .on_departure = [this](int rank) { report([=, this] { callbacks_.on_departure(rank); }); },
          .on_joined = [this] { timer_.fire_by(environment_.transport.awake()); },
          .on_settled =
              [this](const std::vector<uint64_t>& ids) { report([=, this] { callbacks_.on_settled(ids); }); }},
      &next.charter);
  welcomes_.emplace(environment_, next, joined_.communicator->membership(),
                    std::bind_front(&Communicator::give_up_on_newcomer, joined_.communicator));
  if (!next.charter.absentees.empty()) joined_.communicator->abort("a member has given the change up");
}

void Regrouping::report(std::function<void()> call) {
  if (!on_end_) return call();
  reports_.push_back(std::move(call));
  timer_.fire_by(environment_.transport.awake());
}

void Regrouping::end(const std::variant<Joined, Error>& result) {
  welcomes_.reset();
  if (on_end_) std::exchange(on_end_, nullptr)(result);
}

void Regrouping::close(std::function<void()> on_closed) {
  const Error error(ErrorCode::cancelled, "the change of the group was given up");
  end(error);
  if (changing_ != nullptr) changing_->give_up_change(error);
  if (application_) application_->end(error);
  generations_.empty() ? environment_.post(std::move(on_closed)) : generations_.back().close(std::move(on_closed));
}

}  // namespace taketurns::collective
