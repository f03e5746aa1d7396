#include "control/job_standing.h"

#include <algorithm>
#include <utility>

#include "control/quantities.h"

namespace taketurns {
namespace {

// News is exchanged this often in a solo time, but at most once for so many bytes, of which it costs about 1%.
constexpr int kNewsPerBurst = 32;
constexpr Bytes kBytesPerNews{48'000};
constexpr Duration kLeastNewsInterval = std::chrono::microseconds(100);
// It counts for so many of those intervals,
constexpr double kNewsLife = 1.3;
// and is needed once a burst has lost this part of its solo time. One whose Acks bring reports needs none.
constexpr double kNeedsNews = 0.05;
// Two ranks are in the same burst if they began within this part of a solo time, and their sizes are within this
// factor.
constexpr double kSameStart = 0.5;
constexpr double kSameSize = 4;

}  // namespace

void JobStanding::catch_up() {
  if (std::exchange(burst_, bursts_.begun()) == bursts_.begun()) return;
  peers_.forget();
  has_reports_ = false;
  laggard_fraction_ = 1;
}

// A flow with nothing queued holds nobody up, and one that carries everything is the whole burst.
void JobStanding::follow(const BurstPart& part) {
  catch_up();
  const auto whole = part.backlog > Bytes() ? bursts_.progress() : std::nullopt;
  const bool may_lag = whole && part.delivered + part.backlog < whole->delivered + bursts_.backlog();
  const double fraction = may_lag ? bursts_.progress(part)->fraction() : 1;
  if (laggard_ != &part && fraction >= laggard_fraction_) return;
  laggard_ = &part;
  laggard_fraction_ = fraction;
}

void JobStanding::on_report(const void* source, const ProgressReport& report, Time now) {
  catch_up();
  has_reports_ = true;
  peers_.on_report(source, report, position(), now);
}

std::optional<BurstNews> JobStanding::news(Time now) const {
  const auto burst = bursts_.progress();
  if (!burst) return std::nullopt;
  return BurstNews{peers_.make_report(position(), bursts_.backlog() == Bytes(), now), now - bursts_.began(),
                   static_cast<uint64_t>(burst->size.count())};
}

void JobStanding::on_news(const BurstNews& news, Time now) {
  const auto burst = bursts_.progress();
  if (!burst || abs(now - bursts_.began() - news.since_start) > burst->solo_time * kSameStart + peers_.round_trip())
    return;
  const double ratio = static_cast<double>(news.size) / static_cast<double>(burst->size.count());
  if (ratio > kSameSize || ratio < 1 / kSameSize) return;
  catch_up();
  peers_.on_report(nullptr, news.report, position(), now, to_duration(Seconds(news_interval()) * kNewsLife));
}

Duration JobStanding::news_interval() const {
  const BurstProgress burst = bursts_.progress().value_or(BurstProgress{});
  const double part = std::max(1.0 / kNewsPerBurst, kBytesPerNews / std::max(burst.size, kBytesPerNews));
  return std::max({to_duration(Seconds(burst.solo_time) * part), peers_.round_trip(), kLeastNewsInterval});
}

bool JobStanding::needs_news() const {
  const auto burst = bursts_.backlog() > Bytes() ? bursts_.progress() : std::nullopt;
  return !has_reports_ && burst && burst->solo_time > Duration{} &&
         burst->age - peers_.round_trip() > burst->solo_time * (position() + kNeedsNews);
}

double JobStanding::position() const {
  const auto burst = bursts_.progress();
  return burst ? std::min(burst->fraction(), is_current() ? laggard_fraction_ : 1) : 0;
}

double JobStanding::slowest(Time now) const {
  const double own = position();
  return is_current() ? peers_.slowest(own, now) : own;
}

// A worker with nothing queued holds nobody up. It reports that, or its peers would wait for its last report to expire.
std::optional<ProgressReport> JobStanding::report(Time now) const {
  const bool has_ended = bursts_.backlog() == Bytes() && now - bursts_.last_acknowledged() >= peers_.lifetime();
  if (has_ended || !bursts_.progress()) return std::nullopt;
  return peers_.make_report(position(), bursts_.backlog() == Bytes(), now);
}

}  // namespace taketurns
