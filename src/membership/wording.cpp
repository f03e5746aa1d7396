// The part of Membership that words its errors.
#include <fmt/format.h>

#include <algorithm>

#include "membership/membership.h"
#include "membership/unreachable.h"

namespace taketurns::collective {
namespace {

constexpr std::string_view kFirstCause = "; the first cause is that ";
constexpr Duration kRefusalMemory = std::chrono::seconds(5);

}  // namespace

Error Membership::explain(const Error& error) const {
  std::string text = error.what();
  const std::span<const int> blamed = error.failed_ranks();
  if (const std::optional<PeerLoss>& loss = subscription_.first_loss()) {
    const bool is_named = text.find(loss->label) != std::string::npos || text.find(kFirstCause) != std::string::npos ||
                          (!blamed.empty() && seat_of(blamed.front()).value_or(Seat()).card.id == loss->peer);
    if (!is_named) text.append(kFirstCause).append(loss->text);
  }
  std::vector<int> ranks;
  std::ranges::set_union(failed_ranks(), blamed, std::back_inserter(ranks));
  return {error.code(), text, std::move(ranks)};
}

std::string Membership::describe(int rank) const {
  return fmt::format("{} at {}", name(rank), directory_.describe(rank));
}

std::string Membership::describe_unreached(int rank) {
  if (meeting_.is_behind(rank))
    return fmt::format("{} has made fewer groups of this name than {}", describe(rank), name(roster_.rank));
  const std::optional<Address> peer = directory_.listed(rank);
  const std::string cause =
      peer ? likely_cause(directory_.listed(roster_.rank).value_or(*peer), *peer, meeting_.heard_from(rank),
                          environment_.was_refused(*peer, roster_.transport.now() - kRefusalMemory))
           : directory_.failure_of(rank);
  return fmt::format("{} has never answered {}: {}", describe(rank), describe(roster_.rank), cause);
}

Error Membership::silence_of(int rank) const {
  const std::string own = name(roster_.rank);
  const std::string silence = to_string(roster_.silence);
  if (neighbours_.are_all_silent(roster_.silence / 2)) {
    return {ErrorCode::peer_silent,
            fmt::format("{} is cut off: for {} it has heard neither {} nor any other", own, silence, name(rank)),
            {roster_.rank}};
  }
  return {ErrorCode::peer_silent,
          fmt::format("{} is dead or cut off: {} has not heard it for {}", describe(rank), own, silence),
          {rank}};
}

Error Membership::end_of(int rank) const {
  return {ErrorCode::peer_silent, describe(rank) + " is dead or cut off: it is silent, and its port is closed", {rank}};
}

void Membership::on_stranger(int rank) {
  fail(Error(ErrorCode::incompatible,
             fmt::format("{} lists {}, but a process at {} with another list of members answers for it; it may be left "
                         "over from an earlier launch",
                         name(roster_.rank), describe(rank), to_string(meeting_.heard_from(rank).value()))));
}

std::string Membership::findings(uint64_t sequence, bool names_absences) {
  const std::string answers = describe_answers(sequence);
  if (names_absences && !is_whole()) return answers + (answers.empty() ? "" : "; ") + all_absences().what();
  return answers.empty() && has_deaths() ? all_deaths().what() : answers;
}

std::string Membership::describe_answers(uint64_t sequence) {
  if (const std::vector<int> silent = inquiry_.silent_ranks(); !silent.empty()) {
    const std::vector<int> unmet = meeting_.unmet();
    return fmt::format("{} {} not answering{}", names(silent), silent.size() == 1 ? "is" : "are",
                       unmet.empty() ? "" : "; " + describe_unreached(unmet.front()));
  }
  const std::vector<int> late = inquiry_.late_ranks(sequence);
  return late.empty() ? "" : fmt::format("{} {} not called it", names(late), late.size() == 1 ? "has" : "have");
}

}  // namespace taketurns::collective
