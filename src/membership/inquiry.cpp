#include "membership/inquiry.h"

namespace taketurns::collective {

using Kind = Notice::Kind;

void Inquiry::on_notice(const Notice& notice) {
  const Time now = roster_.transport.awake();
  const std::optional<uint16_t> round =
      recent_.admit({static_cast<uint16_t>(notice.kind), notice.rank, notice.number}, notice.code, now);
  if (!round) return;
  neighbours_.flood({notice.kind, *round, notice.rank, notice.number}, false);
  if (notice.kind != Kind::inquiry) return;
  ends_ = now + kMaxTime + RecentNotices::kMinInterval;
  report_silence();
  if (collectives_called_() <= notice.number) on_notice({Kind::late, 0, roster_.rank, notice.number});
}

void Inquiry::on_silence() {
  if (roster_.transport.awake() < ends_) report_silence();
}

void Inquiry::report_silence() {
  if (neighbours_.are_all_silent()) return on_notice({Kind::silent, 0, roster_.rank});
  for (const int rank : neighbours_.unanswering()) on_notice({Kind::silent, 0, rank});
  for (const int rank : meeting_.unmet()) on_notice({Kind::silent, 0, rank});
}

std::vector<int> Inquiry::silent_ranks() {
  report_silence();
  return answers(Kind::silent, 0);
}

std::vector<int> Inquiry::answers(Kind kind, uint64_t number) const {
  std::vector<int> ranks;
  for (const auto& [about, seen] : recent_.all()) {
    const bool is_recent = roster_.transport.awake() - seen.time <= kMaxTime + 2 * RecentNotices::kMinInterval;
    const int rank = std::get<1>(about);
    if (is_recent && about == RecentNotices::Key{static_cast<uint16_t>(kind), rank, number}) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace taketurns::collective
