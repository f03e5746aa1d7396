#include "membership/cut_probes.h"

#include "membership/control_message.h"

namespace taketurns::collective {
namespace {

using namespace std::chrono_literals;

/// A rank that has been silent for long gets five probes within this time.
constexpr Duration kProbingTime = 1s;
/// A flow may first have to find a working path and packet size.
constexpr Duration kMaxTimeForData = 4s;
constexpr Duration kCheckInterval = 50ms;
constexpr size_t kMessageSize = 64 << 10;

}  // namespace

// The generation may never have joined, so the seats come from its charter.
CutProbes::CutProbes(Environment& environment, const Roster& roster, const Charter& charter, Gossip& gossip,
                     std::function<void()> on_change)
    : environment_(environment),
      roster_{.transport = roster.transport,
              .name = roster.name,
              .rank = roster.rank,
              .directory = roster.directory,
              .silence = roster.silence,
              .seat_of =
                  [&charter](int rank) {
                    return Seat{charter.members[rank].profile.card, charter.id};
                  },
              .on_failed = [](int, const Error&) {},
              .on_stuck = [](int, bool) {},
              .on_blocked = [](int, const std::string&) {}},
      charter_(charter),
      gossip_(gossip),
      channels_(roster_, {.kind = "probe", .on_change = std::bind_front(&CutProbes::read, this)}),
      timer_(roster.transport, std::move(on_change)) {}

void CutProbes::add(int rank, Test test) {
  const Trial fresh{test, roster_.transport.awake()};
  Trial& trial = trials_.try_emplace(rank, fresh).first->second;
  if (trial.test < test) trial = fresh;
}

void CutProbes::on_request(int rank) {
  if (sent_[rank]) return;
  sent_.set(rank);
  channels_.open(rank);
  channels_.send(rank, owning_payload(Blob(kMessageSize)));
}

void CutProbes::read(int rank) {
  if (channels_.receive(rank)) received_.set(rank);
  channels_.commit(rank, true);
  timer_.fire_by(roster_.transport.awake());
}

std::optional<RankSet> CutProbes::failures(const RankSet& ranks) {
  RankSet failed;
  bool is_open = false;
  for (auto& [rank, trial] : trials_) {
    if (!ranks[rank]) continue;
    if (trial.verdict == Verdict::open) trial.verdict = judge(rank, trial);
    is_open |= trial.verdict == Verdict::open;
    failed[rank] = trial.verdict == Verdict::failed;
  }
  if (!is_open) return failed;
  timer_.fire_by(roster_.transport.awake() + kCheckInterval);
  return std::nullopt;
}

CutProbes::Verdict CutProbes::judge(int rank, Trial& trial) {
  const Time now = roster_.transport.awake();
  const Duration patience = roster_.transport.patience_with(roster_.directory.dialled(rank).value_or(Address()));
  const Time reached = gossip_.last_reached(rank);
  if (trial.test == Test::answer ? reached > trial.began : received_[rank] && channels_.is_done_with_all(rank))
    return Verdict::passed;
  if (now >= std::max(trial.began, reached) + kProbingTime + patience)
    return trial.test == Test::data_if_it_answers ? Verdict::passed : Verdict::failed;
  if (trial.test == Test::answer) return Verdict::open;

  on_request(rank);
  // A rank drops what it is sent before it knows of this generation.
  const PeerId process = charter_.members[rank].profile.card.id;
  if (!received_[rank] && environment_.monitor.links().has_delivered(process, trial.request))
    trial.request = environment_.lobby.registry().ask_for_data({charter_.id, roster_.rank}, process, rank);
  if (reached <= trial.began) return Verdict::open;
  trial.answering_since = std::min(trial.answering_since, reached);
  const Duration limit = std::clamp(roster_.silence / 2, kProbingTime, kMaxTimeForData) + 2 * patience;
  return reached >= trial.answering_since + limit ? Verdict::failed : Verdict::open;
}

}  // namespace taketurns::collective
