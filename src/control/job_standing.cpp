#include "control/job_standing.h"

#include <algorithm>
#include <utility>

namespace taketurns {

void JobStanding::catch_up() {
  if (std::exchange(burst_, bursts_.begun()) == bursts_.begun()) return;
  peers_.forget();
  lead_.reset();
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
  peers_.on_report(source, report, position(), now);
}

void JobStanding::set_lead(double lead) {
  catch_up();
  lead_ = lead;
}

double JobStanding::own_progress() const { return bursts_.backlog() == Bytes() ? 1 : position(); }

double JobStanding::position() const {
  const auto burst = bursts_.progress();
  return burst ? std::min(burst->fraction(), is_current() ? laggard_fraction_ : 1) : 0;
}

double JobStanding::slowest(Time now) const {
  const double own = position();
  if (!is_current()) return own;
  return lead_ ? std::max(0.0, own - *lead_) : peers_.slowest(own, now);
}

// A worker with nothing queued holds nobody up. It reports that, or its peers would wait for its last report to expire.
std::optional<ProgressReport> JobStanding::report(Time now) const {
  const bool has_ended = bursts_.backlog() == Bytes() && now - bursts_.last_acknowledged() >= peers_.lifetime();
  if (has_ended || !bursts_.progress()) return std::nullopt;
  return peers_.make_report(position(), bursts_.backlog() == Bytes(), now);
}

}  // namespace taketurns
