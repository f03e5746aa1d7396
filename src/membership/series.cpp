#include "membership/series.h"

#include <fmt/format.h>

#include <utility>

#include "membership/farewell.h"

namespace taketurns::collective {

Error restart_without_generation(int rank) {
  return {
      ErrorCode::peer_restarted,
      fmt::format("rank {} has restarted since an earlier group of this name, so it may be in another round. State a "
                  "generation on every rank",
                  rank),
      {rank}};
}

void Series::on_seen(int rank, PeerId endpoint) {
  Partner& partner = partners_.try_emplace(rank, Partner{endpoint}).first->second;
  partner.is_new |= !is_same_process(std::exchange(partner.id, endpoint), endpoint);
}

void Series::on_closed(const std::string& farewell) {
  ++closed_;
  last_farewell_ = farewell;
}

std::optional<std::string> Series::refusal(const Greeting& greeting) const {
  const auto rank = static_cast<int>(greeting.from);
  const bool is_behind = greeting.earlier < closed_;
  if (bars(rank, greeting.seat.card.id) || (is_behind && is_new(rank)))
    return to_reason(restart_without_generation(rank));
  if (!is_behind) return std::nullopt;
  return greeting.earlier + 1 == closed_ ? last_farewell_ : to_reason(uint64_t{0});
}

std::optional<Series> SeriesArchive::find(const Series::Id& id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = all_.find(id);
  return entry != all_.end() ? std::optional(entry->second) : std::nullopt;
}

void SeriesArchive::store(const Series::Id& id, const Series& series) {
  const std::lock_guard lock(mutex_);
  all_[id] = series;
}

}  // namespace taketurns::collective
