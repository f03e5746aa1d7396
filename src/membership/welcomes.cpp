#include "membership/welcomes.h"

#include <utility>

namespace taketurns::collective {

Welcomes::Welcomes(Environment& environment, const Succession::Next& next, Membership& membership,
                   std::function<void(int rank)> on_gone)
    : environment_(environment), on_gone_(std::move(on_gone)), timer_(environment.transport, [this] { check(); }) {
  const Blob charter = next.to_welcome.empty() ? Blob() : encode(next.charter);
  for (const auto& [rank, newcomer, has_asked] : next.to_welcome) {
    const Profile& profile = next.charter.members[rank].profile;
    membership.watch(rank);
    const uint64_t message = environment.lobby.registry().welcome(newcomer, rank, charter);
    environment.monitor.links().persist(profile.card.id, membership.roster().silence);
    if (has_asked) pending_.push_back({rank, profile.card.id, profile.route(), message});
  }
  timer_.fire_by(environment.transport.awake());
}

void Welcomes::check() {
  const Core& transport = environment_.transport;
  const PeerLinks& links = environment_.monitor.links();
  for (const Pending& each : std::exchange(pending_, {})) {
    if (links.has_delivered(each.process, each.message)) continue;
    if (links.contact(each.process).heard + PeerMonitor::kSilentAfter < transport.awake() &&
        environment_.was_refused(each.address, transport.now() - PeerMonitor::kSilentAfter)) {
      on_gone_(each.rank);
    } else {
      pending_.push_back(each);
      timer_.fire_by(transport.awake() + PeerMonitor::kSilentAfter / 8);
    }
  }
}

}  // namespace taketurns::collective
