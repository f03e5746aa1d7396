#include "membership/application.h"

#include <fmt/format.h>

#include <utility>

namespace taketurns::collective {
namespace {

/// A member forgets an applicant that has missed eight of these.
constexpr Duration kGreetingInterval = PeerMonitor::kSilentAfter / 8;

}  // namespace

Application::Application(Environment& environment, const GroupOptions& options,
                         std::function<void(const Succession::Outcome&)> on_end)
    : environment_(environment),
      options_(options),
      on_end_(std::move(on_end)),
      ticket_(environment.lobby.registry().take_ticket()),
      deadline_(environment.transport.awake() + options.timeout),
      directory_(environment.transport, options, environment.look_up),
      timer_(environment.transport, [this] { greet(); }) {
  environment.lobby.registry().await_welcome(ticket_, [this](const Charter& charter, int rank) {
    end(Succession::Next{charter, charter.options_for(rank, options_)});
  });
  timer_.fire_by(environment.transport.awake());
}

void Application::greet() {
  Core& transport = environment_.transport;
  if (!on_end_) return;
  if (transport.awake() >= deadline_) return end(timed_out());
  timer_.fire_by(std::min(deadline_, transport.awake() + kGreetingInterval));
  Greeting greeting{.name = options_.name,
                    .seat = {environment_.monitor.card(), ticket_},
                    .listed = options_.members.front(),
                    .is_application = true};
  if (!options_.trust_closed_ports) greeting.seat.card.witness = {};
  for (int member = 1; member < std::ssize(options_.members); ++member) {
    const std::optional<Address> last = directory_.dialled(member);
    directory_.review(member, !last || transport.is_unanswered(*last));
    if (const std::optional<Address> address = directory_.dialled(member))
      environment_.monitor.links().greet(*address, encode(greeting));
  }
}

Error Application::timed_out() {
  std::string cause;
  for (int member = 1; member < std::ssize(options_.members); ++member) {
    const std::optional<Address> address = directory_.dialled(member);
    const bool answers = address && !environment_.transport.is_unanswered(*address);
    if (!answers && !cause.empty()) continue;
    cause = directory_.describe(member) + (answers   ? " answers, but no group of that name has grown there"
                                           : address ? " does not answer, or has another key"
                                                     : " has no address: " + directory_.failure_of(member));
  }
  return {ErrorCode::deadline, fmt::format("joining the group \"{}\" timed out after {}: {}", options_.name,
                                           to_string(options_.timeout), cause)};
}

void Application::end(const Succession::Outcome& outcome) {
  environment_.lobby.registry().give_up_welcome(ticket_);
  if (on_end_) std::exchange(on_end_, nullptr)(outcome);
}

}  // namespace taketurns::collective
