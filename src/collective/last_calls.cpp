#include "collective/last_calls.h"

#include <fmt/format.h>

namespace taketurns::collective {
namespace {

constexpr std::string_view kCause = " is waiting to shrink or grow, so ";

}  // namespace

void LastCalls::ask(int peer) {
  Theirs& theirs = peers_[peer].theirs;
  if (theirs != Theirs::unknown) return;
  theirs = Theirs::asked;
  callbacks_.open_streams(peer);
  membership_.tell_awaited(peer);
}

void LastCalls::on_asked(int peer) {
  callbacks_.open_streams(peer);
  peers_[peer].ours = std::max(peers_[peer].ours, Ours::wanted);
  if (has_ended_) announce_to(peer);
}

void LastCalls::end() {
  has_ended_ = true;
  for (const auto& [rank, peer] : peers_) {
    if (peer.ours == Ours::wanted) announce_to(rank);
  }
}

void LastCalls::announce_to(int peer) {
  Ours& ours = peers_[peer].ours;
  if (ours >= Ours::announced) return;
  ours = Ours::announced;
  callbacks_.announce(peer);
}

std::optional<int> LastCalls::first_active() {
  const Roster& roster = membership_.roster();
  for (int& rank = first_active_; rank < roster.size(); ++rank) {
    if (rank != roster.rank && membership_.is_present(rank) && !has_ended(rank)) return rank;
  }
  return std::nullopt;
}

Error LastCalls::doom(int rank, std::string_view call) const {
  const std::string who = rank == Group::kAnySource ? "another rank" : membership_.name(rank);
  return membership_.explain({ErrorCode::aborted, fmt::format("{}{}{} cannot {}", who, kCause,
                                                              membership_.name(membership_.roster().rank), call)});
}

bool LastCalls::is_doom(const Error& error) {
  return std::string_view(error.what()).find(kCause) != std::string_view::npos;
}

}  // namespace taketurns::collective
